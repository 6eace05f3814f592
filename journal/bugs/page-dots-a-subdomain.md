# The page's form gave a final dot to a target under the name

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Beside `*.users A 192.0.2.1`, the target `bob.users` was saved as `bob.users.`, which leads nowhere.

**The cause.** The form took a target for the name's own only if a row had exactly that host.

**The fix.** It also knows targets under a subdomain's wildcard, delegation or DNAME. That costs nothing.

**What is left.** The form has no list of top-level domains, so a dotted target that the name lacks always gets its dot.

**The test** is in js/test/form.test.js.

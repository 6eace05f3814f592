# A lying seat could aim owners' browsers at any address

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** The page fetched, and posted to, whatever URL a seat's warrant named, the visitor's own machine included.

**The cause.** A seat signs its warrants alone. The Go client dials only what the roster gives, and the JavaScript client had no such rule.

**The fix.** A URL must be HTTPS, with no `?` or `#`, at a host that the roster gives for that seat or at a name under one. Loopback will do only for a seat that the roster puts there.

**The test.** `js/test/warrant-url.test.js`.

**The cost.** A mirror whose URL is elsewhere is not used by browsers, which then reach its seat through the gateway.

**Tried against it.** The first cure refused a list of loopback names. It let through every other server, private addresses, `localhost.`, `0.0.0.0`, and any local port if the gateway was local.

**A second reader** found that `https:seat.example/../path` passed, which a browser reads as a path on the page's own server. A URL must now have its two slashes.

**What is left.** A seat can point a name of its own at another's address. That server gets a TLS hello, as it does from the Go client.

# A reference names a tenure

## The problem

An NS record names a string. With `shop.ark NS ns.host.ark.`, `ark release host` gave no warning, a stranger claimed `host`, and the gateway sent `shop`'s visitors to the stranger's server. A tester, a model, showed this on `ark dev`. Every writer checked that the target had an owner, and every check had a race: EPP waited four to twelve seconds before a delete, and still missed a paused shard.

## The options

| Option | Why not |
|---|---|
| Refuse to release a name that others refer to | Anybody could stop a release by pointing at the name, and shards share no order. |
| Write the target's version in the line, and walk its history, as `$INCLUDE` does | It changes users' text, costs a walk for each target, and protects no stored record. A rescue can lose a claim, and a stranger then writes the same version numbers. |
| Write the tenure in the line | Zone files, dynamic updates and EPP would all have to carry it, and an edit would lose it. |
| Mark a record as pinned to format 1 when it is first edited | Every writer in every language has to remember the mark. |
| **List the pins in an extension of the record** | Chosen. |

## The design

A **tenure** is the first 16 bytes of a claim's digest, and operators check that each later version copies it. A writer lists, for each name that its data refers to, the tenure under which that name is held. Whoever serves an NS record or follows an `$INCLUDE` line leaves it out unless the target is still held under that tenure. No order of events matters.

All claims of format 1 share one tenure, and a name server with no pin is pinned to that, [whichever format its own name has](bugs/drafted-server-passes-to-a-stranger.md). So stored delegations are protected with no rewriting, and stay so when any program edits or transfers them. For that to hold, operators take no claim of a released name in format 1 once the roster has revision 3.

An edit keeps the pins of the references that it keeps. We first meant to pin a lapsed reference again if the target had the same owner as the referring name. But a stranger can claim the target, fill it, and give it to that owner's key.

Two more ways back to a stranger were found later, one by a tester, a model. `ark revert` made a lapsed line new again, and so pinned it afresh. And a name has one pin, so a second server in it revived the first. Both are now refused.

## What it does not do

- The walk through a manager's history stays. A name that was released and claimed again before revision 3 still has the shared tenure, and only its history shows the release. A pin also says nothing of the version in the line, which `ark revert` can bring back from an earlier tenure. So an `$INCLUDE` line needs both.
- For the same reason, a delegation that a stranger took before revision 3 stays taken.
- A first claim in format 1 is still taken, so that signed drafts stay good. It can pass for the target of a stored reference to a name that has never been claimed, which the commands have always refused to write.
- CNAME, MX and other records that name a host are not pinned. They lend one host, and not the name.

# Whole envelopes from a lane that misdeals

## The problem

A seat sends each peer [only its own share](own-share.md). If five shares do not fit together, the operator cannot tell a false share from a misdealt envelope without asking for proofs. One misdealt envelope in each block therefore added a round trip to every claim, and a lying seat could supply that for ever.

## What was weighed

| Option | Verdict |
|---|---|
| Always send whole envelopes | It needs no proofs, but a small claim takes about 450 bytes more on every link and in every frame, also when nobody lies |
| Send paths with the shares | 128 bytes for each share, to each peer: more than whole envelopes |
| Send a path unasked on a doubt | It saves only half of the round trip |
| Fine the lane more | A liar needs only one envelope for each block |
| Each seat switches when its own fold sees the misdeal | A seat that has restarted or is behind would not know, and its bundles would be dropped |
| **The receiver names the lane in its pulse, and drops its slips a little later** | Chosen. It costs nothing while nobody misdeals, and the demand has one home |

## What it gains

These are single runs of a shortened `bad-leader.json` on the simulated clock at a scale of 0.04, in the last phase of the attack. The gang goes on misdealing, in whole envelopes, and asks for whole ones from every lane.

| | Median, s | p99, s | Updates' p99, s |
|---|--:|--:|--:|
| Slips, with [the one schedule](one-schedule.md) | 1.27 | 2.29 | 1.80 |
| Whole envelopes on demand, and the fair queue, which has nothing to do here | 1.02 | 1.94 | 1.53 |

## What liars can still do

- Each lane can cost about two seconds of proofs in every ten minutes.
- A mob can misdeal once at every seat, and so make all envelopes whole. Links must have room for that, as they must for an opening.
- The fifth bare copy of a bundle is taken, since the honest holders may have nothing better. A holder that has given one is asked after the others.

# Overload

## The problem

The baseline did not slow down beyond its limit. It stopped. At 0.6 of the landrush it held in one run of three (p99 660 ms); in
the others it completed 9,529 of 72,000 claims, or had a p99 of 27 s, and an operator grew to 3.7 GiB. Each step below removed one
loop in which being late made more work.

| Loop | Seen as | Cure |
|---|---|---|
| A slot older than 1 s was told to all peers again | 12% of CPU in `nudge`, growing a 64 MiB queue | links are reliable, so resend batches only after a break; nudge only peers whose pulses show that they keep up (9337881) |
| Timers ran out, and each new round added votes | slots decided in round 11 | timers stretch with the measured wait (590485a) |
| Each operator refused different writes, and one vote makes all work on a write | more fetching than was saved | they agree on a share, by the median of their pulses, and draw the same lot (590485a) |
| The lot was salted with the checkpoint's root, on which operators differ for a third of each second | 29,000 "refused" writes went through | a lot that turns with the time of day; a declined record is kept a moment |
| Clients asked again after 1 s, and 13 operators each sent 4 KiB | the load spent a third of its CPU decoding certificates | the wait follows recent latency; the first reminder goes to five; a latecomer gets a receipt |
| Refusals were retried at once | 3 retries for each refusal | the client keeps back a share while many are refused |
| A late checkpoint was larger, and so later | none for 50 s, on one-core machines | at most 65,536 slots (32,768 completed 181,000 of 320,000 claims on one core, against 215,000 and 220,000); timers allow for checking; a draft already checked is proposed again |
| A laggard fetched a certificate for each slot that it had missed | 85% CPU with no open slot | it is not fed while 3 s behind, and fetches pages |

## The signal

It is the time that slots wait for their first nine votes. That takes in every queue on the way, and liars cannot lengthen it. A cap
on open slots was tried first. It cannot serve: the right cap is the capacity times the latency, and nobody knows the capacity.

The mean age of waiting slots alone was wrong too. When admission stops, only old slots remain, so it rises as the queue empties, and
everything was refused for 3 s at a time. It is now the smaller of that and the queue's length over its rate.

During a partition the signal also rose, and writes were refused for 5 s after the heal. An outage no longer counts.

## Where it stands

See [separate-machines.md](separate-machines.md) for the figures. Goodput under overload still swings, with a period of about 5 s: the
signal is half a second old when it is acted on. Next we would admit by an agreed *rate* instead of a share, since retries change the
offered load faster than the controller follows, and move the refusal out of the node's loop.

Liars are not subject to it: a record that comes from a peer is always taken on.

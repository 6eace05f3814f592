# The operator that gave no status

After a siege on separate machines, ten of the 13 load machines could not get the status of the operator in Sydney, though it was live. After a run with power cuts, twelve could not get that of one to seven operators.
We took both for one fault, and blamed distance. We suspected the client's connector, a ban that outlived the attack, and a timeout that was too short for a far handshake. All of that was wrong, and the two had different causes.

**After the siege, the operator accepted no connection at all.** The three machines that got its status were the nearest, which had been connected to it all along. The reports showed it, once we knew where to look:
a one-shot update from Sydney took 315 ms at the median before the attack and 610 ms after it, while Tokyo's took 264 and 261. Sydney's new clients were waiting for a handshake that never came, and then going elsewhere.

The fault was in the lab. With `--stated-addresses`, a listener stands in front of the server and reads each connection's first four bytes. It stopped for good at the first error from `accept`, and left its socket open, so that the kernel went on completing
TCP handshakes for nobody. It also accepted without a bound, ahead of the gate that counts a server's files, so a mob could cause that error. With a limit of 400 files, 3,000 connections that came and went left `arklab node` deaf in this way.
The error itself was not logged in the siege, so that it was this one is an inference. The listener now passes an error on and carries on, and holds at most 512 connections. `ark operator run` has no such listener, and its gate has always carried on.

So the siege's figures from that run had one honest seat fewer for new clients, from some moment of the attack until the end.

**After the power cuts, the operators really were down.** The second cut was made while the load machines were comparing roots. It went from seat 12 downwards over four seconds, and each machine's list of silent operators
(12; or 11 and 12; or 9, 11 and 12; or 3, 5, 6, 8, 9, 11 and 12) is a beginning of that order. The far cities have the high seats, which made it look like distance.

The report's note now gives the error, which would have told the two apart at once.

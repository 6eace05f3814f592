package client

import (
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// The timers and limits of writing. Between continents an update is usually certified in 300 to 450 ms, and a claim in 550 to
// 1,300. None of these adapts to load. See journal/hedged-writes.md.
const (
	// hedgeAfter is how long a seat has a write to itself before a second is sent it too. By then an honest seat's bundle has
	// reached the second, which therefore does not bundle the write again. For an update, the wait doubles with each seat that is added.
	hedgeAfter = 250 * time.Millisecond
	// firstHedgeAfter and the round trip take its place until some seat has bundled for this Client. The write may well have gone to
	// a liar then, and an honest seat's bundle nearly always reaches the second that soon.
	firstHedgeAfter = 80 * time.Millisecond
	// claimHedgeAfter is how long a claim waits for each seat after the second. It is longer than a claim takes beside four liars.
	// A third seat costs a new Client another race of connections, and a crowd that all ran it filled the operators' links.
	claimHedgeAfter = 1250 * time.Millisecond
	// provenHedgeAfter takes the place of hedgeAfter for a seat that has bundled for this Client. Nearly all writes are over by
	// then, so a Client that stays sends each write once.
	provenHedgeAfter = 2 * time.Second
	// A proven seat could delay every write by nearly provenHedgeAfter and never be found out. So one write in checkEvery is a spot
	// check, which is hedged after hedgeAfter all the same. Spot checks are at least hedgeAfter apart.
	checkEvery = 32
	// reorderWait is how long a seat still has for a write, once it has answered one that it was sent hedgeAfter later. The outcomes that
	// end a stall come together and in any order, and none of those writes should be hedged.
	reorderWait = 80 * time.Millisecond
	// witnessWait is how long the other seats that held a write are listened to after its outcome, to learn which of them
	// bundled it. It covers a round trip to the farthest, and a lost packet.
	witnessWait = time.Second
	// holdLimit is how long seats are counted on to answer a write. An honest one has refused it by then.
	holdLimit = wire.WriteLife + time.Second

	// firstBackOff is the pause after a try that has failed. It doubles backOffDoublings times, and is then about 2 s.
	firstBackOff, backOffDoublings = 200 * time.Millisecond, 3
	// retrySoon is the time to retry that the Client names when a refusal is its own.
	retrySoon = 250 * time.Millisecond

	// refusersPenalty is how long a seat that has refused a write comes after those that have not. That is long enough for its
	// lane to drain. suspectsPenalty is how long a seat comes last once it seems to have lied.
	refusersPenalty, suspectsPenalty = time.Second, time.Minute
	// penaltyGrowth bounds how many times longer either becomes, as it doubles for a seat that keeps earning it.
	penaltyGrowth = 32

	// A seat that has no room is sent nothing for the time that it names, or for restFactor times as long as its refusal took
	// to come, up to longestRest.
	restFactor, longestRest = 20, 3 * time.Second

	// readySeats is how many connections a new write opens, if there are none. Almost every first write is hedged, and one race
	// for the nearest two costs half as many dials as two races.
	readySeats = 2
	// asNear is how much farther a seat may be than the nearest, and still be some Clients' first choice. Otherwise a crowd would
	// all choose the one of several neighbours that is a little quicker.
	asNear = 6 * time.Millisecond
	// lookAgain is how often a write that has no seat to go to has the seats dialled again.
	lookAgain = 50 * time.Millisecond
	// newSeatWait is how long a write waits for a connection to a seat that it has not been to, before it returns to those
	// that have refused it. That is two round trips to the farthest seat, and a lost packet.
	newSeatWait = time.Second
	// connectTimeout bounds a dial. A write that has reached no seat by then is refused, whatever its deadline.
	connectTimeout = 5 * time.Second

	// gatherFor lets the writes of a busy Client share messages, each of which costs a seat more than a write does. A write that
	// comes alone leaves at once.
	gatherFor = 6 * time.Millisecond
	// maxSubmitBytes keeps a message well within what an operator takes from a client.
	maxSubmitBytes = 128 << 10
)

// Package limits has the client's timers and limits of writing, and those others that more than one of its packages goes by.
package limits

import (
	"math/rand/v2"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// The timers and limits of writing. Between continents an update is usually certified in 300 to 450 ms, and a claim in 550 to
// 1,300. None of these adapts to load. See journal/hedged-writes.md.
const (
	// HedgeAfter is how long a seat has a write to itself before a second is sent it too. By then an honest seat's bundle has
	// reached the second, which therefore does not bundle the write again. For an update, the wait doubles with each seat that is added.
	HedgeAfter = 250 * time.Millisecond
	// FirstHedgeAfter and the round trip take its place until some seat has bundled for this Client. The write may well have gone to
	// a liar then, and an honest seat's bundle nearly always reaches the second that soon.
	FirstHedgeAfter = 80 * time.Millisecond
	// ClaimHedgeAfter is how long a claim waits for each seat after the second. It is longer than a claim takes beside four liars.
	// A third seat costs a new Client another race of connections, and a crowd that all ran it filled the operators' links.
	ClaimHedgeAfter = 1250 * time.Millisecond
	// ProvenHedgeAfter takes the place of HedgeAfter for a seat that has bundled for this Client. Nearly all writes are over by
	// then, so a Client that stays sends each write once.
	ProvenHedgeAfter = 2 * time.Second
	// A proven seat could delay every write by nearly ProvenHedgeAfter and never be found out. So one write in CheckEvery is a spot
	// check, which is hedged after HedgeAfter all the same. Spot checks are at least HedgeAfter apart.
	CheckEvery = 32
	// ReorderWait is how long a seat still has for a write, once it has answered one that it was sent HedgeAfter later. The outcomes that
	// end a stall come together and in any order, and none of those writes should be hedged.
	ReorderWait = 80 * time.Millisecond
	// WitnessWait is how long the other seats that held a write are listened to after its outcome, to learn which of them
	// bundled it. It covers a round trip to the farthest, and a lost packet.
	WitnessWait = time.Second
	// HoldLimit is how long seats are counted on to answer a write. An honest one has refused it by then.
	HoldLimit = wire.WriteLife + time.Second

	// firstBackOff is the pause after a try that has failed. It doubles backOffDoublings times, and is then about 2 s.
	firstBackOff, backOffDoublings = 200 * time.Millisecond, 3
	// RetrySoon is the time to retry that the Client names when a refusal is its own.
	RetrySoon = 250 * time.Millisecond

	// RefusersPenalty is how long a seat that has refused a write comes after those that have not. That is long enough for its
	// lane to drain. SuspectsPenalty is how long a seat comes last once it seems to have lied.
	RefusersPenalty, SuspectsPenalty = time.Second, time.Minute
	// PenaltyGrowth bounds how many times longer either becomes, as it doubles for a seat that keeps earning it.
	PenaltyGrowth = 32

	// A seat that has no room is sent nothing for the time that it names, or for RestFactor times as long as its refusal took
	// to come, up to LongestRest.
	RestFactor, LongestRest = 20, 3 * time.Second

	// ReadySeats is how many connections a new write opens, if there are none. Almost every first write is hedged, and one race
	// for the nearest two costs half as many dials as two races.
	ReadySeats = 2
	// AsNear is how much farther a seat may be than the nearest, and still be some Clients' first choice. Otherwise a crowd would
	// all choose the one of several neighbours that is a little quicker.
	AsNear = 6 * time.Millisecond
	// LookAgain is how often a write that has no seat to go to has the seats dialled again.
	LookAgain = 50 * time.Millisecond
	// NewSeatWait is how long a write waits for a connection to a seat that it has not been to, before it returns to those
	// that have refused it. That is two round trips to the farthest seat, and a lost packet.
	NewSeatWait = time.Second
	// ConnectTimeout bounds a dial. A write that has reached no seat by then is refused, whatever its deadline.
	ConnectTimeout = 5 * time.Second

	// GatherFor lets the writes of a busy Client share messages, each of which costs a seat more than a write does. A write that
	// comes alone leaves at once.
	GatherFor = 6 * time.Millisecond
	// MaxSubmitBytes keeps a message well within what an operator takes from a client.
	MaxSubmitBytes = 128 << 10
)

// The timers and limits of reading that more than one package goes by.
const (
	// LookupTimeout is when a lookup is refused, whatever its deadline.
	LookupTimeout = 5 * time.Second
	// Grudge is how long a server's fault is held against it.
	Grudge = 5 * time.Minute
	// MaxMirrorsTried is how many mirrors a reader connects to at most, in search of one that does as well as an operator.
	MaxMirrorsTried = 8
	// Racers is how many servers are asked at once: for every name while none has proved itself, and for one name a second after that.
	Racers = 3
	// LostAfter is how long seats may be out of reach before the Client suspects that they have moved.
	LostAfter = time.Second
	// CallTimeout is how long a server has to send a small reply.
	CallTimeout = 3 * time.Second
	// Standby is how many servers a reader is connected to while all is well, and how many more it seeks when they fail it.
	Standby = 2
	// StragglerGrace is how long a request to all servers waits for the rest, once enough have replied.
	StragglerGrace = 500 * time.Millisecond
)

// BackOff returns the pause after a failure that so many others came before. A random part keeps a crowd that was refused
// together from coming back together.
func BackOff(failures int) time.Duration {
	pause := firstBackOff << min(failures, backOffDoublings)
	return pause + rand.N(pause/2)
}

// Earliest returns the earlier of a time and a limit, which is zero for none.
func Earliest(t, limit time.Time) time.Time {
	if !limit.IsZero() && limit.Before(t) {
		return limit
	}
	return t
}

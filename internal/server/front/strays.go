package front

import (
	"errors"
	"math"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A seat lists relays to keep its operator's link for the votes. But clients come to the operator whenever a relay is slow, which is just
// when that link is needed most, and a mob goes there at once. So while a relay is connected, the operator takes only a few writes and
// lookups from all strangers together, for those who cannot reach the relay. It sends the rest away. See journal/votes-go-first.md.
//
// Independent mirrors are strangers too. Only the operator can answer their questions, so those are not counted. Nor are histories and pages,
// which have budgets of their own.

const (
	// strayRequests is how many writes and names a second all strangers together may bring.
	strayRequests = 200
	// strayRetry is how long a stranger who is sent away is to stay away.
	strayRetry = time.Second
)

var errSentAway = errors.New("this seat's relays serve its clients")

// Strays is the budget for strangers who come to the operator although its seat has relays.
type Strays struct{ budget admit.Budget }

// NewStrays returns a full budget.
func NewStrays() Strays { return Strays{admit.NewBudget(strayRequests)} }

// IsOneTooMany reports whether a stranger's request is beyond the budget for strays, and so should be sent to a relay.
// That is so only while relayed says that a relay could serve it.
func (s Strays) IsOneTooMany(m wire.Message, relayed func() bool) bool {
	var cost int
	switch m := m.(type) {
	case *wire.Submit:
		cost = len(m.Envelopes) + len(m.Updates)
	case *wire.Ask:
		cost = len(m.Names)
	default:
		return false
	}
	return !s.budget.Take(max(cost, 1)) && relayed()
}

// SendAway ends a stranger's connection. Refusing each request would cost as many packets as answering it, and so would
// a stranger who called again at once. So the source is also fined all its requests for strayRetry, and the gate closes
// its calls before any handshake.
func SendAway(to Sender, source *admit.Source) error {
	const lastWord = 100 * time.Millisecond // Hanging up at once would lose the message.
	to.Send(&wire.Full{RetryMS: int(strayRetry.Milliseconds())})
	source.Requests.Charge(source.Requests.Left())
	source.Requests.Charge(math.MaxInt)
	time.Sleep(lastWord)
	return errSentAway
}

package mirror

import (
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
)

const (
	// rationFor is how long a ration lasts after an honest operator has refused a question as overloaded.
	rationFor = 10 * time.Second
	// heavyShare is the part of the mirror's budget that goes to the sources that ask for much.
	heavyShare = 0.75
)

// A ration keeps a few readers from spending all that the operators allow a mirror that they do not know. To them it is one
// source, and a question that they refuse has everybody's asks in it.
type ration struct {
	heavy admit.Budget
	until atomic.Pointer[time.Time]
}

func newRation(perSecond float64) *ration {
	r := new(ration)
	if perSecond > 0 {
		r.heavy = admit.NewBudgetWithBurst(heavyShare*perSecond, perSecond/10)
	}
	return r
}

func (r *ration) impose() {
	until := time.Now().Add(rationFor)
	r.until.Store(&until)
}

// allows reports whether an ask may go to the operators.
func (r *ration) allows(a *ask) bool {
	if until := r.until.Load(); until == nil || time.Now().After(*until) {
		return true
	}
	return int(a.source.Asking.Load())+len(a.Names) <= fewNames || r.heavy.Take(len(a.Names))
}

package serve

import (
	"errors"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/roster"
)

var errOpening = errors.New("starting, and reading its files")

// serveOperatorAdmin serves an operator's metrics and probes. It does so before there is an operator, so that a long
// start can be told from a dead one.
func (s *service) serveOperatorAdmin(setup *OperatorSetup, running *atomic.Pointer[operator.Operator]) error {
	opening := prometheus.GaugeOpts{Name: "ark_operator_opening", Help: "1 while the operator reads its files at a start, and has no other metrics yet."}
	s.metrics.MustRegister(prometheus.NewGaugeFunc(opening, func() float64 {
		if running.Load() == nil {
			return 1
		}
		return 0
	}))
	ready := readiness{size: setup.rosters.Size()}
	return s.serveAdmin(setup.Admin, func() error {
		if o := running.Load(); o != nil {
			return ready.check(o.Status())
		}
		return errOpening
	})
}

// A readiness answers /readyz for an operator. Tools for rolling restarts take that to mean that the next operator may
// be stopped, so it is false until this one fully counts again.
type readiness struct{ size roster.Size }

// check returns an error for an operator that votes but is unproven, since that still counts among the four faults. It
// does the same for one that does not hear from a quorum, whether it has just been restarted or has been cut off.
func (r readiness) check(status wire.Status) error {
	switch {
	case status.Awaits != wire.Nothing:
		return errors.New("starting, and awaits " + status.Awaits.String())
	case status.State != wire.Live:
		return errors.New(status.State.String())
	case status.Unproven:
		return errors.New("live, but not yet granted")
	case status.Present.Len() < r.size.Quorum():
		return errors.New("hears from too few peers")
	}
	return nil
}

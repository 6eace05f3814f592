package order

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// timeToComplaint returns how long the operator bears with the leader while it hears some seats, once a report waits.
func (r *rig) timeToComplaint(heard roster.Set) time.Duration {
	began := r.Now
	r.log.Report(3, r.Report(3, wire.Report{}))
	for r.log.Tick(0); !r.said(cert.Entry{Kind: cert.KindComplaint}); r.log.Tick(0) {
		r.Pass(r.PulseEvery / 2)
		r.hear(heard)
	}
	return r.Now - began
}

func TestALeaderIsAllowedWhatTheOperatorsOwnDiskTakes(t *testing.T) {
	for lag, want := range map[time.Duration]time.Duration{
		10 * time.Millisecond: 1200 * time.Millisecond, 400 * time.Millisecond: 2400 * time.Millisecond,
		time.Minute: 3600 * time.Millisecond,
	} {
		r := newRig(t)
		r.Pass(r.Settle)
		b := r.block(0, nil, 1)
		r.prepares(b, true)
		r.Pass(lag)
		r.log.Vote(r.Vote(r.Self, entry(cert.KindPrepare, b)))
		r.hear(r.Size.All())
		if got := r.timeToComplaint(r.Size.All()); got != want {
			t.Errorf("with a lag of %v it complained after %v, want %v", lag, got, want)
		}
	}
}

func TestWhomTheOperatorHearsDecidesHowSoonItComplains(t *testing.T) {
	const eight, nine = roster.Set(1<<7 - 1), roster.Set(1<<8 - 1) // with the operator itself
	for name, test := range map[string]struct {
		heard roster.Set
		want  time.Duration
	}{
		"nine":                 {nine, 1200 * time.Millisecond},
		"nine, but no leader":  {nine << 1, 600 * time.Millisecond},
		"eight, and no leader": {eight << 1, 600 * time.Millisecond},
		"nobody":               {0, 9600 * time.Millisecond},
		"too few for a quorum": {eight, 9600 * time.Millisecond},
	} {
		r := newRig(t)
		r.Pass(r.Settle)
		r.hear(r.Size.All())
		if got := r.timeToComplaint(test.heard); got != test.want {
			t.Errorf("hearing %s, it complained after %v, want %v", name, got, test.want)
		}
	}
}

package operator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/roster"
)

func TestAnOperatorDoesNotCountPeersThatItHearsAndCannotReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := ledgertest.New(t, 1)
		o := &Operator{cfg: Config{Key: g.Keys[1]}, verifier: g.Verifier}
		o.snapshot.Store(&snapshot{status: wire.Status{State: wire.Live, Present: 0b1111}, taken: time.Now()})
		o.health[0].down(linkID{channel: wire.Votes}, errors.New("no such host"))
		o.health[2].askedAt = time.Now().Add(-2 * probePatience)
		if present := o.Status().Present; present != 0b1010 {
			t.Errorf("it counts %b", present)
		}
	})
}

func TestAnOperatorWhoseLoopStandsSaysThatItHearsFromNoPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := ledgertest.New(t, 1)
		o := &Operator{cfg: Config{Key: g.Keys[1]}, verifier: g.Verifier}
		o.snapshot.Store(&snapshot{status: wire.Status{State: wire.Live, Present: 0b1111}, taken: time.Now()})
		for _, want := range []roster.Set{0b1111, 0b0010} {
			if time.Sleep(3 * time.Second); o.Status().Present != want {
				t.Errorf("it hears from %b, want %b", o.Status().Present, want)
			}
		}
	})
}

var votesLink = linkID{channel: wire.Votes}

func TestASilentPeerStaysUnreachedWhenItsConnectionsBreak(t *testing.T) {
	h := health{askedAt: time.Now().Add(-2 * probePatience)}
	for _, id := range []linkID{probedLink, votesLink} {
		if h.down(id, errSilent); !h.isUnheard(time.Now()) {
			t.Errorf("it counts as reached once %v is down", id.channel)
		}
	}
	h.up(time.Now(), votesLink, nil)
	h.up(time.Now(), probedLink, nil)
	h.askedAt = time.Now()
	if h.answered(time.Now(), new(wire.Status)); h.isUnheard(time.Now()) {
		t.Error("it counts as unreached after it has answered")
	}
}

func TestAPeerIsNotReachedByVotesAlone(t *testing.T) {
	for _, id := range linkIDs {
		var h health
		h.down(id, errDialling)
		if h.down(id, errors.New("no such host")); !h.isUnheard(time.Now()) {
			t.Errorf("it counts as reached although %v has never been up", id.channel)
		}
	}
}

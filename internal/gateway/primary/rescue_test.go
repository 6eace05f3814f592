package primary

import (
	"errors"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/record"
)

// A secondary that has an edition from before a rescue may have names that were given up, and no increment removes those.
func TestARescueEndsTheEarlierEditions(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{})
	v, owner := cert.NewVerifier(cluster.Genesis), record.GenerateKey()
	p := New(Config{Verifier: v})
	p.followers = []*audit.Follower{must(audit.Follow(faultfs.NewMemory(), v, 0))}
	defer p.followers[0].Close()
	advanceUntil := func(done func() bool) {
		for ; !done(); time.Sleep(10 * time.Millisecond) {
			if err := p.advance(t.Context()); err != nil && !errors.Is(err, audit.ErrUnreachable) {
				t.Fatal(err)
			}
		}
	}
	reached := func() uint64 {
		if s := p.standing(); s != nil {
			return s.checkpoints[0].Number
		}
		return 0
	}
	cluster.Stop(0)
	must(cluster.Client().Claim(t.Context(), "lost", record.Sole(owner.Public()), nil, owner))
	advanceUntil(func() bool { return reached() > 0 })
	before := newest(p).serial

	cluster.Wipe(1)
	cluster.Wipe(2)
	restart := cluster.Rescue(0, 1, 2).Restarts[0].Checkpoint
	advanceUntil(func() bool { return reached() >= restart.Number })
	if editions := p.published(); len(editions) != 1 || editions[0].serial <= before {
		t.Errorf("after serial %d: %+v", before, editions)
	}
}

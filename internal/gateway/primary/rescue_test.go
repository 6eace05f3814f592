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
	p.dir, p.followers, p.reached = faultfs.NewMemory(), []*audit.Follower{must(audit.Follow(faultfs.NewMemory(), v, 0))}, []uint64{0}
	defer p.followers[0].Close()
	advanceUntil := func(done func() bool) {
		for ; !done(); time.Sleep(10 * time.Millisecond) {
			if err := p.advance(t.Context()); err != nil && !errors.Is(err, audit.ErrUnreachable) {
				t.Fatal(err)
			}
		}
	}
	cluster.Stop(0)
	must(cluster.Client().Claim(t.Context(), "lost", record.Sole(owner.Public()), nil, owner))
	advanceUntil(func() bool { return p.reached[0] > 0 })
	before := p.last

	cluster.Wipe(1)
	cluster.Wipe(2)
	restart := cluster.Rescue(0, 1, 2).Restarts[0].Checkpoint
	advanceUntil(func() bool { return p.reached[0] >= restart.Number })
	if editions := p.published(); len(editions) != 1 || editions[0].serial <= before {
		t.Errorf("after serial %d: %+v", before, editions)
	}
}

package primary

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/record"
)

// Three keys of the first roster run a registry of their own, in which a thief has the name, and the primary reaches only them. In the
// true registry two of those keys have been replaced.
func TestAPrimaryWithdrawsAZoneThatRetiredKeysHaveForged(t *testing.T) {
	t.Parallel()
	cluster := inproc.Start(t, inproc.Options{})
	claim := func() *record.Record {
		key := record.GenerateKey()
		return must(cluster.Client().Claim(t.Context(), "example.ark", record.Sole(key.Public()), nil, key)).Certified.Record
	}
	v := cert.NewVerifier(cluster.Genesis)
	p := New(Config{Verifier: v})
	p.followers = []*audit.Follower{must(audit.Follow(faultfs.NewMemory(), v, 0))}
	defer p.followers[0].Close()
	advance := func() {
		if err := p.advance(t.Context()); err != nil && !errors.Is(err, audit.ErrUnreachable) {
			t.Fatal(err)
		}
	}
	serves := func(wanted *record.Record) bool {
		return slices.ContainsFunc(p.published(), func(e edition) bool {
			for r, err := range p.followers[0].Newest(0, e.pages[0]) {
				if err == nil && r.Digest() == wanted.Digest() {
					return true
				}
			}
			return false
		})
	}
	cluster.Stop(3)
	for stolen := claim(); !serves(stolen); time.Sleep(10 * time.Millisecond) {
		advance()
	}

	forged := newest(p).serial

	for seat := range 4 {
		cluster.Wipe(seat)
		must(0, operator.Init(cluster.Disks[seat][0]))
	}
	cluster.Vouch(0, 1, 2, 3) // as "ark operator init" does
	cluster.Restart(0, 1, 2, 3)
	must(0, cluster.AwaitLive(t.Context()))
	truth, submitter := claim(), cluster.Client()
	for _, seat := range []int{1, 2} {
		cluster.Rekey(t.Context(), submitter, seat)
		must(0, cluster.AwaitLive(t.Context()))
	}

	cluster.Stop(0, 1, 2)
	if advance(); len(p.published()) > 0 {
		t.Fatalf("the primary knows roster %d, and still serves the forged zone", v.Roster().Version())
	}
	cluster.Restart(0, 1, 2)
	for ; len(p.published()) == 0; time.Sleep(10 * time.Millisecond) {
		advance()
	}
	if !serves(truth) || len(p.published()) != 1 || int32(newest(p).serial-forged) <= 0 {
		t.Errorf("the true zone should have replaced all others: %+v", p.published())
	}
}

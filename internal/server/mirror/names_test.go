package mirror_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestRequestsForNamesAreChargedToTheirSource(t *testing.T) {
	limits := admit.Default()
	limits.Lookups = 40 // One request a second, and no machine takes 200 s for 200.
	cluster := inproc.Start(t, inproc.Options{Mirrors: 1, IndexDir: t.TempDir(), Limits: &limits})
	conn := must(transport.Dialer{Registry: cluster.Genesis.ID(), TCP: cluster.Dial}.Dial(t.Context(), cluster.Genesis.Mirrors[0], 0, record.PublicKey{}))
	defer conn.Close()
	defer time.AfterFunc(5*time.Minute, func() { conn.Close() }).Stop()
	for range 200 {
		conn.Send(&wire.GetNames{Limit: 1})
		if refusal, ok := must(conn.Recv()).(*wire.Refusal); ok && refusal.Reason == wire.Overloaded {
			return
		}
	}
	t.Fatal("no request is refused")
}

// The operators are rescued from disks that lack a name which the running mirror has indexed. The mirror's own reply is judged, since a
// client would drop that name whatever the mirror said.
func TestTheIndexFollowsARescueThatGivesANameUp(t *testing.T) {
	cluster, key := inproc.Start(t, inproc.Options{Mirrors: 1, IndexDir: t.TempDir()}), record.GenerateKey()
	claim := func(name string, want ...string) {
		must(cluster.Client().Claim(t.Context(), name, record.Sole(key.Public()), nil, key))
		conn := must(transport.Dialer{Registry: cluster.Genesis.ID(), TCP: cluster.Dial}.Dial(t.Context(), cluster.Genesis.Mirrors[0], 0, record.PublicKey{}))
		defer conn.Close()
		for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			conn.Send(&wire.GetNames{Key: key.Public(), Limit: 10})
			reply := must(conn.Recv())
			if m, ok := reply.(*wire.Names); ok && slices.Contains(m.Names, name) {
				if !slices.Equal(m.Names, want) {
					t.Fatalf("the mirror lists %v, want %v", m.Names, want)
				}
				return
			} else if time.Since(began) > 3*time.Minute {
				t.Fatalf("the mirror never lists %s: %+v", name, reply)
			}
		}
	}
	claim("kept.ark", "kept.ark")
	var older [][]*faultfs.Memory
	for _, disks := range cluster.Disks {
		older = append(older, []*faultfs.Memory{disks[0].Clone()})
	}
	claim("lost.ark", "kept.ark", "lost.ark")
	cluster.Stop(0, 1, 2, 3)
	copy(cluster.Disks, older)
	cluster.Rescue(0, 1, 2, 3)
	claim("new.ark", "kept.ark", "new.ark")
}

func TestAMirrorThatHearsNoOperatorStopsListingNames(t *testing.T) {
	t.Parallel()
	cluster := inproc.Start(t, inproc.Options{Mirrors: 1, IndexDir: t.TempDir()})
	conn := must(transport.Dialer{Registry: cluster.Genesis.ID(), TCP: cluster.Dial}.Dial(t.Context(), cluster.Genesis.Mirrors[0], 0, record.PublicKey{}))
	defer conn.Close()
	await := func(listing bool) {
		for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
			conn.Send(&wire.GetNames{Limit: 1})
			if _, lists := must(conn.Recv()).(*wire.Names); lists == listing {
				return
			} else if time.Since(began) > time.Minute {
				t.Fatal("after a minute, whether the mirror lists names is still", lists)
			}
		}
	}
	await(true)
	cluster.Stop(0, 1, 2, 3)
	await(false)
}

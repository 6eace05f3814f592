package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// The ghosts give a.ark to a thief, or say that it is free. They leave the list's other name to the honest operator, who brings the news.
func TestAListKeepsNothingThatRetiredKeysSaidFirst(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newGhosts(t)
		var lies atomic.Int32
		victim := func() *client.Client {
			c := g.victim(func(conn transport.Conn, m wire.Message) bool {
				switch m := m.(type) {
				case *wire.Ask:
					answer := g.answer(m.ID, &m.Ask)
					answer.Items = slices.DeleteFunc(answer.Items, func(it cert.Item) bool { return m.Names[it.Position] == record.HashName(record.RosterName) })
					if len(answer.Items) > 0 {
						lies.Add(1)
						conn.Send(answer)
					}
				case *wire.GetLeaves:
					conn.Send(&wire.Leaves{ID: m.ID, Checkpoint: new(cert.CertifiedCheckpoint), Subtrees: make([]crowd.Subtree, len(m.Branches))})
				default:
					return false
				}
				return true
			})
			time.AfterFunc(time.Second, func() { c.Reach(g.ctx, 3) })
			return c
		}
		names := []string{"a.ark", record.RosterName}
		for _, private := range []bool{false, true} {
			lookupAll := (*client.Client).LookupAll
			if private {
				lookupAll = (*client.Client).LookupAllPrivately
			}
			records, errs := lookupAll(victim(), g.ctx, names, 0)
			if lied := lies.Swap(0) > 0; !lied || errs[0] != nil || errs[1] != nil || records[0] == nil || !records[0].Owner.Equal(sole(alice)) {
				t.Errorf("private: %v, the ghosts have lied: %v, the errors are %v, and the name is free: %v", private, lied, errs, records[0].Free())
			}
		}
	})
}

// amendAtOnce changes the roster, and does not wait for that to take effect, which is longer than a call may be kept waiting.
func amendAtOnce(ctx context.Context, cluster *inproc.Cluster, c *client.Client) {
	first := cluster.Genesis.Roster
	change := must(must(first.Amend(first.Rules)).Sign(cluster.Genesis.ID(), first.Record, cluster.OfflineKeys...))
	must(0, c.Verifier().Follow(must(c.Submit(ctx, change)).Certified))
}

// A write that comes after a call's first part is in its result only if that part has been read again.
func TestAKeysNamesAreReadAgainAfterAChangeOfRoster(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var meanwhile atomic.Pointer[func()]
		cluster, key := withIndexes(t, func(m *wire.GetNames) []string {
			if !m.Given {
				return listing("late.ark", "")(m)
			} else if act := meanwhile.Swap(nil); act != nil {
				(*act)()
			}
			return nil
		})
		ctx, c := t.Context(), cluster.Client()
		meanwhile.Store(new(func() {
			must(c.Claim(ctx, "late.ark", record.Owner{Threshold: 1, Keys: []record.PublicKey{alice.Public(), key}}, nil, alice))
			amendAtOnce(ctx, cluster, c)
		}))
		wantListing(t, must(c.NamesOf(ctx, key, 10)), "", "late.ark")
	})
}

func TestEveryShardsChangesAreReadAgainAfterAChangeOfRoster(t *testing.T) {
	simulate(t, func(t *testing.T) {
		changed := make(chan struct{})
		stall := func(conn transport.Conn, m wire.Message) wire.Message {
			if answer, ok := m.(*wire.Answer); ok && answer.PackedFor != nil && answer.PackedFor.Names[0] == crowd.Horizon(1) {
				go func() { <-changed; conn.Send(m) }()
				return nil
			}
			return m
		}
		ctx, cluster, c := start(t, inproc.Options{Shards: 2, Wrap: tapped(func(inproc.Server) tap { return tap{out: stall} })})
		name := "a.ark"
		for record.HashName(name).Shard(2) != 0 {
			name = "a" + name
		}
		read := make(chan []*record.Record)
		go func() {
			records, _, err := c.Changes(ctx, "")
			if err != nil {
				t.Error(err)
			}
			read <- records
		}()
		time.Sleep(500 * ms)
		must(c.Save(ctx, claim(cluster, name, alice)))
		amendAtOnce(ctx, cluster, c)
		close(changed)
		if records := <-read; !slices.ContainsFunc(records, func(r *record.Record) bool { return r.Name == name }) {
			t.Errorf("the first shard was not read again, and there are %d records", len(records))
		}
	})
}

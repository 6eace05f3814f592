package client_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// The mirror sends one page at a time, and leaves the records out of every third.
func TestTheFeedHasEveryVersionOnceWhateverTheMirrorLeavesOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var lies atomic.Int32
		omit := func(_ transport.Conn, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.GetPages:
				m.Count = 1
			case *wire.Pages:
				if len(m.Pages) > 0 && lies.Add(1)%3 == 0 {
					return &wire.Pages{ID: m.ID, Pages: [][]byte{nil}, Proof: m.Proof}
				}
			}
			return m
		}
		ctx, cluster, c := start(t, inproc.Options{Shards: 2, Mirrors: 1, Wrap: atMirrors(tap{
			in:  func(conn transport.Conn, m wire.Message) wire.Message { return only[*wire.GetPages](omit, conn, m) },
			out: func(conn transport.Conn, m wire.Message) wire.Message { return only[*wire.Pages](omit, conn, m) },
		})})
		read := func(cursor client.Cursor) (versions map[string][]uint64, _ client.Cursor) {
			versions, reader := map[string][]uint64{}, cluster.Client()
			for more := true; more; more = !cursor.CaughtUp() {
				records, next, err := reader.Changes(ctx, cursor)
				check(t, err)
				for _, r := range records {
					versions[r.Name] = append(versions[r.Name], r.Version)
				}
				cursor = next
			}
			return versions, cursor
		}
		var newest []*record.Record
		for i := range 6 {
			newest = append(newest, must(c.Submit(ctx, claim(cluster, fmt.Sprintf("name-%d.ark", i), alice))).Certified.Record)
		}
		middle := must(c.CursorNow(ctx))
		for round := range 5 {
			for i, r := range newest {
				newest[i] = must(c.Set(ctx, r, []byte{byte(round)}, alice)).Certified.Record
			}
			time.Sleep(2 * time.Second)
		}
		all, end := read("")
		later, _ := read(middle)
		for _, r := range newest {
			if want := []uint64{1, 2, 3, 4, 5, 6}; !slices.Equal(all[r.Name], want) || !slices.Equal(later[r.Name], want[1:]) {
				t.Errorf("%s has versions %v, and %v after its claim", r.Name, all[r.Name], later[r.Name])
			}
		}
		if rest, _ := read(end); len(rest) > 0 || lies.Load() < 3 {
			t.Errorf("%v come after the end, and the mirror has sent %d pages", rest, lies.Load())
		}

		// A cursor whose root is another's has passed pages that are not this ledger's.
		for _, cursor := range []client.Cursor{middle, end} {
			forged := []byte(cursor)
			forged[60] = map[bool]byte{true: 'B', false: 'A'}[forged[60] == 'A']
			for _, bad := range []client.Cursor{client.Cursor(forged), cursor[1:], "nonsense"} {
				_, _, err := c.Changes(ctx, bad)
				wantRefused(t, err, client.ErrCursorLost)
			}
		}
	})
}

func only[M wire.Message](change func(transport.Conn, wire.Message) wire.Message, conn transport.Conn, m wire.Message) wire.Message {
	if _, ok := m.(M); ok {
		return change(conn, m)
	}
	return m
}

func atMirrors(lie tap) func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
	return tapped(func(s inproc.Server) tap {
		if s.Seat < 0 {
			return lie
		}
		return tap{}
	})
}

// All that the mirror shows is authentic, and the statements are the operators' own. But its checkpoint is the first, which has no names.
func TestAMirrorThatShowsAnOldTreeCannotCallANameFreeOrHideItsClaim(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var lies atomic.Int32
		erase := func(_ transport.Conn, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Answer:
				lies.Add(1)
				old := *m
				old.Brief, old.Checkpoint, old.Items = false, new(cert.CertifiedCheckpoint), []cert.Item{{Position: m.Items[0].Position}}
				return &old
			case *wire.Leaves:
				old := &wire.Leaves{ID: m.ID, Checkpoint: new(cert.CertifiedCheckpoint), Subtrees: slices.Clone(m.Subtrees)}
				clear(old.Subtrees)
				return old
			}
			return m
		}
		ctx, cluster, c := start(t, inproc.Options{Mirrors: 1, Wrap: atMirrors(tap{out: erase})})
		for i, isSeen := range []func(*client.Client, string) bool{
			func(c *client.Client, name string) bool { return must(c.LookupPrivately(ctx, name)).Record != nil },
			func(c *client.Client, name string) bool {
				free, errs := c.Available(ctx, []string{"free", name, "not a name", record.RosterName})
				return slices.Equal(free, []bool{true, false, false, false}) && errs[1] == nil && errs[2] != nil
			},
			func(c *client.Client, name string) bool {
				records, _, _ := c.Changes(ctx, "")
				return slices.ContainsFunc(records, func(r *record.Record) bool { return r.Name == name })
			},
		} {
			name := fmt.Sprintf("name-%d.ark", i)
			if must(c.Submit(ctx, claim(cluster, name, alice))); !isSeen(cluster.Client(), name) {
				t.Errorf("call %d misses a saved claim", i)
			}
		}
		if lies.Load() == 0 {
			t.Error("the mirror was never asked")
		}
		ask, answer := must(c.LookupPrivately(ctx, "free")).Proof()
		check(t, must(c.Verifier().Answer(ask, answer)).Authentic(&answer.Items[0]))
	})
}

package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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

// A scriptedIndex answers GetNames in a mirror's place.
type scriptedIndex struct {
	transport.Conn
	list func(*wire.GetNames) []string
}

func (c *scriptedIndex) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		request, ok := m.(*wire.GetNames)
		if !ok {
			return m, err
		}
		c.Send(&wire.Names{ID: request.ID, Names: c.list(request)})
	}
}

// listing returns an index with two lists, each of names in order.
func listing(signed, given string) func(*wire.GetNames) []string {
	return func(m *wire.GetNames) []string {
		names := strings.Fields(map[bool]string{false: signed, true: given}[m.Given])
		names = slices.DeleteFunc(names, func(name string) bool { return name <= m.After })
		return names[:min(len(names), m.Limit)]
	}
}

// withIndexes starts a registry with a mirror for each index, and gives a key some names. One that is nil is a mirror without an index.
func withIndexes(t *testing.T, indexes ...func(*wire.GetNames) []string) (*inproc.Cluster, record.PublicKey) {
	cluster := inproc.StartSimulated(t, inproc.Options{Mirrors: len(indexes), Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		if s.Mirror < 0 || indexes[s.Mirror] == nil {
			return nil
		}
		return func(conn transport.Conn) transport.Conn { return &scriptedIndex{conn, indexes[s.Mirror]} }
	}})
	c, key, other := cluster.Client(), record.GenerateKey(), record.GenerateKey()
	mine, both := record.Sole(key.Public()), record.Owner{Threshold: 1, Keys: []record.PublicKey{key.Public(), other.Public()}}
	write := func(name string, owner record.Owner, signer record.PrivateKey, steps ...any) {
		r := must(c.Claim(t.Context(), name, owner, nil, signer)).Certified.Record
		for ; len(steps) > 0; steps = steps[2:] {
			next := r.Next()
			next.Owner = steps[0].(record.Owner)
			r = must(next.Sign(cluster.Genesis.ID(), r, steps[1].(record.PrivateKey)))
			must(c.Save(t.Context(), r))
		}
	}
	write("claimed.ark", mine, key)
	write("edited.ark", record.Sole(other.Public()), other, mine, other, mine, key)
	write("joint.ark", both, key, both, other, both, other)
	write("junk1.ark", both, other)
	write("junk2.ark", record.Sole(other.Public()), other, mine, other)
	write("returned.ark", mine, key, record.Sole(other.Public()), key, mine, other)
	write("sold.ark", mine, key, record.Sole(other.Public()), key)
	return cluster, key.Public()
}

const signedFor, merelyGiven = "claimed.ark edited.ark joint.ark", "junk1.ark junk2.ark returned.ark"

func wantListing(t *testing.T, l *client.Listing, signed, given string) {
	t.Helper()
	names := func(records []*record.Record) (list []string) {
		for _, r := range records {
			list = append(list, r.Name)
		}
		return list
	}
	if s, g := strings.Join(names(l.Signed), " "), strings.Join(names(l.Given), " "); s != signed || g != given {
		t.Fatalf("signed: %s; given: %s", s, g)
	}
}

func TestAMirrorCannotInventANameOrASignature(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, key := withIndexes(t, listing("@roster absent.ark "+signedFor+" "+merelyGiven+" sold.ark", ""))
		wantListing(t, must(cluster.Client().NamesOf(t.Context(), key, 10)), signedFor, merelyGiven)
	})
}

func TestOneMirrorCannotHideAName(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, key := withIndexes(t, listing("", ""), nil, listing("b.ark a.ark", ""), listing(signedFor, merelyGiven))
		l := must(cluster.Client().NamesOf(t.Context(), key, 10))
		if wantListing(t, l, signedFor, merelyGiven); l.Mirrors != 2 || l.MoreGiven {
			t.Fatalf("%d mirrors gave a whole list; more: %v", l.Mirrors, l.MoreGiven)
		}
	})
}

func TestGivenNamesAreLimitedAndHideNoOthers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, key := withIndexes(t, listing(signedFor, merelyGiven))
		c, all := cluster.Client(), strings.Fields(merelyGiven)
		for limit := range len(all) + 1 {
			l := must(c.NamesOf(t.Context(), key, limit))
			if wantListing(t, l, signedFor, strings.Join(all[:limit], " ")); l.MoreGiven != (limit < len(all)) {
				t.Fatalf("with a limit of %d, more: %v", limit, l.MoreGiven)
			}
		}
		l, next, err := c.PageOfNames(t.Context(), key, true, "", 2)
		if err != nil || next != "junk2.ark" {
			t.Fatal(next, err)
		}
		wantListing(t, l, "", "junk1.ark junk2.ark")
		if l, next, err = c.PageOfNames(t.Context(), key, true, next, 2); err != nil || next != "" {
			t.Fatal(next, err)
		}
		wantListing(t, l, "", "returned.ark")
	})
}

func TestAnEndlessListIsGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var sent atomic.Int64
		cluster, key := withIndexes(t, func(m *wire.GetNames) (names []string) {
			for range m.Limit {
				names = append(names, fmt.Sprintf("n%09d.ark", sent.Add(1)))
			}
			return names
		})
		l, err := cluster.Client().NamesOf(t.Context(), key, 10)
		if wantListing(t, l, "", ""); !errors.Is(err, cert.ErrInvalid) || sent.Load() > 40_000 {
			t.Fatal(sent.Load(), err)
		}
	})
}

func TestWithoutAnIndexNoListIsGiven(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, key := withIndexes(t, nil)
		if _, err := cluster.Client().NamesOf(t.Context(), key, 10); !errors.Is(err, client.ErrNoIndex) {
			t.Fatal(err)
		}
	})
}

func TestAnOutageEndsAListOfAnyLength(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, key := withIndexes(t, listing(signedFor, merelyGiven))
		cluster.Stop(0, 1)
		c, began := cluster.Client(), time.Now()
		_, errs := c.LookupAll(t.Context(), slices.Repeat([]string{"claimed.ark"}, 100_000), 0)
		if slices.ContainsFunc(errs, func(err error) bool { return err == nil || errors.Is(err, client.ErrClosed) }) || time.Since(began) > 15*time.Second {
			t.Fatal(errs[0], errs[len(errs)-1], time.Since(began))
		}
		l, err := c.NamesOf(t.Context(), key, 10)
		if wantListing(t, l, "", ""); err == nil {
			t.Fatal("names that cannot be proven make an empty list")
		}
	})
}

// A mirror moves a name from one list to the other a second or two after the key has signed for it, which may be in the middle of a listing.
func TestANameThatMovesBetweenAMirrorsListsIsFound(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var moved atomic.Bool
		cluster, key := withIndexes(t, func(m *wire.GetNames) []string {
			if moved.Swap(true) {
				return listing(signedFor, merelyGiven)(m)
			}
			return listing("claimed.ark joint.ark", "edited.ark "+merelyGiven)(m)
		})
		wantListing(t, must(cluster.Client().NamesOf(t.Context(), key, 10)), signedFor, merelyGiven)
	})
}

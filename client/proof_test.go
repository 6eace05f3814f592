package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestASavedLookupVerifiesOnlyAsItWasMade(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		must(c.Claim(ctx, "a.ark", sole(alice), nil, alice))
		// saved returns a lookup as it comes back from a file.
		saved := func(name string) *cert.File {
			_, proof, err := c.Prove(ctx, name, [16]byte{1})
			check(t, err)
			file := new(cert.File)
			check(t, file.UnmarshalText(must((&cert.File{Lookups: []*cert.Lookup{proof}}).MarshalText())))
			return file
		}
		v := cert.NewVerifier(cluster.Genesis)
		check(t, v.File(saved("a.ark")))
		check(t, v.File(saved("absent.ark")))
		for what, alter := range map[string]func(*cert.Lookup){
			"another name":       func(l *cert.Lookup) { l.Name = "b.ark" },
			"another nonce":      func(l *cert.Lookup) { l.Nonce[0]++ },
			"no record":          func(l *cert.Lookup) { l.Answer.Items[0].Record, l.Answer.Items[0].Certificate = nil, nil },
			"no item":            func(l *cert.Lookup) { l.Answer.Items = nil },
			"no statements":      func(l *cert.Lookup) { l.Answer.Statements = nil },
			"too few statements": func(l *cert.Lookup) { l.Answer.Statements = l.Answer.Statements[:2] },
		} {
			file := saved("a.ark")
			alter(file.Lookups[0])
			if v.File(file) == nil {
				t.Errorf("a lookup with %s verifies", what)
			}
		}
	})
}

// Whoever chose a nonce may have used it before, or shown it to a server. That server can then hold an old answer to it.
func TestAProofIsFreshEvenIfItsNonceIsOld(t *testing.T) {
	simulate(t, func(t *testing.T) {
		nonce := [16]byte{1}
		var old atomic.Pointer[cert.Answer]
		var replayed atomic.Bool
		// Whichever server is asked first replays the old answer.
		replay := func(conn transport.Conn, m wire.Message) wire.Message {
			if ask, ok := m.(*wire.Ask); ok && ask.Nonce == nonce && old.Load() != nil && !replayed.Swap(true) {
				conn.Send(&wire.Answer{ID: ask.ID, Answer: *old.Load()})
				return nil
			}
			return m
		}
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{in: replay} })})
		_, proof, err := c.Prove(ctx, "a.ark", nonce)
		check(t, err)
		var newest *record.Record
		for _, write := range []func() (*client.Outcome, error){
			func() (*client.Outcome, error) { return c.Claim(ctx, "a.ark", sole(alice), nil, alice) },
			func() (*client.Outcome, error) { return c.Transfer(ctx, newest, sole(bob), alice) },
		} {
			newest = must(write()).Certified.Record
			old.Store(proof.Answer)
			replayed.Store(false)
			var result *client.Result
			result, proof, err = cluster.Client().Prove(ctx, "a.ark", nonce)
			check(t, err)
			if shown := proof.Answer.Items[0].Version(); shown != newest.Version || result.Record.Digest() != newest.Digest() {
				t.Fatalf("version %d is saved, and the proof shows version %d", newest.Version, shown)
			}
			if !replayed.Load() {
				t.Fatal("no answer was replayed")
			}
		}
	})
}

func TestACertificateIsRenewedAfterItsSignerHasRetired(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		cluster.Stop(0) // so that seat 3 signs
		old := must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified
		second := must(c.Set(ctx, old.Record, []byte("second"), alice)).Certified.Record
		_, proof, err := c.Prove(ctx, "a.ark", [16]byte{})
		check(t, err)
		cluster.Restart(0)
		check(t, cluster.AwaitLive(ctx))

		c = cluster.Client()
		first := cluster.Genesis.Roster
		must(c.ChangeRoster(ctx, must(must(first.Replace(3, cluster.Newcomer(3))).Sign(cluster.Genesis.ID(), first.Record, cluster.OfflineKeys...))))
		cluster.Restart(3)
		check(t, cluster.AwaitLive(ctx))
		v := c.Verifier()
		if err := v.Certified(old); !errors.Is(err, cert.ErrRetired) {
			t.Fatal(err)
		}
		if _, err := v.Lookup(proof); !errors.Is(err, cert.ErrOldRoster) {
			t.Fatal(err)
		}

		renewed := must(c.Renew(ctx, old.Record))
		check(t, v.Certified(renewed))
		if renewed.Record.Digest() != old.Record.Digest() {
			t.Fatalf("version %d was renewed instead", renewed.Record.Version)
		}
		if _, err := c.Renew(ctx, claim(cluster, "a.ark", bob)); !errors.Is(err, client.ErrLost) {
			t.Fatal(err)
		}
		_, err = c.Renew(ctx, must(second.Next().Sign(cluster.Genesis.ID(), second, alice)))
		wantRefused(t, err, client.ErrNotCertified)
	})
}

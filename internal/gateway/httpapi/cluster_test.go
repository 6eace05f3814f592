package httpapi

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// fresh checks a lookup as a caller would who trusts nothing but the genesis file.
func fresh(genesis *roster.Genesis, name string, nonce [16]byte, view lookupView) (*record.Record, error) {
	v := cert.NewVerifier(genesis)
	for _, encoded := range view.RosterChanges {
		change := new(cert.Certified)
		if err := change.UnmarshalBinary(encoded); err != nil {
			return nil, err
		}
		if err := v.Follow(change); err != nil {
			return nil, err
		}
	}
	var answer cert.Answer
	if err := answer.UnmarshalBinary(view.Answer); err != nil {
		return nil, err
	}
	reading, err := v.Answer(&cert.Ask{Nonce: nonce, Names: []record.NameHash{record.HashName(name)}}, &answer)
	if err == nil {
		_, err = reading.Fresh(&answer.Items[0])
	}
	return answer.Items[0].Record, err
}

// outcome posts a write, and returns the record of the reply once its certificate has verified.
func outcome(t *testing.T, g gateway, v *cert.Verifier, path, body string, status int) *record.Record {
	t.Helper()
	var view outcomeView
	var certified cert.Certified
	call(t, g, "POST /v1/"+path, body, status, &view)
	if err := certified.UnmarshalBinary(view.Certified); err != nil {
		t.Fatal(err)
	}
	if err := v.Certified(&certified); err != nil {
		t.Fatal(err)
	}
	return certified.Record
}

func TestAnswersCarryTheirProofs(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{Shards: 2, Mirrors: 1})
		g, v := serve(t, New(cluster.Client(), nil), admit.Default()), cert.NewVerifier(cluster.Genesis)
		const name = "xn--pypal-4ve.ark"
		lookup := func(state string, want *record.Record) {
			t.Helper()
			var nonce [16]byte
			var view lookupView
			rand.Read(nonce[:])
			call(t, g, fmt.Sprintf("GET /v1/names/pаypal?nonce=%x", nonce), "", 200, &view)
			got, err := fresh(cluster.Genesis, name, nonce, view)
			if err != nil || view.State != state || !view.Fresh || view.Warning == "" || (got == nil) != (want == nil) || got != nil && got.AsSigned().Digest() != want.Digest() {
				t.Fatalf("want %s, got %+v, %v", state, view, err)
			}
			if _, err := fresh(cluster.Genesis, name, [16]byte{}, view); err == nil {
				t.Error("the proof is good for another nonce")
			}
		}
		submit := func(path, body string, status int, winner *record.Record) {
			t.Helper()
			if got := outcome(t, g, v, path, body, status); got.AsSigned().Digest() != winner.Digest() {
				t.Fatalf("got %+v", got.Content)
			}
		}
		key, rival := record.GenerateKey(), record.GenerateKey()
		claim := must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public()), Data: []byte("\xff")}.Sign(v.ID(), nil, key))
		release := must(record.Content{Name: name, Version: 2, Prev: claim.Digest()}.Sign(v.ID(), claim, key))

		lookup("absent", nil)
		submit("claims", sealed(v, claim, ""), 200, claim)
		submit("claims", sealed(v, claim, `, "seat": 3`), 200, claim)
		submit("claims", sealed(v, newClaim(v, name, rival), ""), 200, claim)
		call(t, g, "POST /v1/records", submission(must(release.With([]record.OwnerSignature{{}})).Bytes()), 422, new(any))
		lookup("owned", claim)
		submit("records", submission(release.Bytes()), 200, release)
		submit("records", submission(newUpdate(v, claim, "too late", key).Bytes()), 409, release)
		lookup("released", release)

		var history historyView
		if call(t, g, "GET /v1/names/"+name+"/history", "", 200, &history); len(history.Records) != 2 || history.Records[0].Prev != history.Records[1].Digest {
			t.Errorf("got %+v", history)
		}
		var genesis roster.Genesis
		if call(t, g, "GET /v1/genesis", "", 200, &genesis); genesis.ID() != v.ID() {
			t.Error("another genesis file")
		}
		var evidence struct{ Cases []caseView }
		if call(t, g, "GET /v1/evidence", "", 200, &evidence); len(evidence.Cases) != 0 {
			t.Errorf("honest operators stand accused: %+v", evidence)
		}

		// After a change to the roster, the genesis file must still be enough.
		moved := v.Roster().Operators[0]
		moved.Name = "renamed"
		must(cluster.Client().ChangeRoster(t.Context(), must(must(v.Roster().Replace(0, moved)).Sign(v.ID(), v.Roster().Record, cluster.OfflineKeys...))))
		lookup("released", release)

		cluster.Stop(0, 1)
		var stale lookupView
		if call(t, g, "GET /v1/names/"+name+"?stale=true", "", 200, &stale); stale.Fresh {
			t.Error("fresh, with no quorum")
		}
		call(t, g, "GET /v1/names/"+name, "", 503, new(any))
	})
}

func TestAdviceObjectsToANewNameServerInANameThatHasNoOwner(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, key := inproc.StartSimulated(t, inproc.Options{}).Client(), record.GenerateKey()
		must(c.Claim(t.Context(), "host", record.Sole(key.Public()), []byte("ns A 192.0.2.53"), key))
		g := serve(t, New(c, nil), admit.Default())
		for _, edit := range []struct {
			before, data string
			objects      bool
		}{{"", "@ NS ns.free.ark.", true}, {"", "@ NS ns.host.ark.", false}, {"@ NS ns.free.ark.", "@ NS ns.free.ark.", false}} {
			var view adviceView
			call(t, g, "POST /v1/advice", fmt.Sprintf(`{"name": "a", "before": %q, "data": %q}`, edit.before, edit.data), 200, &view)
			if (view.Error != "") != edit.objects || len(view.Warnings) > 0 {
				t.Errorf("%+v: got %+v", edit, view)
			}
		}
	})
}

func TestStatus(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{Shards: 2})
		cluster.Stop(2)
		var status struct{ Operators []operatorView }
		if call(t, serve(t, New(cluster.Client(), nil), admit.Default()), "GET /v1/status", "", 200, &status); len(status.Operators) != 8 {
			t.Fatalf("got %+v", status)
		}
		for _, o := range status.Operators {
			var k cert.CertifiedCheckpoint
			if o.Seat == 2 {
				if o.State != "unreachable" {
					t.Errorf("got %+v", o)
				}
			} else if err := cmp.Or(codec.Decode(o.Checkpoint.Certified, &k), cert.NewVerifier(cluster.Genesis).Checkpoint(&k, o.Shard)); err != nil || o.State != "live" {
				t.Errorf("got %+v, %v", o, err)
			}
		}
	})
}

func TestEvidence(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var l *liar.Liar
		cluster := inproc.StartSimulated(t, inproc.Options{Liars: []int{3}, Wrap: func(c *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			if s.Seat != 3 {
				return nil
			}
			l = must(liar.New(liar.Config{Genesis: c.Genesis, Seat: 3, Key: c.Keys[3], Gang: map[int]record.PrivateKey{3: c.Keys[3]}, Behaviours: []string{"equivocate"}}))
			return l.Wrap
		}})
		l.Start()
		c, key := cluster.Client(), record.GenerateKey()
		g := serve(t, New(c, nil), admit.Default())
		var reply struct{ Cases []caseView }
		for i := 0; len(reply.Cases) == 0; i++ {
			if time.Sleep(100 * time.Millisecond); i == 300 {
				t.Fatal("no evidence")
			}
			must(c.Claim(t.Context(), fmt.Sprint("name", i), record.Sole(key.Public()), nil, key))
			call(t, g, "GET /v1/evidence", "", 200, &reply)
		}
		for _, shown := range reply.Cases {
			var e cert.Evidence
			if err := e.UnmarshalBinary(shown.Evidence); err != nil || cert.NewVerifier(cluster.Genesis).Evidence(&e) != nil || e.Seat() != 3 || shown.Name != "operator-3" {
				t.Errorf("got %+v, %v", shown, err)
			}
		}
	})
}

package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

// certifiedGateways starts a cluster with a certified mirror for each seat, and returns their gateways.
func certifiedGateways(t *testing.T) (*inproc.Cluster, []gateway) {
	cluster := inproc.StartSimulated(t, inproc.Options{Shards: 2, Mirrors: 4, Certified: true})
	var gateways []gateway
	for _, seat := range cluster.Seats {
		gateways = append(gateways, serve(t, New(cluster.Client(), seat), admit.Default()))
	}
	return cluster, gateways
}

// toSeat returns the body that posts an update for one seat alone.
func toSeat(r *record.Record, seat int) string {
	return strings.Replace(submission(r.Bytes()), "{", fmt.Sprintf(`{"seat": %d, `, seat), 1)
}

func TestAMirrorShowsEachShardsRecentCheckpoint(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, gateways := certifiedGateways(t)
		for range 3 {
			time.Sleep(time.Minute)
			for shard := range 2 {
				var reply struct{ Checkpoint []byte }
				call(t, gateways[0], fmt.Sprint("GET /v1/checkpoints/", shard), "", 200, &reply)
				k := new(cert.CertifiedCheckpoint)
				err := errors.Join(codec.Decode(reply.Checkpoint, k), cert.NewVerifier(cluster.Genesis).Checkpoint(k, shard))
				if age := time.Since(time.UnixMilli(int64(k.Time))); err != nil || age < 0 || age > 15*time.Second {
					t.Errorf("shard %d's checkpoint is %v old: %v", shard, age, err)
				}
			}
		}
		call(t, gateways[0], "GET /v1/checkpoints/2", "", 404, new(any))
	})
}

func TestASeatsMirror(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, gateways := certifiedGateways(t)
		v, key := cert.NewVerifier(cluster.Genesis), record.GenerateKey()
		var listed struct{ Mirrors []mirrorView }
		if call(t, gateways[0], "GET /v1/mirrors", "", 200, &listed); len(listed.Mirrors) != 4 || listed.Mirrors[3].Seat != 3 || listed.Mirrors[3].Addr != cluster.Genesis.Mirrors[3] {
			t.Errorf("got %+v", listed)
		}
		claim := newClaim(v, "a.ark", key)
		var view claimView
		if call(t, gateways[2], "POST /v1/claims", sealed(v, claim, ""), 200, &view); view.Seat != 2 || !view.Bundled || view.Record.Digest != claim.Digest() {
			t.Errorf("got %+v", view)
		}
		second := newUpdate(v, claim, "second", key)
		third := newUpdate(v, second, "third", key)
		call(t, gateways[0], "POST /v1/records", toSeat(must(second.With([]record.OwnerSignature{{}})), 0), 422, new(any))
		call(t, gateways[0], "POST /v1/records", toSeat(second, 1), 404, new(any))
		outcome(t, gateways[0], v, "records", toSeat(second, 0), 200)
		outcome(t, gateways[0], v, "records", toSeat(newUpdate(v, claim, "a rival", key), 0), 409)
		outcome(t, gateways[0], v, "records", toSeat(third, 0), 200)
		if got := outcome(t, gateways[0], v, "records", toSeat(second, 0), 200); got.Digest() != second.Digest() {
			t.Errorf("an update that was sent again is answered with version %d", got.Version)
		}

		// A mirror that has lost its operator says so at once, and still reaches the other seats.
		cluster.Stop(3)
		time.Sleep(time.Second) // for the connection's end to reach it
		other := newClaim(v, "b.ark", key)
		call(t, gateways[3], "POST /v1/claims", sealed(v, other, ""), 503, new(any))
		outcome(t, gateways[3], v, "claims", sealed(v, other, `, "seat": 1`), 200)
	})
}

// eitherGateway runs a test for both of the ways in which a mirror reaches a seat.
func eitherGateway(t *testing.T, test func(*testing.T, *inproc.Cluster, gateway)) {
	for _, kind := range []string{"certified", "ordinary"} {
		t.Run(kind, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				cluster, gateways := certifiedGateways(t)
				if kind == "ordinary" {
					gateways[0] = serve(t, New(cluster.Client(), nil), admit.Default())
				}
				test(t, cluster, gateways[0])
			})
		})
	}
}

func TestAReleasedNameIsClaimedOnlyInAnEnvelope(t *testing.T) {
	eitherGateway(t, func(t *testing.T, cluster *inproc.Cluster, g gateway) {
		c, key := cluster.Client(), record.GenerateKey()
		v, owner := c.Verifier(), record.Sole(key.Public())
		first := must(c.Claim(t.Context(), "a.ark", owner, nil, key)).Certified.Record
		release := must(c.Release(t.Context(), first, key)).Certified.Record
		again := must(must(client.DraftClaim("a.ark", release, owner, nil)).Sign(v.ID(), release, key))
		call(t, g, "POST /v1/records", submission(again.Bytes()), 422, new(any))
		if got := outcome(t, g, v, "claims", sealed(v, again, ""), 200); got.Digest() != again.Digest() {
			t.Errorf("got %+v", got.Content)
		}
	})
}

func TestAVoidEnvelopeIsRefused(t *testing.T) {
	eitherGateway(t, func(t *testing.T, cluster *inproc.Cluster, g gateway) {
		v := cert.NewVerifier(cluster.Genesis)
		unsigned := must(newClaim(v, "a.ark", record.GenerateKey()).With([]record.OwnerSignature{{}}))
		call(t, g, "POST /v1/claims", sealed(v, unsigned, ""), 422, new(any))
	})
}

func TestAnEnvelopeForAnOlderRosterIsAnsweredWithTheChanges(t *testing.T) {
	eitherGateway(t, func(t *testing.T, cluster *inproc.Cluster, g gateway) {
		v, first := cert.NewVerifier(cluster.Genesis), cluster.Genesis.Roster
		moved := first.Operators[0]
		moved.Name = "renamed"
		must(cluster.Client().ChangeRoster(t.Context(), must(must(first.Replace(0, moved)).Sign(v.ID(), first.Record, cluster.OfflineKeys...))))
		time.Sleep(10 * time.Second) // until every seat has begun the new roster's epoch

		claim := newClaim(v, "a.ark", record.GenerateKey())
		var refusal struct {
			RosterChanges [][]byte `json:"roster_changes"`
		}
		call(t, g, "POST /v1/claims", sealed(v, claim, ""), 412, &refusal)
		for _, encoded := range refusal.RosterChanges {
			change := new(cert.Certified)
			must(0, change.UnmarshalBinary(encoded))
			must(0, v.Follow(change))
		}
		outcome(t, g, v, "claims", sealed(v, claim, ""), 200)
	})
}

func TestAnAnswerLeavesOutWhatTheCallerHas(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{})
		c := cluster.Client()
		g, first := serve(t, New(c, nil), admit.Default()), cluster.Genesis.Roster
		moved := first.Operators[0]
		moved.Name = "renamed"
		must(c.ChangeRoster(t.Context(), must(must(first.Replace(0, moved)).Sign(cluster.Genesis.ID(), first.Record, cluster.OfflineKeys...))))
		const path = "GET /v1/names/a?nonce=00000000000000000000000000000000"
		var whole, brief, behind lookupView
		for whole.Checkpoint == 0 || whole.Checkpoint != brief.Checkpoint { // a checkpoint may come between the two
			call(t, g, path, "", 200, &whole)
			call(t, g, fmt.Sprint(path, "&roster=2&checkpoint=", whole.Checkpoint), "", 200, &brief)
		}
		if len(whole.RosterChanges) != 1 || len(brief.RosterChanges) != 0 || brief.CheckpointLength != 0 {
			t.Fatalf("got %+v", brief)
		}
		brief.Answer = slices.Insert(brief.Answer, brief.CheckpointAt, whole.Answer[whole.CheckpointAt:][:whole.CheckpointLength]...)
		brief.RosterChanges = whole.RosterChanges
		must(fresh(cluster.Genesis, "a.ark", [16]byte{}, brief))
		if call(t, g, fmt.Sprint(path, "&roster=1&checkpoint=", whole.Checkpoint), "", 200, &behind); behind.CheckpointLength == 0 {
			t.Error("a checkpoint that was kept under an older roster is relied on")
		}
	})
}

func TestHistoryComesInPages(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, key := inproc.StartSimulated(t, inproc.Options{}), record.GenerateKey()
		c := cluster.Client()
		newest := must(c.Claim(t.Context(), "long.ark", record.Sole(key.Public()), nil, key)).Certified.Record
		for i := range pageVersions + 40 {
			data := fmt.Append(nil, i)
			if i < 40 {
				data = append(data, bytes.Repeat([]byte{' '}, 4000)...)
			}
			newest = must(c.Set(t.Context(), newest, data, key)).Certified.Record
		}
		g, want, pages := serve(t, New(c, nil), admit.Default()), newest.Digest(), 0
		for path := "/v1/names/long.ark/history"; path != ""; pages++ {
			var page pageView
			call(t, g, "GET "+path, "", 200, &page)
			for _, view := range page.Records {
				r := must(record.Parse(view.Encoded))
				if r.Digest() != want {
					t.Fatalf("version %d is out of place", r.Version)
				}
				want = r.Prev
			}
			path = page.Older
		}
		if !want.IsZero() || pages != 3 {
			t.Errorf("%d pages, of which one must end for its length and one for its bytes, lead back to %v", pages, want)
		}
	})
}

// The caller may hold a rival of the change that it names, and can give that up only for the true one and the next together.
func TestNewsOfTheRosterStartWithTheChangeThatTheyFollow(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{})
		c := cluster.Client()
		for _, seat := range []int{1, 2} {
			cluster.Rekey(t.Context(), c, seat)
		}
		var view lookupView
		if call(t, serve(t, New(c, nil), admit.Default()), "GET /v1/names/a?roster=2", "", 200, &view); len(view.RosterChanges) != 2 {
			t.Errorf("a caller with roster 2 of 3 is sent %d changes", len(view.RosterChanges))
		}
	})
}

package httpapi

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

// certifiedGateways starts a cluster with a certified mirror for each seat, and returns their gateways.
func certifiedGateways(t *testing.T, noticeMS int) (*inproc.Cluster, []gateway) {
	rules := inproc.QuickRules()
	rules.NoticeMS = noticeMS
	cluster := inproc.StartSimulated(t, inproc.Options{Shards: 2, Mirrors: 4, Certified: true, Rules: &rules})
	var gateways []gateway
	for _, seat := range cluster.Seats {
		gateways = append(gateways, serve(t, New(cluster.Client(), seat), admit.Default()))
	}
	return cluster, gateways
}

func newClaim(cluster *inproc.Cluster, name string) *record.Record {
	key := record.GenerateKey()
	return must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(cluster.Genesis.ID(), nil, key))
}

func noticeOf(r *record.Record) string {
	return fmt.Sprintf(`{"notice": "%s", "shard": %d}`, r.Notice(), r.Slot().Name.Shard(2))
}

func asFirst(r *record.Record) string {
	return strings.Replace(submission(r.Bytes()), "{", `{"first": true, `, 1)
}

func giveNotice(t *testing.T, g gateway, r *record.Record) (view noticeView) {
	t.Helper()
	call(t, g, "POST /v1/seat/notices", noticeOf(r), 200, &view)
	return view
}

func TestAGatewayCannotTakeANameThatABrowserClaimsThroughSeveralSeats(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const wait = 2 * time.Second // half of the rules' notice
		cluster, gateways := certifiedGateways(t, 2*int(wait.Milliseconds()))
		thief, honest := gateways[0], gateways[1]
		claim, rival := newClaim(cluster, "coveted.ark"), newClaim(cluster, "coveted.ark")

		began := time.Now()
		giveNotice(t, honest, claim) // and the thief only pretends to pass its own on
		if took := time.Since(began); took < wait {
			t.Fatalf("the mirror replied after %v, before the notice was ripe", took)
		}
		// The thief is shown the claim first, and has its rival on the way before the honest mirror is.
		var theft sync.WaitGroup
		defer theft.Wait()
		theft.Go(func() { call(t, thief, "POST /v1/seat/records", asFirst(rival), 409, new(any)) })
		time.Sleep(200 * time.Millisecond)
		var view outcomeView
		var certified cert.Certified
		call(t, honest, "POST /v1/seat/records", submission(claim.Bytes()), 200, &view)
		if err := cmp.Or(certified.UnmarshalBinary(view.Certified), cert.NewVerifier(cluster.Genesis).Certified(&certified)); err != nil || certified.Record.Digest() != claim.Digest() {
			t.Fatalf("got %+v, %v", view, err)
		}
	})
}

func TestASeatsMirrorRelaysRefusals(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, gateways := certifiedGateways(t, 10)
		claim := newClaim(cluster, "a.ark")
		var listed struct{ Mirrors []mirrorView }
		if call(t, gateways[0], "GET /v1/mirrors", "", 200, &listed); len(listed.Mirrors) != 4 || listed.Mirrors[3].Seat != 3 || listed.Mirrors[3].Addr != cluster.Genesis.Mirrors[3] {
			t.Errorf("got %+v", listed)
		}
		if notice := giveNotice(t, gateways[2], claim); notice.Seat != 2 {
			t.Errorf("got %+v", notice)
		}
		call(t, gateways[0], "POST /v1/seat/notices", `{"shard": 0}`, 400, new(any))
		call(t, gateways[0], "POST /v1/seat/notices", strings.Replace(noticeOf(claim), `"shard": `, `"shard": 2`, 1), 400, new(any))
		call(t, gateways[0], "POST /v1/seat/records", asFirst(must(claim.With([]record.Share{{}}))), 422, new(any))
		call(t, serve(t, New(cluster.Client(), nil), admit.Default()), "POST /v1/seat/notices", noticeOf(claim), 404, new(any))

		cluster.Stop(0)
		call(t, gateways[0], "POST /v1/seat/notices", noticeOf(claim), 503, new(any))
		call(t, gateways[1], "POST /v1/seat/records", asFirst(claim), 200, new(any))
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
		for whole.Checkpoint == 0 || whole.Checkpoint != brief.Checkpoint { // the registry falls quiet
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

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestThePageWaitsForTheOpeningAndShowsALoserTheLot(t *testing.T) {
	const year2100 = 4_118_000_000
	rules := roster.DefaultRules()
	rules.Opening = roster.Opening{OpensAt: year2100, DrawUntil: year2100, DrawCheckpoints: 1, ClaimsPerDay: 10, ClaimsBurst: 10}
	b, cluster := openBrowser(t), inproc.Start(t, inproc.Options{Rules: &rules})
	path, c := filepath.Join(t.TempDir(), "owner"), cluster.Client()
	api, outcome := httpapi.New(c, nil), new(atomic.Value)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/claims" {
			w.Write(quote(outcome.Load()))
		} else {
			api.ServeHTTP(w, r)
		}
	}))
	defer server.Close()

	b.navigate(server.URL + "/#own")
	b.openKey(path, "#keys", must(keyfile.Generate(path)).Public().Checksummed())
	b.fill("wanted", "prize")
	b.agree("#claim", "no claim before .*2100")
	b.expect("#outcome", "Keep this tab in front")
	b.click("#waiting button")
	b.outcome("Nothing was written.*2100")

	first, rival := cluster.Genesis.Roster, record.GenerateKey()
	rules.OpensAt = 0
	saved(t)(c.Save(t.Context(), must(must(first.Amend(rules)).Sign(cluster.Genesis.ID(), first.Record, cluster.OfflineKeys...))))
	name, won := "", new(client.Outcome)
	for i := 0; won.Certified == nil || won.Certified.Certificate == nil; i++ { // A slow seat may prove a record by its checkpoint, which states no lot.
		name = fmt.Sprint("prize", i)
		won = must(c.Claim(t.Context(), name, record.Sole(rival.Public()), nil, rival))
	}
	outcome.Store(body{"certified": quote(codec.Append(nil, won.Certified))})
	lot, _ := won.Certified.Certificate.Lot()
	b.fill("wanted", name)
	b.click("#claim")
	b.outcome(fmt.Sprintf("Not yours.*lot %09x the winner has the rank %.16s", uint64(lot), lot.Rank(won.Certified.Record)))

	b.navigate(server.URL)
	await(t, "the history has the winner's date", func() bool {
		b.lookUp(name, "#history", "Every hash link")
		time.Sleep(300 * time.Millisecond)
		return b.eval(`/Certified on .*, by the mirror/.test(document.querySelector('#history').textContent)`) == "true"
	})
}

package web_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestAClaimThatHasWonNeedsNoAllowanceInThePage(t *testing.T) {
	o := newPageOwner(t, "/v1/claims", func(api http.Handler, w http.ResponseWriter, r *http.Request) {
		api.ServeHTTP(httptest.NewRecorder(), r)
		w.WriteHeader(http.StatusPaymentRequired)
		w.Write([]byte("{}"))
	})
	o.fill("wanted", "shop")
	o.click("#claim")
	o.outcome("Saved.*version 1")
	o.holds(`!mine.hidden`)
}

func TestThePageEntersADrawForAReleasedNameWithNoLookAtIt(t *testing.T) {
	const year2100 = 4_118_000_000
	rules := roster.DefaultRules()
	rules.Opening = roster.Opening{DrawUntil: year2100, DrawCheckpoints: 1, ClaimsPerDay: 10, ClaimsBurst: 10}
	b, cluster := openBrowser(t), inproc.Start(t, inproc.Options{Rules: &rules})
	path, c, former := filepath.Join(t.TempDir(), "owner"), cluster.Client(), record.GenerateKey()
	first := must(c.Claim(t.Context(), "shop", record.Sole(former.Public()), nil, former)).Certified.Record
	release := must(c.Release(t.Context(), first, former)).Certified.Record
	isBehind := func(s client.Status) bool { return s.Checkpoint == nil || s.Checkpoint.Number <= release.ReleasedIn }
	for slices.ContainsFunc(c.Status(t.Context()), isBehind) {
		time.Sleep(100 * time.Millisecond)
	}
	api, gateway := httpapi.New(cluster.Client(), nil), http.NewServeMux()
	gateway.Handle("/", api)
	gateway.HandleFunc("/v1/names/shop.ark", func(w http.ResponseWriter, r *http.Request) {
		if must(c.Lookup(t.Context(), "shop")).Record.Released() {
			t.Error("the page has looked the name up while it was free")
		}
		api.ServeHTTP(w, r)
	})
	server := httptest.NewServer(gateway)
	t.Cleanup(server.Close)

	b.navigate(server.URL + "/#own")
	b.openKey(path, "#keys", must(keyfile.Generate(path)).Public().Checksummed())
	b.fill("wanted", "shop")
	b.click("#claim")
	b.outcome("Saved.*shop.ark version 3")
}

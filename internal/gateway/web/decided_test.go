package web_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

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

// No seat answers the claim of version 1, as none would before the window's end.
func TestThePageFindsThatANameIsReleasedWithoutWaitingForADraw(t *testing.T) {
	const year2100 = 4_118_000_000
	rules := roster.DefaultRules()
	rules.Opening = roster.Opening{DrawUntil: year2100, DrawCheckpoints: 1, ClaimsPerDay: 10, ClaimsBurst: 10}
	b, cluster := openBrowser(t), inproc.Start(t, inproc.Options{Rules: &rules})
	path, c, former := filepath.Join(t.TempDir(), "owner"), cluster.Client(), record.GenerateKey()
	must(c.Release(t.Context(), must(c.Claim(t.Context(), "shop", record.Sole(former.Public()), nil, former)).Certified.Record, former))
	gateway := http.NewServeMux()
	gateway.Handle("/", httpapi.New(c, nil))
	gateway.HandleFunc("/v1/claims", func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	server := httptest.NewServer(gateway)
	t.Cleanup(server.Close)

	b.navigate(server.URL + "/#own")
	b.openKey(path, "#keys", must(keyfile.Generate(path)).Public().Checksummed())
	b.fill("wanted", "shop")
	b.click("#claim")
	b.expect("#review[open]", "which was released")
}

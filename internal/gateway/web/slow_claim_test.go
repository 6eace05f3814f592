package web_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

// The owner edits and releases the name from another machine, while the page's lookup after its claim is on its way.
func TestASlowClaimInThePageDoesNotUndoARelease(t *testing.T) {
	b, cluster := openBrowser(t), inproc.Start(t, inproc.Options{})
	b.patience = 3 * time.Minute
	path := filepath.Join(t.TempDir(), "owner")
	ctx, owner, other := t.Context(), must(keyfile.Generate(path)), cluster.Client()
	overtake := sync.OnceFunc(func() {
		claimed := must(other.Lookup(ctx, "shop")).Record
		must(other.Release(ctx, must(other.Set(ctx, claimed, []byte("; sold"), owner)).Certified.Record, owner))
	})
	api := httpapi.New(cluster.Client(), nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/names/shop.ark" {
			overtake()
		}
		api.ServeHTTP(w, r)
	}))
	defer server.Close()

	b.run(chromedp.Navigate(server.URL + "/#own"))
	b.openKey(path, "#keys", owner.Public().Checksummed())
	for _, version := range []string{"1", "4"} { // The second claim is identical, and comes after the release.
		b.fill("wanted", "shop")
		b.click("#claim")
		b.outcome("Saved.*shop.ark version " + version + " is certified")
	}
}

package web_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

// The owner edits and releases the name from another machine, while the page's lookup after its claim is on its way.
func TestASlowClaimInThePageDoesNotUndoARelease(t *testing.T) {
	b, cluster := openBrowser(t), inproc.Start(t, inproc.Options{})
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

	b.navigate(server.URL + "/#own")
	b.openKey(path, "#keys", owner.Public().Checksummed())
	b.fill("wanted", "shop")
	b.click("#claim")
	b.outcome("Saved.*shop.ark version 1 is certified")

	t.Log("a second claim is identical and comes after the release, so only its owner can say that it is a new one")
	b.fill("wanted", "shop")
	b.click("#claim")
	b.expect("#review[open]", "released it in version 3")
	b.click("#review[open] .cancel")
	b.outcome("Free")
	if version := must(other.Lookup(ctx, "shop")).Record.Version; version != 3 {
		t.Fatal("the release is undone: the name is at version", version)
	}
	b.agree("#claim", "released it in version 3")
	b.outcome("Saved.*shop.ark version 4 is certified")
}

package web_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

// The owner edits and releases the name from another machine, before the page has heard of its claim.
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
		if r.URL.Path == "/v1/claims" { // The first outcome is lost, and the seat then shows the newest version.
			body := must(io.ReadAll(r.Body))
			r.Body = io.NopCloser(bytes.NewReader(body))
			api.ServeHTTP(httptest.NewRecorder(), r.WithContext(ctx))
			overtake()
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		api.ServeHTTP(w, r)
	}))
	defer server.Close()

	b.navigate(server.URL + "/#own")
	b.openKey(path, "#keys", owner.Public().Checksummed())
	b.fill("wanted", "shop")
	b.click("#claim")
	b.outcome("Saved.*shop.ark version 1.*moved on to version 3")

	if version := must(other.Lookup(ctx, "shop")).Record.Version; version != 3 {
		t.Fatal("the release is undone: the name is at version", version)
	}

	t.Log("that claim has had its outcome, so another is a new one")
	b.fill("wanted", "shop")
	b.click("#claim")
	b.outcome("Saved.*shop.ark version 4 is certified")
}

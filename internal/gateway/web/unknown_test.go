package web_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// A pageOwner has opened a key in the page.
type pageOwner struct {
	*browser
	key                record.Signer
	keyPath, publicKey string
	elsewhere          *client.Client
}

// newPageOwner serves the page through a gateway that gives each request for one path to meddle.
func newPageOwner(t *testing.T, path string, meddle func(api http.Handler, w http.ResponseWriter, r *http.Request)) *pageOwner {
	b, cluster := openBrowser(t), inproc.Start(t, inproc.Options{})
	api, gateway := httpapi.New(cluster.Client(), nil), http.NewServeMux()
	gateway.Handle("/", api)
	gateway.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) { meddle(api, w, r) })
	server := httptest.NewServer(gateway)
	t.Cleanup(server.Close)

	o := &pageOwner{browser: b, keyPath: filepath.Join(t.TempDir(), "owner"), elsewhere: cluster.Client()}
	o.key = must(keyfile.Generate(o.keyPath))
	o.publicKey = o.key.Public().Checksummed()
	b.navigate(server.URL + "/#own")
	b.openKey(o.keyPath, "#keys", o.publicKey)
	return o
}

func TestAClaimIsListedThoughThePageIsReloadedBeforeItsOutcome(t *testing.T) {
	sent, markSent := context.WithCancel(t.Context())
	o := newPageOwner(t, "/v1/claims", func(_ http.Handler, w http.ResponseWriter, _ *http.Request) {
		markSent()
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	o.fill("wanted", "shop")
	o.click("#claim")
	<-sent.Done()
	o.reload()
	o.openKey(o.keyPath, "#keys", o.publicKey)
	o.holds(`names.textContent.includes('shop.arkclaim not confirmed')`)
}

func TestAClaimThatThePageSendsAgainDoesNotUndoARelease(t *testing.T) {
	var repliesAreLost atomic.Bool
	repliesAreLost.Store(true)
	saved, markSaved := context.WithCancel(t.Context())
	o := newPageOwner(t, "/v1/claims", func(api http.Handler, w http.ResponseWriter, r *http.Request) {
		if !repliesAreLost.Load() {
			api.ServeHTTP(w, r)
			return
		}
		lost := httptest.NewRecorder()
		if api.ServeHTTP(lost, r); strings.Contains(lost.Body.String(), `"certified"`) {
			markSaved()
		}
	})
	o.fill("wanted", "shop")
	o.click("#claim")
	<-saved.Done()
	o.reload()
	repliesAreLost.Store(false)
	must(o.elsewhere.Release(t.Context(), must(o.elsewhere.Lookup(t.Context(), "shop")).Record, o.key))

	o.openKey(o.keyPath, "#keys", o.publicKey)
	o.agree("#names .choose", "Send the claim of shop.ark again")
	o.outcome("Saved")
	if now := must(o.elsewhere.Lookup(t.Context(), "shop")).Record; now.Version != 2 {
		t.Fatalf("the release was version 2, and the name is at version %d", now.Version)
	}
	o.outcome("Saved.*version 1 is certified.*moved on to version 2 since, and your key no longer holds it")
	o.holds(`mine.hidden && names.textContent === ''`)
}

func TestAnEditWhoseOutcomeIsNotKnownCanBeUndone(t *testing.T) {
	var repliesAreLost atomic.Bool
	o := newPageOwner(t, "/v1/records", func(api http.Handler, w http.ResponseWriter, r *http.Request) {
		if repliesAreLost.Load() {
			w = httptest.NewRecorder()
		}
		api.ServeHTTP(w, r)
	})
	o.fill("wanted", "shop")
	o.click("#claim")
	o.outcome("Saved.*version 1")
	o.click("#switch-view")

	repliesAreLost.Store(true)
	o.fill("data", "www A 192.0.2.1\n")
	o.agree("#review-edit", "www")
	o.outcome("Not known")

	repliesAreLost.Store(false)
	o.fill("data", "")
	o.agree("#review-edit", "may be saved")
	o.outcome("moved on to version 2")
	o.agree("#review-edit", "- www")
	o.outcome("Saved.*version 3")
	if data := must(o.elsewhere.Lookup(t.Context(), "shop")).Record.Data; len(data) > 0 {
		t.Errorf("the data is %q", data)
	}
}

func TestAnEditWhoseOutcomeIsNotKnownIsNotCalledUnsaved(t *testing.T) {
	o := newPageOwner(t, "/v1/records", func(api http.Handler, _ http.ResponseWriter, r *http.Request) {
		api.ServeHTTP(httptest.NewRecorder(), r)
	})
	o.fill("wanted", "shop")
	o.click("#claim")
	o.outcome("Saved.*version 1")
	o.click("#switch-view")
	o.fill("data", "www A 192.0.2.1\n")
	o.agree("#review-edit", "www")
	o.outcome("Not known")

	o.agree("#names .choose", "may be saved")
	o.outcome("Yours.*version 2")
}

func TestAClaimOfANameThatIsListedAlreadyIsListedAsNotConfirmed(t *testing.T) {
	var isCutOff atomic.Bool
	sent, markSent := context.WithCancel(t.Context())
	o := newPageOwner(t, "/v1/claims", func(api http.Handler, w http.ResponseWriter, r *http.Request) {
		if !isCutOff.Load() {
			api.ServeHTTP(w, r)
			return
		}
		markSent()
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	o.fill("wanted", "shop")
	o.click("#claim")
	o.outcome("Saved.*version 1")
	must(o.elsewhere.Release(t.Context(), must(o.elsewhere.Lookup(t.Context(), "shop")).Record, o.key))

	isCutOff.Store(true)
	o.fill("wanted", "shop")
	o.click("#claim")
	<-sent.Done()
	o.reload()
	isCutOff.Store(false)
	o.openKey(o.keyPath, "#keys", o.publicKey)
	o.holds(`names.textContent.includes('shop.arkclaim not confirmed')`)
	o.agree("#names .choose", "Send the claim of shop.ark again")
	o.expect("#review[open]", "released it in version 2")
	o.click("#review[open] .primary")
	o.outcome("Saved.*version 3")
}

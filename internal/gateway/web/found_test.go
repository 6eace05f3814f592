package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

func TestAKeysNamesAreFoundInANewBrowser(t *testing.T) { inEachBrowser(t, keysNamesAreFound) }

func keysNamesAreFound(t *testing.T, b *browser) {
	c := inproc.Start(t, inproc.Options{Mirrors: 1, IndexDir: t.TempDir()}).Client()
	file := filepath.Join(t.TempDir(), "key")
	key, stranger := must(keyfile.Generate(file)), record.GenerateKey()
	const own = 27
	for i := range own {
		saved(t)(c.Claim(t.Context(), fmt.Sprintf("own-%02d.ark", i), record.Sole(key.Public()), nil, key))
	}
	saved(t)(c.Claim(t.Context(), "theirs.ark", record.Sole(stranger.Public()), nil, stranger))
	saved(t)(c.Claim(t.Context(), "a-gift.ark", record.Owner{Threshold: 1, Keys: []record.PublicKey{stranger.Public(), key.Public()}}, nil, stranger))
	await(t, "the index", func() bool {
		l, err := c.NamesOf(t.Context(), key.Public(), 1)
		return err == nil && len(l.Signed) == own && len(l.Given) == 1
	})
	api := httpapi.New(c, nil)
	var lie atomic.Pointer[string]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if reply := lie.Load(); reply != nil && strings.HasPrefix(r.URL.Path, "/v1/keys/") {
			fmt.Fprint(w, *reply)
		} else {
			api.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	open := func(selector, text string) {
		b.navigate(server.URL)
		b.expect("#trusting", "Page and genesis file")
		b.tap("#claim-instead")
		b.openKey(file, selector, text)
	}
	b.resize(360, 740)

	t.Log("a mirror that fails is reported, and one that lies adds no name and no signature")
	lie.Store(new("nonsense"))
	open("#find-failed:not([hidden])", "some may be missing")
	lie.Store(new(`{"names": [{"name": "absent.ark"}, {"name": "<b>"}, {"name": "theirs.ark"}, {"name": "a-gift.ark", "signed": true}]}`))
	b.tap("#find-more")
	b.match("#found-names", "^a-gift.arklast signed by another key$")

	t.Log("the names that the key has signed for come first, and a gift is shown as one")
	lie.Store(nil)
	open("#find-more:not([hidden])", "Find more names")
	b.match("#found-names", "^own-00.arkversion 1.*own-24.arkversion 1$")
	b.tap("#find-more")
	b.match("#found-names", "own-26.arkversion 1a-gift.arkgiven to your key$")
	b.expect("#found", "can leave a name out")
	b.fitsTheScreen()

	t.Log("a name that is chosen opens, and moves to the browser's own list")
	b.tap("#found-names .choose")
	b.outcome("Yours")
	b.match("#names", "^own-00.arkversion 1Forget$")
	b.match("#found-names", "^own-01.ark")

	t.Log("a name that is given away elsewhere leaves the list, and one that is edited shows its new version")
	newest := func(name string) *record.Record { return must(c.Lookup(t.Context(), name)).Record }
	saved(t)(c.Transfer(t.Context(), newest("own-01.ark"), record.Sole(stranger.Public()), key))
	saved(t)(c.Set(t.Context(), newest("own-02.ark"), []byte("; edited"), key))
	b.eval(`dispatchEvent(new Event('visibilitychange'))`)
	b.match("#found-names", "^own-02.arkversion 2own-03.ark")
}

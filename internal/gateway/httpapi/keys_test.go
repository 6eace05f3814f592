package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

func TestAKeysNamesComeInPages(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{Shards: 2, Mirrors: 1, IndexDir: t.TempDir()})
	c, key, stranger := cluster.Client(), record.GenerateKey(), record.GenerateKey()
	var want []heldView
	var claims errgroup.Group
	claims.SetLimit(16)
	for i := range pageNames + 20 {
		name := fmt.Sprintf("name-%03d.ark", i)
		want = append(want, heldView{name, 1, true})
		claims.Go(func() error {
			_, err := c.Claim(t.Context(), name, record.Sole(key.Public()), nil, key)
			return err
		})
	}
	must(0, claims.Wait())
	must(c.Claim(t.Context(), "a-gift.ark", record.Owner{Threshold: 1, Keys: []record.PublicKey{stranger.Public(), key.Public()}}, nil, stranger))
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		l, err := c.NamesOf(t.Context(), key.Public(), 1)
		if err == nil && len(l.Signed) == len(want) && len(l.Given) == 1 {
			break
		} else if time.Since(began) > 2*time.Minute {
			t.Fatal(len(l.Signed), len(l.Given), err)
		}
	}

	g, first := serve(t, New(c, nil), admit.Default()), "/v1/keys/"+key.Public().Checksummed()+"/names"
	walk := func(path string) (names []heldView, pages int) {
		for ; path != ""; pages++ {
			var page keysNamesView
			call(t, g, "GET "+path, "", http.StatusOK, &page)
			names, path = append(names, page.Names...), page.Next
		}
		return names, pages
	}
	if names, pages := walk(first); !slices.Equal(names, want) || pages != 2 {
		t.Errorf("%d pages: %v", pages, names)
	}
	if names, _ := walk(first + "?given=true"); !slices.Equal(names, []heldView{{"a-gift.ark", 1, false}}) {
		t.Error(names)
	}
	for _, path := range []string{"/v1/keys/nonsense/names", first + "?given=perhaps", first + "?after=a+b"} {
		call(t, g, "GET "+path, "", http.StatusBadRequest, new(any))
	}
}

func TestAGatewayWithoutAnIndexSaysSo(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := serve(t, New(inproc.StartSimulated(t, inproc.Options{}).Client(), nil), admit.Default())
		call(t, g, "GET /v1/keys/"+record.GenerateKey().Public().Checksummed()+"/names", "", http.StatusNotImplemented, new(any))
	})
}

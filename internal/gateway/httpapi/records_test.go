package httpapi

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

func TestTheAPIAndRDAPShowIncludedRecords(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, key := inproc.StartSimulated(t, inproc.Options{}).Client(), record.GenerateKey()
		ds := "7 13 2 " + strings.Repeat("AB", 32)
		plan := must(c.Claim(t.Context(), "plan", record.Sole(key.Public()), nil, key)).Certified.Record
		plan = must(c.Set(t.Context(), plan, []byte("@ 86400 NS ns.example.org.\nnonsense"), key)).Certified.Record
		must(c.Claim(t.Context(), "shop", record.Sole(key.Public()), []byte("$INCLUDE plan.ark 1\n@ DS "+ds), key))
		g := serve(t, New(c, nil), admit.Default())

		var view, lapsed recordsView
		call(t, g, "GET /v1/names/shop/records", "", http.StatusOK, &view)
		want := []string{"shop.ark. 300 DS " + ds, "shop.ark. 3600 NS ns.example.org."}
		if !slices.Equal(view.Lines(), want) || view.Include.Version != 2 || !view.Include.InForce || len(view.Include.LeftOut) != 1 {
			t.Errorf("got %v, and %+v", view.Lines(), view.Include)
		}
		domain := string(must(io.ReadAll(must(g.Get("http://gateway/rdap/domain/shop.ark")).Body)))
		for _, want := range []string{`"ldhName":"ns.example.org"`, `"delegationSigned":true`, "version 2 of plan.ark"} {
			if !strings.Contains(domain, want) {
				t.Errorf("RDAP lacks %q: %v", want, domain)
			}
		}

		must(c.Release(t.Context(), plan, key))
		if call(t, g, "GET /v1/names/shop/records", "", http.StatusOK, &lapsed); len(lapsed.Records) > 0 || lapsed.Include.InForce {
			t.Errorf("after a release: %+v", lapsed)
		}
		call(t, g, "GET /v1/names/plan/records", "", http.StatusNotFound, new(any))
		call(t, g, "GET /v1/names/a_b/records", "", http.StatusBadRequest, new(any))
	})
}

package httpapi

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

func TestTheFeedHasEachVersionOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, key := inproc.StartSimulated(t, inproc.Options{}).Client(), record.GenerateKey()
		g := serve(t, New(c, nil), admit.Default())
		read := func(after, want string) string {
			t.Helper()
			time.Sleep(3 * time.Second)
			var page struct {
				Records []struct {
					Name    string
					Version int
				}
				Cursor   string
				CaughtUp bool `json:"caught_up"`
			}
			call(t, g, "GET /v1/changes?after="+after, "", http.StatusOK, &page)
			if got := fmt.Sprint(page.Records); got != want || !page.CaughtUp {
				t.Errorf("after %q the feed has %s, and should end with %s", after, got, want)
			}
			return page.Cursor
		}
		first := must(c.Claim(t.Context(), "shop", record.Sole(key.Public()), nil, key)).Certified.Record
		now := read("now", "[]")
		must(c.Set(t.Context(), first, []byte("; b"), key))
		read(read(now, "[{shop.ark 2}]"), "[]")
		read("", "[{shop.ark 1} {shop.ark 2}]")
		call(t, g, "GET /v1/changes?after=nonsense", "", http.StatusGone, new(any))
	})
}

package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

func TestTheAPIAndRDAPSayWhenAVersionWasCertified(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, key := inproc.StartSimulated(t, inproc.Options{}).Client(), record.GenerateKey()
		handler := New(c, nil)
		g := serve(t, handler, admit.Default())
		time.Sleep(3 * time.Second)
		first, claimed := must(c.Claim(t.Context(), "shop", record.Sole(key.Public()), nil, key)).Certified.Record, time.Now()
		time.Sleep(5 * time.Second)
		must(c.Set(t.Context(), first, []byte("; b"), key))
		time.Sleep(3 * time.Second)

		var reply struct {
			At map[int]time.Time `json:"certified_at"`
		}
		call(t, g, "GET /v1/names/shop/dates/2", "", http.StatusOK, &reply)
		if reply.At[1].Sub(claimed).Abs() > 2*time.Second || !reply.At[2].After(reply.At[1]) {
			t.Errorf("it was claimed at %v, and has the dates %v", claimed, reply.At)
		}
		rdap := httptest.NewRecorder()
		handler.ServeHTTP(rdap, httptest.NewRequest(http.MethodGet, "/rdap/domain/shop.ark", nil))
		for version, action := range map[int]string{1: "registration", 2: "last changed"} {
			if want := fmt.Sprintf(`{"eventAction":%q,"eventDate":%q}`, action, reply.At[version].Format(time.RFC3339)); !strings.Contains(rdap.Body.String(), want) {
				t.Errorf("RDAP lacks %s: %s", want, rdap.Body)
			}
		}
	})
}

package zone

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/record"
)

// Browsers prefer AAAA and HTTPS records to A, and an authority obeys the nearest CAA record.
func TestAManagerCannotDivertTheVisitorsOfAnOwnersHost(t *testing.T) {
	const own = "@ CAA 0 issue \"ca.example\"\nwww A 192.0.2.1"
	for _, included := range []string{"www AAAA 2001:db8::66", "www HTTPS 1 elsewhere.example.", `www CAA 0 issue "other.example"`} {
		if served, _ := Merge("a.ark", []byte(own), []byte(included)); len(served) != 2 {
			t.Errorf("the manager's %s is served beside the owner's records", included)
		}
	}
}

func TestAManagersWildcardDoesNotAnswerForAPortOfAnOwnersHost(t *testing.T) {
	served, _ := Merge("a.ark", []byte("@ A 192.0.2.1"), []byte("* CNAME elsewhere.example."))
	if answer := answerOf(served, "_8443._https.a.ark.", dns.TypeHTTPS); len(answer) > 0 {
		t.Errorf("a browser is told %v", answer)
	}
	if answer := answerOf(served, "_25._tcp.a.ark.", dns.TypeTLSA); len(answer) > 0 {
		t.Errorf("a mail server is told %v", answer)
	}
	if answer := answerOf(served, "www.a.ark.", dns.TypeA); len(answer) != 1 {
		t.Errorf("the wildcard's own hosts get %v", answer)
	}
}

// A gateway gives a query two seconds, and a page of history comes from a mirror across an ocean.
func TestAManagersLongHistoryIsJudgedWithinOneQuery(t *testing.T) {
	const versions, pageSize, roundTrip = 10_000, 256, 100 * time.Millisecond
	chain, next := []*record.Record{nil}, record.Content{Name: "plan.ark", Owner: record.Sole(record.GenerateKey().Public())}
	for next.Version = 1; next.Version <= versions; next.Version++ {
		r, err := next.With(nil)
		if err != nil {
			t.Fatal(err)
		}
		chain, next.Prev = append(chain, r), r.Digest()
	}
	synctest.Test(t, func(t *testing.T) {
		histories := NewHistories(historian(func(version uint64) ([]*record.Record, error) {
			time.Sleep(roundTrip)
			page := slices.Clone(chain[max(1, int(version)+1-pageSize) : version+1])
			slices.Reverse(page)
			return page, nil
		}))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if inForce, err := histories.InForce(ctx, Include{Name: "plan.ark", Since: 1}, chain[versions]); !inForce {
			t.Error(err)
		}
		time.Sleep(2 * roundTrip) // The last fetch outlasts its caller.
	})
}

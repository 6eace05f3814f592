package client_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A seat that holds an envelope sends a false outcome for each name of a dictionary, and after each a status that draws a request
// from the client. A client that looked only at the outcomes for its own name would hang up at that one, and so give it away.
func TestASeatCannotTryADictionaryOnASealedClaim(t *testing.T) {
	const dictionary = 500
	word := func(i int) string { return fmt.Sprintf("word%d.ark", i) }
	replies := func(secret string) (count int) {
		synctest.Test(t, func(t *testing.T) {
			d := newFakeSeats(t, time.Second)
			junk := d.certify(d.claim("junk.ark"))
			d.direct(silent, everySeat...)
			d.direct(func(o *offer) {
				for i := range dictionary {
					guess := record.Slot{Name: record.HashName(word(i)), Version: 1}
					o.conn.Send(&wire.Outcome{Slot: guess, Certified: junk})
					o.conn.Send(&wire.Status{Roster: 2})
					time.Sleep(time.Microsecond)
				}
			}, 0)
			d.connected().SubmitAfterAsync(nil, d.claim(secret), time.Now().Add(time.Second), func(*client.Outcome, error) {})
			time.Sleep(time.Second)
			d.mu.Lock()
			defer d.mu.Unlock()
			count = len(d.others)
		})
		return count
	}
	if a, b := replies(word(123)), replies(word(321)); a != b || a == 0 {
		t.Fatalf("the seat had %d replies while word 123 was being claimed, and %d while word 321 was", a, b)
	}
}

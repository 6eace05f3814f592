package client_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A seat leaves a burst of writes unanswered, and so is owed an outcome for each. Half a minute later the client claims a name through
// another seat. The first then sends a false certificate for each name of a dictionary, and after each a status that draws a request.
// The number of requests that come before the client hangs up must not say which name is sealed.
func TestASeatCannotSaveUpGuessesAtASealedClaim(t *testing.T) {
	const dictionary = 300
	word := func(i int) string { return fmt.Sprintf("word%d.ark", i) }
	replies := func(secret string) (count int) {
		synctest.Test(t, func(t *testing.T) {
			d := newFakeSeats(t, time.Second)
			d.direct(silent, 0)
			c := d.connected()
			for i := range dictionary {
				c.SubmitAfterAsync(nil, d.claim(fmt.Sprintf("earlier%d.ark", i)), time.Now().Add(20*time.Second), func(*client.Outcome, error) {})
			}
			time.Sleep(30 * time.Second)
			liar, stolen := d.seen()[0], d.certify(d.claim("other.ark")).Certificate
			if liar.seat != 0 {
				t.Fatalf("the burst went to seat %d", liar.seat)
			}
			c.SubmitAfterAsync(nil, d.claim(secret), time.Now().Add(5*time.Second), func(*client.Outcome, error) {})
			time.Sleep(10 * time.Millisecond)
			for i := range dictionary {
				guess := d.claim(word(i))
				liar.conn.Send(&wire.Outcome{Slot: guess.Slot(), Certified: &cert.Certified{Record: guess, Certificate: stolen}})
				liar.conn.Send(&wire.Status{Roster: 2})
				time.Sleep(time.Microsecond)
			}
			d.mu.Lock()
			defer d.mu.Unlock()
			count = len(d.others)
		})
		return count
	}
	if a, b := replies(word(123)), replies(word(231)); a != b {
		t.Fatalf("the seat had %d replies while word 123 was being claimed, and %d while word 231 was", a, b)
	}
}

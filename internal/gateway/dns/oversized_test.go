package dns

import (
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
)

// A distant registry takes a while over each lookup, so a whole burst is let in before any of it has been answered.
type distant struct{ Registry }

func (d distant) LookupAsync(name string, deadline time.Time, done func(*client.Result, error)) {
	time.AfterFunc(time.Millisecond, func() { d.Registry.LookupAsync(name, deadline, done) })
}

// An answer of 280 KiB takes 6 ms to make and to sign. It fits in no message, so the reply that is sent for it is small.
func TestAnAnswerThatDoesNotFitIsPaidFor(t *testing.T) {
	data := "$ORIGIN " + strings.Repeat("a.", 119) + "a\nhuge.ark. TXT x\n"
	for i := range 70 {
		data += fmt.Sprintf(" HIP 2 %02x AwEA %s\n", i, strings.Repeat("a ", 16))
	}
	packet := must(request("huge.ark.", dns.TypeHIP).Pack())
	for _, over := range []transport{overTCP, overUDP} {
		for _, burst := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				s := must(newServer(Config{Client: distant{&fake{more: map[string]string{"huge.ark": data}}}, Key: newKey(t), RateLimit: 2}))
				go s.runWorker(t.Context())
				must(s.exchange(t.Context(), packet, local)) // The data need not be parsed again.

				var made atomic.Int64
				var queries sync.WaitGroup
				for i := range byte(100) {
					from := origin{over, netip.AddrFrom4([4]byte{192, 0, 2, 1})}
					if over == overUDP { // It can be forged.
						from.addr = netip.AddrFrom4([4]byte{10, 0, i, 1})
					}
					queries.Add(1)
					q := &query{from: from, arrived: time.Now()}
					q.send = func([]byte) {
						if q.verdict == answered && q.reply.Rcode != dns.RcodeRefused {
							made.Add(1)
						}
						queries.Done()
					}
					if s.takeIn(q, packet, nil) {
						s.work <- q
					}
					if !burst {
						queries.Wait()
					}
				}
				// Each is worth 280 queries, of a budget of 500.
				least, most := int64(1), int64(5)
				if over == overUDP { // A source must show its address to have it made at all.
					least, most = 0, 0
				}
				if queries.Wait(); made.Load() < least || made.Load() > most {
					t.Errorf("over %s, in a burst: %v, the answer was made %d times", over, burst, made.Load())
				}
			})
		}
	}
}

// Long names are costly to sign and to encode, and compression then leaves almost nothing of them.
func TestAnAnswerIsPaidForAsIfItWereNotCompressed(t *testing.T) {
	data := "$ORIGIN " + strings.Repeat("a.", 115) + "long.ark.\nlong.ark. MX 99 @\n"
	for i := range 40 {
		data += fmt.Sprintf(" MX %d @\n", i)
	}
	packet := must(request("long.ark.", dns.TypeMX).Pack())
	synctest.Test(t, func(t *testing.T) {
		s := must(newServer(Config{Client: &fake{more: map[string]string{"long.ark": data}}, Key: newKey(t), RateLimit: 2}))
		go s.runWorker(t.Context())
		answered := 0
		for range 100 {
			var reply dns.Msg
			if err := reply.Unpack(must(s.exchange(t.Context(), packet, origin{overTCP, netip.AddrFrom4([4]byte{192, 0, 2, 1})}))); err != nil {
				t.Fatal(err)
			}
			answered += min(len(reply.Answer), 1)
		}
		if answered == 0 || answered > 50 {
			t.Errorf("a budget of 500 queries has paid for %d answers of 10 KiB", answered)
		}
	})
}

// One network needs to forge nothing, if the few queries that it is allowed can spend what all sources without cookies share.
func TestOneNetworkCannotSpendTheBudgetThatAllShare(t *testing.T) {
	longOrigin := "$ORIGIN " + strings.Repeat("a.", 119) + "a\n"
	rrset, referral := longOrigin+"huge.ark. TXT x\n", longOrigin+"sub.huge.ark. NS z\n"
	for i := range 70 {
		rrset += fmt.Sprintf(" HIP 2 %02x AwEA %s\n", i, strings.Repeat("a ", 16))
		referral += fmt.Sprintf(" NS %d\n", i)
	}
	for data, asked := range map[string]*dns.Msg{rrset: request("huge.ark.", dns.TypeHIP), referral: request("sub.huge.ark.", dns.TypeA)} {
		synctest.Test(t, func(t *testing.T) {
			s := must(newServer(Config{Client: &fake{more: map[string]string{"huge.ark": data}}, Key: newKey(t)}))
			go s.runWorker(t.Context())
			packet := must(asked.Pack())
			must(s.exchange(t.Context(), packet, local)) // The data need not be parsed again.
			for range s.RateLimit {
				must(s.exchange(t.Context(), packet, origin{overUDP, netip.MustParseAddr("192.0.2.1")}))
			}
			if spent := time.Duration(s.provenLimiter.unknown.paidUntil.Load()); spent > time.Second/20 {
				t.Errorf("%d queries for %v have spent %v of the budget", s.RateLimit, asked.Question, spent)
			}
		})
	}
}

package dns

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode"

	"github.com/miekg/dns"
)

// Signatures are deterministic, so a gateway that remembers nothing must send the very same bytes.
func TestRememberingAnswersChangesNoReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := &fake{more: map[string]string{}}
		cfg := Config{Client: registry, Key: newKey(t), MaxTTL: DefaultMaxTTL}
		keen, forgetful := must(newServer(cfg)), must(newServer(cfg))
		go keen.runWorker(t.Context())
		go forgetful.runWorker(t.Context())
		names := strings.Fields(`other.ark. www.example.ark. away.example.ark. dangling.example.ark. a.wild.example.ark. b.wild.example.ark.
			mail.old.example.ark. big.example.ark. www.delegated.ark. none.other.ark. absent.ark.`)
		random, recalled := rand.New(rand.NewPCG(1, 2)), 0
		oneIn := func(n int) bool { return random.IntN(n) == 0 }
		for i := range 8000 {
			if i%200 == 0 {
				registry.more["other.ark"] = []string{"@ A 192.0.2.9", "@ A 192.0.2.10", ""}[random.IntN(3)]
				if delete(registry.more, "absent.ark"); oneIn(2) {
					registry.more["absent.ark"] = ""
				}
				time.Sleep(10 * time.Second)
			}
			name := names[random.IntN(len(names))]
			if oneIn(2) {
				name = strings.Map(func(r rune) rune { return unicode.To(random.IntN(2), r) }, name)
			}
			m := request(name, []uint16{dns.TypeA, dns.TypeTXT}[random.IntN(2)])
			m.RecursionDesired, m.CheckingDisabled = oneIn(8), oneIn(8)
			if !oneIn(4) {
				if m.SetEdns0([]uint16{512, maxUDP}[random.IntN(2)], oneIn(2)); oneIn(4) {
					withCookie(m, []byte("8 bytes."))
				}
			}
			from := origin{[]transport{overUDP, overTCP}[random.IntN(2)], local.addr}
			packet := must(m.Pack())
			forgetful.answers, forgetful.apex = newStore(0), newApex(forgetful.Top, cfg.Key.public, forgetful.ttl)
			replies := make(chan []byte, 1)
			q := &query{from: from, arrived: time.Now(), send: func(reply []byte) { replies <- reply }}
			if keen.takeIn(q, packet, nil) {
				keen.work <- q
			}
			got, want, reply := <-replies, must(forgetful.exchange(t.Context(), packet, from)), new(dns.Msg)
			err := errors.Join(reply.Unpack(got), verify(cfg.Key, reply.Answer), verify(cfg.Key, reply.Ns))
			if err != nil || !bytes.Equal(got, want) || reply.Id != m.Id || reply.Question[0] != m.Question[0] {
				t.Fatalf("%v: %v\n got %x\nwant %x", m, err, got, want)
			}
			recalled += min(1, len(q.recalled))
		}
		if recalled < 2000 {
			t.Errorf("only %d answers were recalled", recalled)
		}
	})
}

func TestASignatureIsRenewedWhenItsPeriodEndsOrTheClockIsSetBack(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	began, term := periodOf("h1.ark.", now), termOf(newSigner(newKey(t)).sign(addressOf(1), now))
	for since, want := range map[time.Duration]bool{-time.Second: false, 0: true, signingPeriod - time.Second: true, signingPeriod: false} {
		if term.includes(began.Add(since)) != want {
			t.Errorf("%v into its period, a signature is used: %v", since, !want)
		}
	}
}

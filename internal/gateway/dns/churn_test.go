package dns

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
)

// Three names include each other, point to each other, and are released and claimed again, at random.
func TestAGatewayThatRemembersAnswersAsOneThatDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dice, names := newLiveRig(t), rand.New(rand.NewPCG(1, 1)), []string{"a.ark", "b.ark", "c.ark"}
		pick := func(from ...string) string { return from[dice.IntN(len(from))] }
		r.followLedger()
		for step := range 40 {
			name, other := pick(names...), pick(names...)
			if held := r.newest(name); held != nil && held.Held() && dice.IntN(6) == 0 {
				must(r.owner.Release(t.Context(), held, r.key))
			} else {
				address := fmt.Sprint(" A 192.0.2.", step%256)
				r.write(name, pick("", "", "$INCLUDE "+other+" 1\n")+
					pick("", "www"+address, "*"+address, "www CNAME www."+other+".", "www CNAME @\n@"+address, "www CNAME ark.", "www NS ns.example."))
			}
			time.Sleep(time.Duration(dice.IntN(2)) * 2 * time.Second) // It may have reached the ledger, or not.
			cold := must(newServer(Config{Client: r.remote, Key: r.server.Key, MaxTTL: DefaultMaxTTL}))
			go cold.runWorker(t.Context())
			var all sync.WaitGroup
			for i := range 12 {
				host := "www." + names[i%3] + "."
				packet := must(request(pick(host, strings.ToUpper(host)), dns.TypeA).SetEdns0(maxUDP, i%2 == 0).Pack())
				ask := func(s *server) string {
					reply := new(dns.Msg)
					must(0, reply.Unpack(must(s.exchange(t.Context(), packet, local))))
					return summary(reply)
				}
				all.Go(func() {
					if got, want := ask(r.server), ask(cold); !strings.EqualFold(got, want) {
						t.Errorf("%s after write %d:\n got %s\nwant %s", host, step, got, want)
					}
				})
			}
			all.Wait()
		}
		if r.all.unchanged.Load() == 0 {
			t.Error("no answer was confirmed without its record")
		}
	})
}

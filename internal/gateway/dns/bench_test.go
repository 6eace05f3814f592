package dns

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/miekg/dns"
)

// BenchmarkQuery is the gateway's own work for one query: no socket, and no proof. "arklab dns" measures the whole.
func BenchmarkQuery(b *testing.B) {
	const absent = "absent00000000.ark."
	for _, name := range []string{"other.ark.", "example.ark.", absent} {
		for _, do := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/DO=%v", name, do), func(b *testing.B) {
				s := must(newServer(Config{Client: new(fake), Key: newKey(b)}))
				packet := must(request(name, dns.TypeA).SetEdns0(maxUDP, do).Pack())
				for i := int64(10_000_000); b.Loop(); i++ {
					if name == absent {
						_ = strconv.AppendInt(packet[:headerSize+len(".absent")], i, 10)
					}
					s.accept(packet, local, func([]byte) {})
					for len(s.work) > 0 {
						s.step(b.Context(), <-s.work, nil)
					}
				}
			})
		}
	}
}

package dns

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"
)

// BenchmarkQuery is the gateway's own work for one query: no socket, and no proof. bench.sh measures the whole.
func BenchmarkQuery(b *testing.B) {
	for _, name := range []string{"other.ark.", "example.ark.", "absent%d.ark."} {
		for _, do := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/DO=%v", name, do), func(b *testing.B) {
				s := must(newServer(Config{Client: new(fake), Key: newKey(b)}))
				for i := 0; b.Loop(); i++ {
					asked := name
					if name == "absent%d.ark." {
						asked = fmt.Sprintf(name, i)
					}
					q := &query{from: local, packet: must(request(asked, dns.TypeA).SetEdns0(maxUDP, do).Pack())}
					for !s.advance(q) {
						<-s.work
					}
					q.pack()
				}
			})
		}
	}
}

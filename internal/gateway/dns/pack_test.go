package dns

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"
)

// The gateway writes a reply's flags, denials and OPT record itself. They must be what the library makes of the same parts.
func FuzzRepliesAreEncodedAsByTheLibrary(f *testing.F) {
	for _, filler := range []uint16{0, 100, 16_330, 16_350, 16_400} { // A pointer reaches 16,383 bytes.
		f.Add(uint16(0x0110), "No.Such.ark.", filler, true, true)
		f.Add(uint16(0x06ef), `\000.ark.`, filler, false, false)
	}
	s := must(newServer(Config{Client: new(fake), Key: newKey(f), MaxTTL: DefaultMaxTTL}))
	f.Fuzz(func(t *testing.T, flags uint16, name string, filler uint16, signed, cookie bool) {
		m := request(name, dns.TypeA).SetEdns0(maxUDP, signed)
		if cookie {
			withCookie(m, []byte("8 bytes."))
		}
		packet, err := m.Pack()
		if err != nil {
			return
		}
		packet[2], packet[3] = byte(flags>>8), byte(flags)
		q := &query{from: origin{transport: overTCP}}
		if !isQuery(packet) || m.Unpack(packet) != nil || !q.open(packet, false) {
			return
		}
		synctest.Test(t, func(t *testing.T) { // No signature is renewed while time stands still.
			want := new(dns.Msg).SetRcode(m, dns.RcodeNameError)
			want.Answer, want.Extra = []dns.RR{&dns.NULL{Hdr: header(q.name, dns.TypeNULL, 1), Data: string(make([]byte, 1+filler%20_000))}}, m.Extra
			q.reply.Rcode, q.reply.Answer = want.Rcode, want.Answer
			for _, rr := range []dns.RR{s.apex.records[0], matching(q.name, []uint16{dns.TypeA, dns.TypeCAA}, s.ttl), covering(q.name, s.ttl)} {
				q.deny(newDenial(rr))
				want.Ns = append(want.Ns, s.signed(q, rr)...)
			}
			var got dns.Msg
			if err := got.Unpack(s.pack(q, nil)); err != nil || !bytes.Equal(must(got.Pack()), must(want.Pack())) || verify(s.Key, got.Ns) != nil {
				t.Errorf("%v:\n%.3000s\nwant\n%.3000s", err, fmt.Sprint(&got), fmt.Sprint(want))
			}
		})
	})
}

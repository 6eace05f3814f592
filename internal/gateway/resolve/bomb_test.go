package resolve

import (
	"net"
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

// replyFrom returns the resolver's reading of packets, which a server sends over UDP in answer to a query with the id 1.
func replyFrom(t *testing.T, packets ...[]byte) (*dns.Msg, error) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go func() {
		_, asker, _ := server.ReadFrom(make([]byte, maxUDP))
		for _, packet := range packets {
			server.WriteTo(packet, asker)
		}
	}()
	query := new(dns.Msg).SetQuestion("a.ark.", dns.TypeA)
	query.Id = 1
	return new(budget).exchangeOver(t.Context(), "udp", query, netip.MustParseAddrPort(server.LocalAddr().String()))
}

func TestABombOfPointersIsNotUnpacked(t *testing.T) {
	if reply, err := replyFrom(t, dnstest.HIPBomb(200)); err == nil || reply == nil || len(reply.Extra) > 0 {
		t.Errorf("the bomb is read, or never came: the error is %v", err)
	}
}

func TestAReplyWithAnotherIDIsPassedOver(t *testing.T) {
	forged := dnstest.HIPBomb(200)
	forged[0]++
	if reply, err := replyFrom(t, forged, dnstest.PointerBomb(dns.TypeNULL, make([]byte, 900), 1)); err != nil || reply.Id != 1 {
		t.Errorf("the true reply is not read: the error is %v", err)
	}
}

func TestATruncatedReplyMayEndInTheMiddleOfARecord(t *testing.T) {
	const truncatedBit = 2
	packet := dnstest.PointerBomb(dns.TypeNULL, make([]byte, 900), 1)[:dns.MinMsgSize]
	packet[2] |= truncatedBit
	if reply, err := replyFrom(t, packet); reply == nil || !reply.Truncated {
		t.Errorf("the resolver does not learn that it must ask over TCP: the error is %v", err)
	}
}

package dns

import (
	"fmt"
	"net"
	"net/netip"
)

// ownName is the name server of "ark." unless Config.Top names others, and the gateway answers for it with its own address.
// ACME clients and nsupdate find a zone's server by its NS and SOA records, so those must lead to the gateway. No owner can
// ever have this name, since "--" in third place is reserved.
const ownName = "ns--gateway.ark"

// ownHolding returns the data of ownName, as one asker should see it.
func (s *server) ownHolding(asker netip.Addr) holding {
	addr := s.addr
	if !addr.IsValid() || addr.IsUnspecified() {
		addr = addrFacing(asker)
	}
	rrtype := "AAAA"
	if addr.Is4() {
		rrtype = "A"
	}
	return holding{name: ownName, owned: true, data: fmt.Appendf(nil, "@ %s %v", rrtype, addr.WithZone(""))}
}

// addrFacing returns the address from which this machine would send to peer, or else loopback. It sends nothing.
func addrFacing(peer netip.Addr) netip.Addr {
	if peer.IsValid() {
		if conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(peer, 53))); err == nil {
			defer conn.Close()
			return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
		}
	}
	return netip.AddrFrom4([4]byte{127, 0, 0, 1})
}

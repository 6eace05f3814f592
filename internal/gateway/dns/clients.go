package dns

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
)

// A gateway's clients have no limits. The machine's own programs are clients, but a proxy or a container's
// port forwarder on the machine makes all of its callers look like those. So loopback counts only where nothing suggests such a relay.
// A relay of UDP or TCP leaves no sign at all, so only the clients that are listed may use the gateway as a resolver.

// isClient reports whether the gateway is run for a query's source.
func (s *server) isClient(from origin) bool {
	return s.isListed(from.addr) || from.addr.IsLoopback() && !s.Proxied && !s.public[from.transport]
}

func (s *server) isListed(addr netip.Addr) bool {
	return slices.ContainsFunc(s.Clients, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// notePublic records whether other machines can reach a transport's listener. It is called before any query is taken.
func (s *server) notePublic(listener net.Listener, transports ...transport) {
	for _, over := range transports {
		s.public[over] = !addrOf(listener.Addr().String()).IsLoopback()
	}
}

// proxiedCallers stands for all who come through a proxy on this machine. It is no client's address.
var proxiedCallers = netip.IPv6Unspecified()

// originOf returns the source of a query over HTTPS. The headers that a proxy adds can be forged, so they only ever take trust away.
func (s *server) originOf(r *http.Request) origin {
	addr := addrOf(r.RemoteAddr)
	isSet := func(header string) bool { return r.Header.Get(header) != "" }
	if addr.IsLoopback() && !s.isListed(addr) && slices.ContainsFunc([]string{"Forwarded", "Via", "X-Forwarded-For", "X-Real-Ip"}, isSet) {
		addr = proxiedCallers
	}
	return origin{overHTTPS, addr}
}

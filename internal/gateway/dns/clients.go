package dns

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
)

// A gateway's clients are the machines that it is run for, and they have no limits. Programs on the same machine count
// as clients. But a local proxy, or a container's port forwarder, makes strangers seem to come from loopback. So
// loopback counts only where nothing suggests such a proxy. One that forwards UDP or TCP leaves no sign at all, so only
// the clients that are listed may use the gateway as a resolver.

// isClient reports whether a query comes from one of the gateway's clients, which have no limits.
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

// originOf returns the source of a query over HTTPS. Anybody can forge the headers that a proxy adds, so they can make
// a query less trusted but never more.
func (s *server) originOf(r *http.Request) origin {
	addr := addrOf(r.RemoteAddr)
	isSet := func(header string) bool { return r.Header.Get(header) != "" }
	if addr.IsLoopback() && !s.isListed(addr) && slices.ContainsFunc([]string{"Forwarded", "Via", "X-Forwarded-For", "X-Real-Ip"}, isSet) {
		addr = proxiedCallers
	}
	return origin{overHTTPS, addr}
}

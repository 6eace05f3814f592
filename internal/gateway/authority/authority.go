// Package authority is what the DNS servers that take signed requests have in common: the server of dynamic updates, and the zone's
// primary. It listens, checks a request's form, TSIG signature and EDNS version, and gives the reply the codes that the RFCs ask for.
package authority

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	gateway "github.com/ark-registry/ark/internal/gateway/dns"
	"github.com/ark-registry/ark/internal/gateway/edns"
	"github.com/ark-registry/ark/internal/gateway/pointers"
	"github.com/ark-registry/ark/internal/net/admit"
)

// maxDatagram is the largest request over UDP. Tools use TCP long before that.
const maxDatagram = 4096

// A Request is a message that has come to a server.
type Request struct {
	*dns.Msg
	// Key is the one that has signed the request, or nil if there is no good signature.
	Key *Key
	// Err is what the reply must say, if the request is not fit to be carried out. Otherwise the request has one question.
	Err error

	w dns.ResponseWriter
}

// From returns the address of the sender.
func (r *Request) From() netip.AddrPort {
	from, _ := netip.ParseAddrPort(r.w.RemoteAddr().String())
	return netip.AddrPortFrom(from.Addr().Unmap().WithZone(""), from.Port())
}

// OverUDP reports whether the request came in a datagram.
func (r *Request) OverUDP() bool { return r.w.RemoteAddr().Network() == "udp" }

// HangUp closes the request's connection.
func (r *Request) HangUp() { r.w.Close() }

// Serve hands the requests that come over UDP and TCP to handle, until ctx ends. It calls listening with the address, once both are open.
func Serve(ctx context.Context, addr string, keys Keys, limits admit.Limits, handle func(context.Context, *Request), listening func(addr string)) error {
	udp, tcp, err := gateway.Listen(addr)
	if err != nil {
		return err
	}
	defer tcp.Close()
	defer udp.Close()
	listening(tcp.Addr().String())
	servers, ctx := errgroup.WithContext(ctx)
	gated := impatientListener{admit.NewGate(limits).Listen(ctx, tcp)}
	for _, server := range []*dns.Server{{PacketConn: udp, UDPSize: maxDatagram}, {Listener: gated, MaxTCPQueries: -1}} {
		server.DecorateReader = func(r dns.Reader) dns.Reader { return pointers.StrictGuard(masking{r}) }
		server.MsgAcceptFunc, server.TsigProvider = acceptRequests, unmasking{keys}
		server.Handler = dns.HandlerFunc(func(w dns.ResponseWriter, m *dns.Msg) { handle(ctx, keys.Check(w, m)) })
		server.NotifyStartedFunc = func() { context.AfterFunc(ctx, func() { server.Shutdown() }) }
		servers.Go(server.ActivateAndServe)
	}
	return servers.Wait()
}

// acceptRequests replaces the library's filter, which turns updates away.
func acceptRequests(h dns.Header) dns.MsgAcceptAction {
	if isReply := h.Bits&(1<<15) != 0; isReply {
		return dns.MsgIgnore
	}
	return dns.MsgAccept
}

// masking hides each request's OPT record and fragile records from the DNS library, which would misread them.
type masking struct{ inner dns.Reader }

func (m masking) ReadTCP(conn net.Conn, timeout time.Duration) ([]byte, error) {
	packet, err := m.inner.ReadTCP(conn, timeout)
	maskFragile(packet)
	edns.Mask(packet)
	return packet, err
}

func (m masking) ReadUDP(conn *net.UDPConn, timeout time.Duration) ([]byte, *dns.SessionUDP, error) {
	packet, session, err := m.inner.ReadUDP(conn, timeout)
	maskFragile(packet)
	edns.Mask(packet)
	return packet, session, err
}

// unmasking undoes that masking before it verifies a TSIG signature, which covers the request as it was sent.
type unmasking struct{ Keys }

func (u unmasking) Verify(message []byte, t *dns.TSIG) error {
	message = bytes.Clone(message)
	edns.Mask(message)
	maskFragile(message)
	return u.Keys.Verify(message, t)
}

// Check judges a message that a dns.Server has verified with these keys.
func (ks Keys) Check(w dns.ResponseWriter, m *dns.Msg) *Request {
	r, badOPT := &Request{Msg: m, w: w}, edns.Unmask(m)
	r.Key, r.Err = ks.authenticate(m, w.TsigStatus())
	switch opt := m.IsEdns0(); {
	case r.Err != nil:
	case opt != nil && opt.Version() != 0:
		r.Err = Refuse(dns.RcodeBadVers, "the request has EDNS version %d, and only 0 is known", opt.Version())
	case badOPT != nil:
		r.Err = Refuse(dns.RcodeFormatError, "%w", badOPT)
	default:
		r.Err = unmaskFragile(m)
	}
	return r
}

// authenticate returns the key that has signed a request, if any has. It returns the key even with ErrBadTime. verified
// is the library's verdict on the signature.
func (ks Keys) authenticate(m *dns.Msg, verified error) (*Key, error) {
	// Refuse a second TSIG record. The library verifies the first, and IsTsig returns the last, so the holder of one
	// key could pass for the holder of another.
	t := m.IsTsig()
	isStray := func(rr dns.RR) bool { other, ok := rr.(*dns.TSIG); return ok && other != t }
	switch now := uint64(time.Now().Unix()); {
	case len(m.Question) == 0 && len(m.Answer) == 1: // The guard has passed on only the type of the record that is at fault.
		return nil, Refuse(dns.RcodeFormatError, "a record of the type %v cannot be read", dns.Type(m.Answer[0].Header().Rrtype))
	case len(m.Question) == 0: // The guard has passed on only the header.
		return nil, Refuse(dns.RcodeFormatError, "the message is malformed, or has a record that cannot be read")
	case len(m.Question) > 1 || slices.ContainsFunc(slices.Concat(m.Answer, m.Ns, m.Extra), isStray):
		return nil, Refuse(dns.RcodeFormatError, "the message is malformed")
	case t == nil:
		return nil, nil
	case errors.As(verified, new(Refusal)):
		return nil, verified
	case verified != nil && verified != dns.ErrTime:
		return nil, errBadSig
	case verified != nil || max(now, t.TimeSigned)-min(now, t.TimeSigned) > MaxSkew:
		return ks.Named(t.Hdr.Name), ErrBadTime
	}
	return ks.Named(t.Hdr.Name), nil
}

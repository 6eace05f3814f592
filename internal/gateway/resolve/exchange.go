package resolve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/edns"
)

const (
	port   = 53
	maxUDP = edns.MaxUDP
	// hedgeAfter is how long a server has to reply before the next is asked as well.
	hedgeAfter = 400 * time.Millisecond
	// maxDatagram is the largest reply that is read over UDP. Some servers send more than they were offered.
	maxDatagram = 4096
)

var errNoServer = errors.New("there is no address to ask")

// A turn is one thing to try on the way to a reply: a server to ask, or else the host of a server to look up.
type turn struct {
	addr   netip.AddrPort
	noEDNS bool
	lookup Question
}

// turnsAt returns two turns for each server, in case a packet is lost. Some firewalls drop whatever has EDNS, so the
// second is without it, unless the query needs EDNS to ask for signatures.
func turnsAt(addrs []netip.AddrPort, m *dns.Msg) (turns []turn) {
	for _, noEDNS := range []bool{false, !m.IsEdns0().Do()} {
		for _, addr := range addrs {
			turns = append(turns, turn{addr: addr, noEDNS: noEDNS})
		}
	}
	return turns
}

// An outcome is the end of a turn.
type outcome struct {
	turn
	reply *dns.Msg
	err   error
}

// exchange returns the first useful reply from any of addrs, or from a server that has to be looked up. It takes the next turn whenever one
// fails or is slow, and listens for the slow ones for as long as the query lasts.
func (t *task) exchange(m *dns.Msg, addrs []netip.AddrPort, lookups []Question, useful func(*dns.Msg) bool) (*dns.Msg, error) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	turns, outcomes, err := turnsAt(addrs, m), make(chan outcome), errNoServer
	for _, q := range lookups {
		turns = append(turns, turn{lookup: q})
	}
	for waiting := 0; len(turns) > 0 || waiting > 0; {
		var hedge <-chan time.Time
		if len(turns) > 0 {
			next := turns[0]
			if stop := t.step(); stop != nil {
				turns, err = nil, stop
				continue
			}
			turns, waiting, hedge = turns[1:], waiting+1, time.After(hedgeAfter)
			go func() {
				select {
				case outcomes <- t.take(ctx, next, m):
				case <-ctx.Done():
				}
			}()
		}
		select {
		case <-hedge:
		case <-ctx.Done():
			return nil, fmt.Errorf("no reply has come: %w", ctx.Err())
		case o := <-outcomes:
			waiting--
			switch isLookup := !o.addr.IsValid(); {
			case isLookup && o.err == nil:
				turns = append(turnsAt(servers(o.reply.Answer), m), turns...)
			case isLookup:
				err = o.err
			case o.err == nil && useful(o.reply):
				return o.reply, nil
			default:
				turns = slices.DeleteFunc(turns, func(later turn) bool { return later.addr == o.addr })
				err = cmp.Or(o.err, fmt.Errorf("%v does not serve the name", o.addr))
				if errors.Is(err, errNoEDNS) { // RFC 6891, section 7
					turns = slices.Insert(turns, 0, turn{addr: o.addr, noEDNS: true})
				}
			}
		}
	}
	return nil, err
}

func (t *task) take(ctx context.Context, next turn, m *dns.Msg) outcome {
	o := outcome{turn: next}
	if !next.addr.IsValid() {
		o.reply, o.err = t.resolve(next.lookup, nil)
		return o
	}
	if m = m.Copy(); next.noEDNS {
		m.Extra = nil
	}
	o.reply, o.err = t.budget.exchangeWith(ctx, m, next.addr)
	return o
}

var errNoEDNS = errors.New("it may not know EDNS")

// exchangeWith asks one server, from a new port and with a new id, which a forger who is not on the path must both guess.
func (b *budget) exchangeWith(ctx context.Context, m *dns.Msg, addr netip.AddrPort) (*dns.Msg, error) {
	m.Id = dns.Id()
	reply, err := b.exchangeOver(ctx, "udp", m, addr)
	if reply != nil && (reply.Truncated || errors.Is(err, errCutShort)) {
		reply, err = b.exchangeOver(ctx, "tcp", m, addr)
	}
	if err != nil {
		return nil, err
	}
	switch asked, code := m.Question[0], reply.Rcode; {
	case m.IsEdns0() != nil && dislikesEDNS(reply):
		return nil, fmt.Errorf("%v replied %s: %w", addr, dns.RcodeToString[code], errNoEDNS)
	case code != dns.RcodeSuccess && code != dns.RcodeNameError && code != dns.RcodeYXDomain:
		return nil, fmt.Errorf("%v replied %s", addr, dns.RcodeToString[code])
	case !reply.Response || len(reply.Question) != 1 || reply.Question[0].Qtype != asked.Qtype || !strings.EqualFold(reply.Question[0].Name, asked.Name):
		return nil, fmt.Errorf("%v answered another question", addr)
	}
	return reply, nil
}

// dislikesEDNS reports whether a reply is one of those that servers without EDNS give to an OPT record. Some of them send that record back.
func dislikesEDNS(reply *dns.Msg) bool {
	switch reply.Rcode {
	case dns.RcodeFormatError, dns.RcodeNotImplemented, dns.RcodeBadVers:
		return true
	case dns.RcodeServerFailure, dns.RcodeRefused:
		return reply.IsEdns0() == nil
	}
	return false
}

// exchangeOver may return a reply's header beside an error, since a truncated reply can end in the middle of a record.
func (b *budget) exchangeOver(ctx context.Context, network string, m *dns.Msg, addr netip.AddrPort) (*dns.Msg, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, addr.String())
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	conn := dns.Conn{Conn: socket, UDPSize: maxDatagram}
	if err := conn.WriteMsg(m); err != nil {
		return nil, err
	}
	if network == "tcp" {
		packet, err := b.readFramed(socket)
		if err != nil || len(packet) < headerSize || uint16At(packet, 0) != m.Id {
			return nil, cmp.Or(err, dns.ErrId)
		}
		return b.unpack(packet, len(packet))
	}
	for { // A datagram with another id may be a forger's guess, and the true reply is still to come.
		switch packet, err := conn.ReadMsgHeader(nil); {
		case err != nil && err != dns.ErrShortRead:
			return nil, err
		case err == nil && uint16At(packet, 0) == m.Id:
			return b.unpack(packet, 0)
		}
	}
}

// An Upstream is the resolvers that answer for names outside .ark.
type Upstream struct {
	fixed []netip.AddrPort
	files []string
	self  netip.AddrPort
}

// ParseUpstream takes IP addresses, with or without a port, and absolute paths of files in the format of resolv.conf. The
// files are read for each query, so that a laptop can move between networks. self is the gateway's own address, which is
// never asked.
func ParseUpstream(sources []string, self netip.AddrPort) (Upstream, error) {
	u := Upstream{self: self}
	for _, source := range sources {
		addr, err := ParseAddr(source)
		switch {
		case err == nil:
			u.fixed = append(u.fixed, addr)
		case filepath.IsAbs(source):
			u.files = append(u.files, source)
		default:
			return u, fmt.Errorf("the upstream %q is neither an IP address nor the absolute path of a resolv.conf", source)
		}
	}
	return u, nil
}

// ParseAddr reads the address of a DNS server: an IP address, and a port if it is not 53.
func ParseAddr(text string) (netip.AddrPort, error) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return netip.AddrPortFrom(addr, port), nil
	}
	return netip.ParseAddrPort(text)
}

func (u Upstream) addresses() ([]netip.AddrPort, error) {
	addrs, problem := slices.Clone(u.fixed), errors.New("no upstream resolver is known but the gateway itself")
	for _, path := range u.files {
		file, err := dns.ClientConfigFromFile(path)
		if err != nil {
			problem = err
			continue
		}
		for _, server := range file.Servers {
			if addr, err := ParseAddr(server); err == nil {
				addrs = append(addrs, addr)
			}
		}
	}
	addrs = slices.DeleteFunc(addrs, func(addr netip.AddrPort) bool {
		return addr == u.self || u.self.Addr().IsUnspecified() && addr.Addr().IsLoopback() && addr.Port() == u.self.Port()
	})
	if len(addrs) == 0 {
		return nil, problem
	}
	return addrs, nil
}

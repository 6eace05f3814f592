package resolve

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"
)

const (
	port   = 53
	maxUDP = 1232
	// hedgeAfter is how long a server has to reply before the next is asked as well.
	hedgeAfter = 400 * time.Millisecond
	// exchangeTimeout is how long a server has to reply at all.
	exchangeTimeout = 2 * time.Second
)

var errNoServer = errors.New("there is no address to ask")

// exchange returns the first useful reply from any of addrs. It asks them in turn, and those that are slow once more, in
// case a packet was lost.
func (t *task) exchange(m *dns.Msg, addrs []netip.AddrPort, useful func(*dns.Msg) bool) (*dns.Msg, error) {
	type outcome struct {
		addr  netip.AddrPort
		reply *dns.Msg
		err   error
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	turns, outcomes := slices.Concat(addrs, addrs), make(chan outcome, 2*len(addrs))
	err := errNoServer
	for waiting := 0; len(turns) > 0 || waiting > 0; {
		if len(turns) > 0 {
			if err := t.step(); err != nil {
				return nil, err
			}
			addr := turns[0]
			turns, waiting = turns[1:], waiting+1
			go func() {
				reply, err := t.budget.exchangeWith(ctx, m.Copy(), addr)
				outcomes <- outcome{addr, reply, err}
			}()
		}
		select {
		case <-time.After(hedgeAfter):
		case o := <-outcomes:
			if o.err == nil && useful(o.reply) {
				return o.reply, nil
			}
			waiting--
			turns = slices.DeleteFunc(turns, func(addr netip.AddrPort) bool { return addr == o.addr })
			err = o.err
			if err == nil {
				err = fmt.Errorf("%v does not serve the name", o.addr)
			}
		}
	}
	return nil, err
}

// exchangeWith asks one server, from a new port and with a new id, which a forger who is not on the path must both guess.
func (b *budget) exchangeWith(ctx context.Context, m *dns.Msg, addr netip.AddrPort) (*dns.Msg, error) {
	m.Id = dns.Id()
	reply, err := b.exchangeOver(ctx, "udp", m, addr)
	if reply != nil && reply.Truncated {
		reply, err = b.exchangeOver(ctx, "tcp", m, addr)
	}
	switch asked := m.Question[0]; {
	case err != nil:
		return nil, err
	case reply.Rcode != dns.RcodeSuccess && reply.Rcode != dns.RcodeNameError:
		return nil, fmt.Errorf("%v replied %s", addr, dns.RcodeToString[reply.Rcode])
	case !reply.Response || len(reply.Question) != 1 || reply.Question[0].Qtype != asked.Qtype || !strings.EqualFold(reply.Question[0].Name, asked.Name):
		return nil, fmt.Errorf("%v answered another question", addr)
	}
	return reply, nil
}

// exchangeOver may return a reply's header beside an error, since a truncated reply can end in the middle of a record.
func (b *budget) exchangeOver(ctx context.Context, network string, m *dns.Msg, addr netip.AddrPort) (*dns.Msg, error) {
	client := dns.Client{Net: network, Timeout: exchangeTimeout}
	conn, err := client.DialContext(ctx, addr.String())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.UDPSize = maxUDP
	conn.SetDeadline(time.Now().Add(exchangeTimeout))
	if err := conn.WriteMsg(m); err != nil {
		return nil, err
	}
	for {
		packet, err := conn.ReadMsgHeader(nil)
		if err != nil {
			return nil, err
		}
		switch {
		case uint16At(packet, 0) == m.Id:
			return b.unpack(packet)
		case network == "tcp": // Over UDP it may be a forger's guess, and the true reply is still to come.
			return nil, dns.ErrId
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

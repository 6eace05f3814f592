package primary

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

const (
	// notifyRetry is how long a secondary has to acknowledge a NOTIFY before it is sent again.
	notifyRetry = 2 * time.Second
	// reminders is how many times an acknowledged NOTIFY is sent again, at doubling intervals. BIND forgets one that comes during a
	// transfer if another of its primaries is down. A secondary that is up to date sees that from the serial, and does nothing.
	reminders = 5
	// maxLearned bounds the secondaries in Config.Networks that are notified. Others find a change when they next refresh.
	maxLearned = 256
)

// A secondary is a server that is told of each change.
type secondary struct {
	addr    netip.AddrPort
	learned bool          // it is known only from its request for a transfer
	changed chan struct{} // has room for one
}

// secondaries is safe for concurrent use.
type secondaries struct {
	mu   sync.Mutex
	all  []*secondary
	keys map[netip.Addr]*authority.Key // the key that each of them has last signed with
}

// startNotifying adds a secondary, until ctx ends. The caller holds the lock.
func (p *Primary) startNotifying(ctx context.Context, addr netip.AddrPort, learned bool) {
	s := &secondary{addr, learned, make(chan struct{}, 1)}
	p.secondaries.all = append(p.secondaries.all, s)
	p.notifying.Go(func() {
		p.keepNotified(ctx, s)
		p.secondaries.mu.Lock()
		defer p.secondaries.mu.Unlock()
		p.secondaries.all = slices.DeleteFunc(p.secondaries.all, func(other *secondary) bool { return other == s })
		if learned {
			delete(p.secondaries.keys, addr.Addr())
		}
	})
}

// heardFrom notes which key a secondary has signed with. It also starts to notify a secondary in Config.Networks that
// has asked over TCP, since a range of addresses cannot be notified in advance.
func (p *Primary) heardFrom(ctx context.Context, r *authority.Request) {
	p.secondaries.mu.Lock()
	defer p.secondaries.mu.Unlock()
	from := r.From().Addr()
	if !slices.ContainsFunc(p.secondaries.all, func(s *secondary) bool { return s.addr.Addr() == from }) {
		if r.OverUDP() || len(p.secondaries.all) >= len(p.cfg.Secondaries)+maxLearned {
			return
		}
		p.startNotifying(ctx, netip.AddrPortFrom(from, 53), true)
	}
	p.secondaries.keys[from] = r.Key
}

func (p *Primary) notifyAll() {
	p.secondaries.mu.Lock()
	defer p.secondaries.mu.Unlock()
	for _, s := range p.secondaries.all {
		select {
		case s.changed <- struct{}{}:
		default:
		}
	}
}

// keysFor returns the keys with which to notify a secondary, the likeliest first. It returns one nil key if the primary has none.
func (p *Primary) keysFor(s *secondary) authority.Keys {
	p.secondaries.mu.Lock()
	defer p.secondaries.mu.Unlock()
	keys := slices.Clone(p.cfg.Keys)
	if len(keys) == 0 {
		return authority.Keys{nil}
	}
	last := max(0, slices.Index(keys, p.secondaries.keys[s.addr.Addr()]))
	keys[0], keys[last] = keys[last], keys[0]
	return keys
}

// keepNotified tells a secondary of each change, and repeats that until it acknowledges (RFC 1996). A secondary that is
// known only from a transfer may have been any program, so it is forgotten once it has ignored maxSilences notices in a
// row.
func (p *Primary) keepNotified(ctx context.Context, s *secondary) {
	const maxSilences = 5
	var retry <-chan time.Time
	for silences, reminded := 0, 0; !s.learned || silences < maxSilences; {
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
			reminded = 0
		case <-retry:
		}
		retry = nil
		editions := p.published()
		if len(editions) == 0 { // The editions have been withdrawn. The next one will bring a notice of its own.
			continue
		}
		switch rcode, err := p.notify(ctx, s, editions[len(editions)-1]); {
		case err != nil:
			if silences == 0 {
				p.cfg.Log.Warn("a secondary does not acknowledge NOTIFY", "secondary", s.addr, "err", err)
			}
			retry, silences = time.After(notifyRetry), silences+1
		case rcode != dns.RcodeSuccess:
			p.cfg.Log.Warn("a secondary refuses NOTIFY", "secondary", s.addr, "code", dns.RcodeToString[rcode])
			silences = 0
		default:
			if silences = 0; reminded < reminders {
				retry, reminded = time.After(notifyRetry<<reminded), reminded+1
			}
		}
	}
}

// notify sends a notice under one key after another, until the secondary takes it.
func (p *Primary) notify(ctx context.Context, s *secondary, e edition) (rcode int, err error) {
	client := dns.Client{TsigProvider: p.cfg.Keys, Timeout: notifyRetry}
	if own, err := netip.ParseAddrPort(p.cfg.Addr); err == nil && !own.Addr().IsUnspecified() {
		// Send from the address that we listen on, since a secondary heeds a NOTIFY only from the address that it
		// transfers from.
		client.Dialer = &net.Dialer{LocalAddr: &net.UDPAddr{IP: own.Addr().AsSlice()}}
	}
	for _, key := range p.keysFor(s) {
		// Include the SOA record. NSD acknowledges a NOTIFY that comes during a transfer and then forgets it, unless it
		// names a newer serial.
		m := new(dns.Msg).SetNotify(zone.Apex)
		m.Answer, m.Compress = []dns.RR{p.soa(e)}, true
		key.Sign(m)
		var reply *dns.Msg
		if reply, _, err = client.ExchangeContext(ctx, m, s.addr.String()); err == nil {
			if rcode = reply.Rcode; rcode == dns.RcodeSuccess {
				break
			}
		}
	}
	return rcode, err
}

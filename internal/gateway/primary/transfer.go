package primary

import (
	"context"
	"iter"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/gateway/pointers"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/record"
)

const (
	// messageSize is where a transfer starts a new message. Names can be compressed only in the first 16 KiB of one.
	messageSize = 12 << 10
	// notifyRetry is how long a secondary has to acknowledge a NOTIFY before it is sent again.
	notifyRetry = 2 * time.Second
)

// serve answers until ctx ends. It calls listening once a secondary can connect.
func (p *Primary) serve(ctx context.Context, listening func()) error {
	tcp, err := net.Listen("tcp", p.cfg.Addr)
	if err != nil {
		return err
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", tcp.Addr().String())
	if err != nil {
		return err
	}
	defer udp.Close()
	p.cfg.Log.Info("serving zone transfers", "addr", tcp.Addr().String())
	listening()
	servers, ctx := errgroup.WithContext(ctx)
	gated := admit.NewGate(admit.Limits{Connections: 256, ConnectionsPerSource: 16, Requests: 10_000}).Listen(ctx, tcp)
	for _, server := range []*dns.Server{{PacketConn: udp}, {Listener: gated}} {
		server.DecorateReader, server.Handler, server.TsigSecret = pointers.Guard, dns.HandlerFunc(p.answer), p.cfg.Key.secrets()
		server.NotifyStartedFunc = func() { context.AfterFunc(ctx, func() { server.Shutdown() }) }
		servers.Go(server.ActivateAndServe)
	}
	return servers.Wait()
}

func (p *Primary) answer(w dns.ResponseWriter, request *dns.Msg) {
	remote, _ := netip.ParseAddrPort(w.RemoteAddr().String())
	isSecondary := slices.ContainsFunc(p.cfg.Secondaries, func(s netip.AddrPort) bool { return s.Addr() == remote.Addr().Unmap() })
	out, editions := &stream{w: w, request: request}, p.published()
	if request.IsTsig() != nil && w.TsigStatus() == nil {
		out.key = p.cfg.Key
	}
	switch {
	case !isSecondary || out.key != p.cfg.Key || len(request.Question) != 1 || request.Opcode != dns.OpcodeQuery:
		out.flush(dns.RcodeRefused)
	case !strings.EqualFold(request.Question[0].Name, zone.Apex) || request.Question[0].Qclass != dns.ClassINET:
		out.flush(dns.RcodeRefused)
	case len(editions) == 0:
		out.flush(dns.RcodeServerFailure)
	default:
		out.flush(p.fill(out, editions))
		if out.err != nil {
			p.cfg.Log.Warn("a transfer failed", "secondary", remote, "err", out.err)
			w.Close()
		}
	}
}

// fill adds the answer to a secondary's request to out, and returns its code. The forms are in RFC 5936 and RFC 1995.
func (p *Primary) fill(out *stream, editions []edition) (rcode int) {
	qtype, overUDP := out.request.Question[0].Qtype, out.w.LocalAddr().Network() == "udp"
	now, held := editions[len(editions)-1], -1
	if len(out.request.Ns) == 1 && qtype == dns.TypeIXFR {
		if soa, ok := out.request.Ns[0].(*dns.SOA); ok {
			held = slices.IndexFunc(editions, func(e edition) bool { return uint32(e.serial) == soa.Serial })
		}
	}
	switch {
	case qtype == dns.TypeSOA, qtype == dns.TypeIXFR && (overUDP || held == len(editions)-1):
		out.add(p.soa(now))
	case held >= 0:
		p.incremental.Add(1)
		out.add(p.soa(now), p.soa(editions[held]), editions[held].tagRecord())
		p.addNames(out, (*audit.Follower).Replaced, editions[held], now)
		out.add(p.soa(now), now.tagRecord())
		p.addNames(out, (*audit.Follower).Newest, editions[held], now)
		out.add(p.soa(now))
	case (qtype == dns.TypeAXFR || qtype == dns.TypeIXFR) && !overUDP:
		p.full.Add(1)
		out.add(p.cfg.Top.Records(uint32(now.serial), zone.DefaultTTL)...)
		out.add(now.tagRecord())
		p.addNames(out, (*audit.Follower).Newest, edition{}, now)
		out.add(p.soa(now))
	default:
		return dns.RcodeRefused
	}
	return dns.RcodeSuccess
}

func (p *Primary) soa(e edition) dns.RR {
	return p.cfg.Top.Records(uint32(e.serial), zone.DefaultTTL)[0]
}

// tagRecord returns the record at the apex that only this edition has. A secondary names its zone by the serial alone, which may
// be that of an earlier run's zone. Every increment therefore begins by deleting the tag of the edition that it starts from. A
// secondary that does not have that record rejects the increment, and asks for the whole zone.
func (e edition) tagRecord() dns.RR {
	header := dns.RR_Header{Name: zone.Apex, Rrtype: dns.TypeTXT, Class: dns.ClassINET, Ttl: zone.DefaultTTL}
	return &dns.TXT{Hdr: header, Txt: []string{"edition " + e.tag}}
}

// addNames adds the DNS records of those registry records that choose finds between two editions.
func (p *Primary) addNames(out *stream, choose func(*audit.Follower, uint64, uint64) iter.Seq2[*record.Record, error], from, to edition) {
	for shard, follower := range p.followers {
		for r, err := range choose(follower, from.pages(shard), to.pages(shard)) {
			if err != nil {
				out.err = err
			}
			if out.err != nil {
				return
			}
			records, _ := zone.Exported(r.Name, r.Data)
			out.add(records...)
		}
	}
}

// A stream is a reply of one or more messages. After its first error it sends nothing, so that a transfer with a gap in it
// never gets its closing SOA record.
type stream struct {
	w       dns.ResponseWriter
	request *dns.Msg
	key     *Key // nil if the reply is not signed
	records []dns.RR
	size    int
	err     error
}

func (s *stream) add(records ...dns.RR) {
	for _, rr := range records {
		if s.size >= messageSize {
			s.flush(dns.RcodeSuccess)
		}
		s.records, s.size = append(s.records, rr), s.size+dns.Len(rr)
	}
}

func (s *stream) flush(rcode int) {
	m := new(dns.Msg).SetRcode(s.request, rcode)
	m.Authoritative, m.Compress, m.Answer = rcode == dns.RcodeSuccess, true, s.records
	s.records, s.size = nil, 0
	if s.err == nil {
		s.key.sign(m)
		s.err = s.w.WriteMsg(m)
		s.w.TsigTimersOnly(true)
	}
}

// keepNotified tells a secondary of each change, again and again until it acknowledges (RFC 1996).
func (p *Primary) keepNotified(ctx context.Context, secondary netip.AddrPort, changed <-chan struct{}) error {
	client := dns.Client{TsigSecret: p.cfg.Key.secrets(), Timeout: notifyRetry}
	if own, err := netip.ParseAddrPort(p.cfg.Addr); err == nil && !own.Addr().IsUnspecified() {
		// A secondary heeds only the address that it transfers from.
		client.Dialer = &net.Dialer{LocalAddr: &net.UDPAddr{IP: own.Addr().AsSlice()}}
	}
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-retry:
		}
		// NSD acknowledges a NOTIFY that comes during a transfer, and then forgets it, unless it names a newer serial.
		m, editions := new(dns.Msg).SetNotify(zone.Apex), p.published()
		if len(editions) == 0 { // They have been withdrawn, and the next brings a notice of its own.
			retry = nil
			continue
		}
		m.Answer = []dns.RR{p.soa(editions[len(editions)-1])}
		p.cfg.Key.sign(m)
		reply, _, err := client.ExchangeContext(ctx, m, secondary.String())
		wasSilent := retry != nil
		retry = nil
		switch {
		case err != nil:
			retry = time.After(notifyRetry)
			if !wasSilent {
				p.cfg.Log.Warn("a secondary does not acknowledge NOTIFY", "secondary", secondary, "err", err)
			}
		case reply.Rcode != dns.RcodeSuccess:
			p.cfg.Log.Warn("a secondary refuses NOTIFY", "secondary", secondary, "code", dns.RcodeToString[reply.Rcode])
		}
	}
}

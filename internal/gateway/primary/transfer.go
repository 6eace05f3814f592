package primary

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/internal/gateway/export"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/net/admit"
)

// messageSize is where a transfer starts a new message. Names can be compressed only in the first 16 KiB of one.
const messageSize = 12 << 10

// serve answers until ctx ends. It calls listening once a secondary can connect.
func (p *Primary) serve(ctx context.Context, listening func()) error {
	limits := admit.Limits{Connections: 256, ConnectionsPerSource: 16, Requests: 10_000}
	return authority.Serve(ctx, p.cfg.Addr, p.cfg.Keys, limits, p.answer, func(addr string) {
		p.cfg.Log.Info("serving zone transfers", "addr", addr)
		listening()
	})
}

func (p *Primary) answer(ctx context.Context, r *authority.Request) {
	out, err := &stream{request: r}, p.admit(r)
	if err == nil {
		p.heardFrom(ctx, r)
		err = p.fill(ctx, out)
	}
	if err != nil && p.refusals.Allow() { // A reply has only a code, so the log is where a person finds the reason.
		p.cfg.Log.Warn("a request is refused", "from", r.From(), "code", authority.RefusalOf(err).Code(), "err", err)
	}
	if out.flush(err); out.err != nil {
		p.cfg.Log.Warn("a transfer failed", "secondary", r.From(), "err", out.err)
		r.HangUp()
	}
}

// admit returns nil if a request is a secondary's question about the zone.
func (p *Primary) admit(r *authority.Request) error {
	from := r.From().Addr()
	isSecondary := slices.ContainsFunc(p.cfg.Secondaries, func(s netip.AddrPort) bool { return s.Addr().Unmap().WithZone("") == from }) ||
		slices.ContainsFunc(p.cfg.Networks, func(n netip.Prefix) bool { return n.Contains(from) })
	switch {
	case r.Err != nil:
		return r.Err
	case !isSecondary:
		return authority.Refuse(dns.RcodeRefused, "the address is not a secondary's")
	case r.Key == nil && len(p.cfg.Keys) > 0:
		return authority.Refuse(dns.RcodeRefused, "the request is not signed")
	case r.Opcode != dns.OpcodeQuery:
		return authority.Refuse(dns.RcodeNotImplemented, "this server takes only queries")
	}
	q := r.Question[0]
	isTransfer, isZone := q.Qtype == dns.TypeAXFR || q.Qtype == dns.TypeIXFR, strings.EqualFold(q.Name, zone.Apex) && q.Qclass == dns.ClassINET
	switch {
	case isTransfer && !isZone: // RFC 5936, section 2.2.1
		return authority.Refuse(dns.RcodeNotAuth, "%s is not a zone here", q.Name)
	case !isZone || !isTransfer && q.Qtype != dns.TypeSOA:
		return authority.Refuse(dns.RcodeRefused, "this server gives only the zone's SOA record, and transfers")
	case q.Qtype == dns.TypeAXFR && r.OverUDP():
		return authority.Refuse(dns.RcodeRefused, "a full transfer needs TCP")
	}
	return nil
}

// fill adds the answer to a secondary's request to out. The forms are in RFC 5936 and RFC 1995.
func (p *Primary) fill(ctx context.Context, out *stream) error {
	served := p.served()
	r, editions := out.request, served.editions
	if len(editions) == 0 {
		return errors.New("there is no zone that a quorum of the operators has confirmed lately")
	}
	qtype, now := r.Question[0].Qtype, editions[len(editions)-1]
	var held edition
	var isKnown, isAhead bool
	if len(r.Ns) == 1 && qtype == dns.TypeIXFR {
		if soa, ok := r.Ns[0].(*dns.SOA); ok {
			held, isKnown = heldBy(soa, editions)
			isAhead = int32(soa.Serial-now.serial) >= 0
		}
	}
	switch {
	case qtype == dns.TypeSOA || isAhead:
		out.add(p.soa(now))
	case isKnown && !now.covers(held):
		// Another primary has taken the secondary further in one shard. It must not be taken back, so it is told that it is up to date.
		out.add(p.soa(held))
	case r.OverUDP():
		out.add(p.soa(now))
	case isKnown:
		return p.addChanges(ctx, out, served.index, held, now)
	default:
		p.addZone(ctx, out, served.index, now)
	}
	return nil
}

// addChanges adds the increment between two editions to out, or the whole zone if no increment would do.
func (p *Primary) addChanges(ctx context.Context, out *stream, index *export.Index, held, now edition) error {
	hasIncrement, err := index.HasIncrement(ctx, held.snapshot(), now.snapshot())
	if err != nil {
		return err
	} else if !hasIncrement {
		p.addZone(ctx, out, index, now)
		return nil
	}
	p.incremental.Add(1)
	out.add(p.soa(now), p.soa(held), p.tag(held))
	out.addAll(ctx, export.Deleted, index, held.snapshot(), now.snapshot())
	out.add(p.soa(now), p.tag(now))
	out.addAll(ctx, export.Added, index, held.snapshot(), now.snapshot())
	out.add(p.soa(now))
	return nil
}

// addZone adds all of an edition to out.
func (p *Primary) addZone(ctx context.Context, out *stream, index *export.Index, e edition) {
	p.full.Add(1)
	out.add(p.apex(e)...)
	out.add(p.tag(e))
	out.addAll(ctx, export.Added, index, index.Start(), e.snapshot())
	out.add(p.soa(e))
}

// A stream is a reply of one or more messages. After its first error it sends nothing, so that a transfer with a gap in it
// never gets its closing SOA record.
type stream struct {
	request *authority.Request
	records []dns.RR
	size    int
	err     error
}

func (s *stream) add(records ...dns.RR) {
	for _, rr := range records {
		if s.size >= messageSize {
			s.flush(nil)
		}
		s.records, s.size = append(s.records, rr), s.size+dns.Len(rr)
	}
}

// A half is export.Deleted or export.Added.
type half func(_ context.Context, _ *export.Index, from, to export.Snapshot, use func(zone.Records) error) error

// addAll adds one half of the increment between two snapshots.
func (s *stream) addAll(ctx context.Context, find half, index *export.Index, from, to export.Snapshot) {
	if s.err == nil {
		s.err = find(ctx, index, from, to, func(records zone.Records) error {
			s.add(records...)
			return s.err
		})
	}
}

// flush sends the records that have been added, or a refusal.
func (s *stream) flush(refusal error) {
	m := &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: refusal == nil}, Answer: s.records}
	s.records, s.size = nil, 0
	if s.err == nil {
		s.err = s.request.Reply(m, refusal)
	}
}

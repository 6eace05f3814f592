package dns

import (
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

const (
	maxCNAMEs = 8
	maxName   = 255 // bytes in a message
	// maxParsed bounds the names whose parsed records are cached. Each KiB of records counts as one more name, since 4
	// KiB of data can expand to 300 KiB.
	maxParsed = 1 << 13
)

// parse returns the parsed records of the name that q has looked up, unless its source cannot afford the parsing. The
// records are cached by a hash of the data and by the lapsed servers, so they are never out of date. Other queries
// share them.
func (s *server) parse(q *query, lapsed ...string) (records zone.Records, afforded bool) {
	h := q.holding
	key := parseKey{h.name, q.basisOfAnswer(), strings.Join(lapsed, " ")}
	if records, known := s.parsed.get(key); known {
		return records, true
	}
	if !s.affordParsing(q) {
		return nil, false
	}
	records, _ = zone.Merge(h.name, h.data, q.included, lapsed...)
	size := 0
	for _, rr := range records {
		size += dns.Len(rr)
	}
	s.parsed.put(key, records, 1+size>>10)
	return records, true
}

type parseKey struct {
	name   string
	basis  record.Digest
	lapsed string
}

// An apex is the records of "ark." itself, and those that deny a name under it.
type apex struct {
	records                 zone.Records
	soa, exists, noWildcard *denial
}

func newApex(top zone.Top, key dns.DNSKEY, ttl uint32) *apex {
	key.Hdr.Ttl = ttl
	a := &apex{records: append(top.Records(1, ttl), &key, &dns.NSEC3PARAM{Hdr: header(zone.Apex, dns.TypeNSEC3PARAM, ttl), Hash: dns.SHA1})}
	a.soa, a.noWildcard = newDenial(a.records[0]), newDenial(covering("*."+zone.Apex, ttl))
	a.exists = newDenial(matching(zone.Apex, a.records.Types(zone.Apex), ttl))
	return a
}

// answer adds what q.holding says about q.name to the reply, as in RFC 1034, section 4.3.2. It returns false if it has
// moved q.name along a CNAME, or needs another name to be looked up.
func (s *server) answer(q *query) (done bool) {
	q.reply.Authoritative = true
	if q.name == zone.Apex {
		return s.answerFrom(q, s.apex.records, zone.Apex)
	}
	top := q.holding.name + "."
	if !q.holding.owned {
		s.noSuchName(q, nil, top)
		return true
	}
	records, afforded := s.parse(q)
	if !afforded {
		return true
	}
	lapsed, known := q.lapsedServers(records)
	if !known {
		return false
	} else if len(lapsed) > 0 {
		if records, afforded = s.parse(q, lapsed...); !afforded {
			return true
		}
	}
	if cut := records.Cut(q.name); cut != "" && (cut != q.name || q.qtype != dns.TypeDS) {
		q.unfinished = true
		if len(q.passed) == 0 {
			s.refer(q, records, cut)
		}
		return true
	}
	if dname := records.Redirect(q.name); dname != nil {
		return s.redirect(q, dname)
	}
	source, missing := records.Source(q.name, top)
	if source != "" {
		return s.answerFrom(q, records, source)
	}
	s.noSuchName(q, records, missing)
	return true
}

// answerFrom answers with the records of the host source. If that is a wildcard, they are signed as q.name's own, so
// the reply needs no proof that no closer name exists.
func (s *server) answerFrom(q *query, records zone.Records, source string) (done bool) {
	types, rrtype := records.Types(source), q.qtype
	if len(types) > 0 && (rrtype == dns.TypeANY || types[0] == dns.TypeCNAME) {
		rrtype = types[0] // for ANY, one RRset will do (RFC 8482)
	}
	set := records.Set(source, rrtype)
	if len(set) == 0 {
		if q.deny(s.apex.soa); q.wantsDNSSEC {
			q.deny(newDenial(matching(q.name, types, s.ttl)))
		}
		return true
	}
	if !q.affordRecords(set) {
		return true
	}
	set = s.capped(set)
	for _, rr := range set {
		rr.Header().Name = q.name
	}
	q.reply.Answer = append(q.reply.Answer, s.signed(q, set...)...)
	alias, ok := set[0].(*dns.CNAME)
	if !ok || q.qtype == dns.TypeCNAME || q.qtype == dns.TypeANY {
		return true
	}
	return q.follow(alias.Target)
}

// redirect answers with a DNAME record, and the CNAME that it implies for q.name, which needs no signature (RFC 6672).
func (s *server) redirect(q *query, dname *dns.DNAME) (done bool) {
	set := s.capped([]dns.RR{dname})
	if !slices.ContainsFunc(q.reply.Answer, func(rr dns.RR) bool { return dns.IsDuplicate(rr, dname) }) {
		q.reply.Answer = append(q.reply.Answer, s.signed(q, set...)...)
	}
	target := strings.TrimSuffix(q.name, dname.Hdr.Name) + dname.Target
	if len(wireName(target)) > maxName {
		q.reply.Rcode = dns.RcodeYXDomain
		return true
	}
	q.reply.Answer = append(q.reply.Answer, &dns.CNAME{Hdr: header(q.name, dns.TypeCNAME, set[0].Header().Ttl), Target: target})
	return q.qtype == dns.TypeCNAME || q.qtype == dns.TypeANY || q.follow(target)
}

// follow moves q along a CNAME. It returns true if the gateway can take it no further.
func (q *query) follow(target string) (done bool) {
	q.name, q.passed = target, append(q.passed, q.name)
	q.unfinished = !zone.Within(q.name, zone.Apex) || len(q.passed) == maxCNAMEs || slices.Contains(q.passed, q.name)
	return q.unfinished
}

// noSuchName answers that the host missing does not exist, which also denies everything under it. Its parent must exist
// in records, and have no wildcard.
func (s *server) noSuchName(q *query, records zone.Records, missing string) {
	q.reply.Rcode = dns.RcodeNameError
	if q.deny(s.apex.soa); !q.wantsDNSSEC {
		return
	}
	encloser, exists, noWildcard := zone.Parent(missing), s.apex.exists, s.apex.noWildcard
	if encloser != zone.Apex {
		exists, noWildcard = newDenial(matching(encloser, records.Types(encloser), s.ttl)), newDenial(covering("*."+encloser, s.ttl))
	}
	q.deny(exists)
	q.deny(newDenial(covering(missing, s.ttl)))
	if "*."+encloser != missing {
		q.deny(noWildcard)
	}
}

// refer sends the resolver to the owner's own servers. Glue comes only from the same owner's data.
func (s *server) refer(q *query, records zone.Records, cut string) {
	q.reply.Authoritative = false
	servers := records.Set(cut, dns.TypeNS)
	var glue, security []dns.RR
	for _, ns := range servers {
		glue = append(glue, records.Addresses(ns.(*dns.NS).Ns)...)
	}
	if q.wantsDNSSEC {
		security = records.Set(cut, dns.TypeDS)
	}
	if !q.affordRecords(slices.Concat(servers, glue, security)) {
		return
	}
	q.reply.Ns, q.reply.Extra = s.capped(servers), s.capped(glue)
	if q.wantsDNSSEC {
		if security = s.capped(security); len(security) == 0 {
			security = []dns.RR{matching(cut, []uint16{dns.TypeNS}, s.ttl)}
		}
		q.reply.Ns = append(q.reply.Ns, s.signed(q, security...)...)
	}
}

// capped replaces an owner's records with copies that have the TTL to send.
func (s *server) capped(set []dns.RR) []dns.RR {
	for i, rr := range set {
		set[i] = dns.Copy(rr)
		set[i].Header().Ttl = min(rr.Header().Ttl, s.ttl)
	}
	return set
}

// signed adds its signature to an RRset, if the query wants one.
func (s *server) signed(q *query, set ...dns.RR) []dns.RR {
	if q.wantsDNSSEC {
		return append(set, s.signer.sign(set, time.Now()))
	}
	return set
}

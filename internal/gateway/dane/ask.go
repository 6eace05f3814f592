package dane

import (
	"context"
	"fmt"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/resolve"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

// A reply is what the registry or an owner's server says to one question. Goroutines share it, so nothing in it may be changed.
type reply struct {
	name  string
	qtype uint16
	// cut is the registry's delegation that the name lies under. If it is "", the reply comes from the registry, and needs no further proof.
	cut    string
	all    zone.Records // with the signatures and the denials
	set    []dns.RR     // the records that were asked for, or the alias that stands in their place; none for a denial
	target string       // where that alias leads, or ""
}

// served returns what is served for the registered name that a host belongs to.
func (s *search) served(host string) (*zone.Served, error) {
	name := zone.Registered(host)
	return s.names.do(name, maxNames, func() (*zone.Served, error) {
		served, err := s.Serve(s.ctx, name)
		if err != nil {
			return nil, fmt.Errorf("%s %w: %w", name, ErrNoProof, err)
		} else if served == nil {
			return nil, fmt.Errorf("%s %w", name, ErrUnowned)
		}
		return served, nil
	})
}

// answer is the resolver's Gateway. It follows no alias.
func (s *search) answer(_ context.Context, query *dns.Msg) (*dns.Msg, error) {
	name, qtype, m := query.Question[0].Name, query.Question[0].Qtype, new(dns.Msg)
	served, err := s.served(name)
	if err != nil {
		return nil, err
	}
	a := served.Ask(name, qtype)
	if a.Unread {
		m.Ns = served.Records.Set(a.Party.Cut, dns.TypeNS)
		for _, server := range m.Ns {
			m.Extra = append(m.Extra, served.Records.Addresses(server.(*dns.NS).Ns)...)
		}
		return m, nil
	}
	if m.Authoritative = true; a.Target != "" {
		m.Answer = []dns.RR{&dns.CNAME{Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeCNAME}, Target: a.Target}}
	}
	for _, rr := range a.Set {
		rr = dns.Copy(rr)
		rr.Header().Name = name
		m.Answer = append(m.Answer, rr)
	}
	return m, nil
}

func redirected(name string, by *dns.DNAME) string {
	return strings.TrimSuffix(name, by.Hdr.Name) + strings.ToLower(by.Target)
}

// ask puts a question about a name under .ark to whoever is responsible for it.
func (s *search) ask(name string, qtype uint16) (*reply, error) {
	return s.replies.do(dns.Question{Name: name, Qtype: qtype}, maxQuestions, func() (*reply, error) {
		served, err := s.served(name)
		if err != nil {
			return nil, err
		}
		r := &reply{name: name, qtype: qtype, cut: served.Ask(name, qtype).Party.Cut}
		if r.cut != "" && qtype == dns.TypeTLSA { // The zone's keys will be needed next, so they travel at the same time.
			go s.keysOf(r.cut, r.cut)
		}
		m, err := s.resolver.Ask(s.ctx, resolve.Question{Name: name, Type: qtype, DNSSEC: true})
		if err != nil {
			return nil, fmt.Errorf("%s %w: %w", plain(name), ErrNoProof, err)
		}
		r.read(m)
		return r, nil
	})
}

// read takes from a message the records or the alias at the name that was asked, and ignores the rest of any chain.
func (r *reply) read(m *dns.Msg) {
	for _, section := range [][]dns.RR{m.Answer, m.Ns} {
		for _, rr := range section {
			if rr = parsed(rr); rr != nil {
				r.all = append(r.all, rr)
			}
		}
	}
	for _, rr := range r.all { // The CNAME that a DNAME implies is unsigned, so the DNAME is the link.
		if dname, ok := rr.(*dns.DNAME); ok && dname.Hdr.Name != r.name && zone.Within(r.name, dname.Hdr.Name) {
			r.set, r.target = r.all.Set(dname.Hdr.Name, dns.TypeDNAME), redirected(r.name, dname)
			return
		}
	}
	if r.set = r.all.Set(r.name, r.qtype); len(r.set) > 0 {
		return
	}
	r.set = r.all.Set(r.name, dns.TypeCNAME)
	for _, rr := range r.set {
		if alias, ok := rr.(*dns.CNAME); ok {
			r.target = strings.ToLower(alias.Target)
		}
	}
}

// parsed returns a copy of a record with its host in lower case, or nil if it is malformed. The resolver leaves most types as bytes.
func parsed(rr dns.RR) dns.RR {
	wire := make([]byte, dns.Len(rr)+1)
	end, err := dns.PackRR(dns.Copy(rr), wire, 0, nil, false)
	if err != nil {
		return nil
	}
	if rr, _, err = dns.UnpackRR(wire[:end], 0); err != nil {
		return nil
	}
	rr.Header().Name = strings.ToLower(rr.Header().Name)
	return rr
}

package compose

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// Review checks data that is to replace before. The error lists what would not be served, or could never work, and the
// warnings list what may not work. A flaw that is also in before is ignored, so that it does not block every other
// change.
func Review(name string, before, data []byte) (warnings []string, err error) {
	if len(data) > record.MaxData {
		return nil, fmt.Errorf("a name has room for %d bytes, and this is %d: shorten its comments, or delegate a part of it with NS records", record.MaxData, len(data))
	}
	records, err := zone.Parse(name, data)
	if err != nil {
		return nil, err
	}
	had, _ := zone.Parse(name, before)
	old := slices.Concat(flawsOf(had, name+"."), ignoredTTLs(name, before))
	for _, f := range slices.Concat(flawsOf(records, name+"."), ignoredTTLs(name, data)) {
		if !f.fatal && !slices.Contains(old, f) {
			warnings = append(warnings, f.why)
		}
	}
	return warnings, CheckResolvable(records, name, had)
}

// CheckResolvable returns an error if a name's records have a new fault that before did not have: a delegation or an
// alias that could never be resolved, or a record that secondaries would not be given.
func CheckResolvable(rs zone.Records, name string, before zone.Records) (err error) {
	old := flawsOf(before, name+".")
	for _, f := range flawsOf(rs, name+".") {
		if f.fatal && !slices.Contains(old, f) {
			err = errors.Join(err, errors.New(f.why))
		}
	}
	return err
}

// A flaw is a fault in records that are each valid.
type flaw struct {
	why   string
	fatal bool // they can never work
}

// flawsOf returns the flaws in the records of the name top.
func flawsOf(rs zone.Records, top string) (flaws []flaw) {
	reachable, aliases, exported := reachableCuts(rs, top), map[string]string{}, slices.Clone(rs).Exportable()
	for _, rr := range rs {
		if h := rr.Header(); !slices.Contains(exported, rr) {
			why := zone.ErrUnportable
			if rrtext.IsPortable(rr) {
				why = fmt.Errorf("a host can have %d rare types, and a name's records %d bytes in a message, or BIND could refuse the whole zone", zone.MaxRareTypes, zone.MaxExportedBytes)
			}
			flaws = append(flaws, flaw{fmt.Sprintf("%s %s %s: %v", h.Name, rrtext.TypeName(h.Rrtype), rrtext.ValueOf(rr), why), true})
		}
		if alias, ok := rr.(*dns.CNAME); ok {
			aliases[alias.Hdr.Name] = alias.Target
		}
	}
	for _, rr := range rs {
		switch rr := rr.(type) {
		case *dns.NS:
			helpers := reachable
			if zone.Within(rr.Ns, rr.Hdr.Name) {
				helpers = nil // A server under its own delegation needs glue (RFC 9471), even if another server knows its address.
			}
			if why := whyUnreachable(rs, rr.Ns, top, helpers); why != "" && reachable[rr.Hdr.Name] {
				flaws = append(flaws, flaw{why: fmt.Sprintf("the name server %s of %s %s", rr.Ns, rr.Hdr.Name, why)})
			} else if why != "" {
				flaws = append(flaws, flaw{fmt.Sprintf("%s could never be resolved: its name server %s %s", rr.Hdr.Name, rr.Ns, why), true})
			}
			flaws = append(flaws, glueFlaws(rs, rr.Ns)...)
		case *dns.CAA:
			flaws = append(flaws, caaFlaws(rr)...)
		case *dns.CNAME:
			if loops(aliases, rr.Hdr.Name) {
				flaws = append(flaws, flaw{fmt.Sprintf("%s could never be resolved: its CNAME record leads back to it", rr.Hdr.Name), true})
			}
		case *dns.MX:
			if aliases[rr.Mx] != "" {
				flaws = append(flaws, flaw{why: fmt.Sprintf("the mail server %s is a CNAME, which some senders refuse (RFC 2181, section 10.3)", rr.Mx)})
			}
		}
	}
	return flaws
}

// loops reports whether the aliases lead from a host back to it.
func loops(aliases map[string]string, host string) bool {
	at := aliases[host]
	for left := len(aliases); left > 0 && at != "" && at != host; left-- {
		at = aliases[at]
	}
	return at == host
}

// reachableCuts returns the delegations that have a server whose address can be found. One may depend on another, though not in a circle.
func reachableCuts(rs zone.Records, top string) map[string]bool {
	reachable := map[string]bool{}
	waiting := map[string][]string{} // for each delegation, those that have a server under it
	var reach func(cut string)
	reach = func(cut string) {
		if !reachable[cut] {
			reachable[cut] = true
			for _, other := range waiting[cut] {
				reach(other)
			}
		}
	}
	for _, rr := range rs {
		if ns, ok := rr.(*dns.NS); ok && whyUnreachable(rs, ns.Ns, top, reachable) == "" {
			reach(ns.Hdr.Name)
		} else if ok {
			cut := rs.Cut(ns.Ns)
			waiting[cut] = append(waiting[cut], ns.Hdr.Name)
		}
	}
	return reachable
}

// whyUnreachable says why a resolver could not find the address of a name server, or returns "" if it may.
func whyUnreachable(rs zone.Records, host, top string, reachable map[string]bool) string {
	if !zone.Within(host, top) || len(rs.Addresses(host)) > 0 {
		return ""
	}
	encloser, missing := rs.Encloser(host, top)
	switch cut := rs.Cut(host); {
	case reachable[cut], cut == "" && missing != "" && len(rs.Addresses("*."+encloser)) > 0:
		return ""
	case len(rs.Set(host, dns.TypeCNAME)) > 0, rs.Redirect(host) != nil:
		return "is an alias, which resolvers do not follow there (RFC 2181, section 10.3). Name the host that has the address"
	}
	return fmt.Sprintf("has no address. Give it one in the same change, as in '%s A 192.0.2.53'", zone.Relative(host, top))
}

// ignoredTTLs finds the lines that ask for another TTL than that of their RRset, which has only one (RFC 2181, section 5.2).
func ignoredTTLs(name string, data []byte) (flaws []flaw) {
	_, found := zone.FindEntries(name, data, zone.MaxEntries)
	records, _ := zone.Parse(name, data)
	for _, e := range found {
		if e.RR == nil || !entryWithTTL.MatchString(e.Text) {
			continue
		}
		set := records.Set(e.RR.Header().Name, e.RR.Header().Rrtype)
		if len(set) > 0 && set[0].Header().Ttl != e.RR.Header().Ttl {
			first := set[0].Header()
			flaws = append(flaws, flaw{why: fmt.Sprintf("%s: the %s records of %s share one TTL, which is %d",
				strings.Join(zonetext.Words(e.Text), " "), rrtext.TypeName(first.Rrtype), first.Name, first.Ttl)})
		}
	}
	return flaws
}

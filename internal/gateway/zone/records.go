package zone

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// Records are those of one registered name and its subdomains. There are few, so they are searched in turn. Names given
// to the methods must be absolute and in lower case.
type Records []dns.RR

// Within reports whether name is ancestor or lies under it.
func Within(name, ancestor string) bool {
	below, ends := strings.CutSuffix(name, ancestor)
	if !ends || below == "" || ancestor == "" {
		return ends
	}
	below, dotted := strings.CutSuffix(below, ".")
	backslashes := len(below) - len(strings.TrimRight(below, `\`))
	return dotted && backslashes%2 == 0 // An odd number would make the dot a part of its label.
}

// Parent returns name without its first label. The parent of a top-level domain is "".
func Parent(name string) string {
	if next, end := dns.NextLabel(name, 0); !end {
		return name[next:]
	}
	return ""
}

// Set returns one RRset.
func (rs Records) Set(name string, rrtype uint16) (set []dns.RR) {
	for _, rr := range rs {
		if h := rr.Header(); h.Rrtype == rrtype && h.Name == name {
			set = append(set, rr)
		}
	}
	return set
}

// Types returns the types of record that name has, ascending.
func (rs Records) Types(name string) (types []uint16) {
	for _, rr := range rs {
		if h := rr.Header(); h.Name == name {
			types = append(types, h.Rrtype)
		}
	}
	slices.Sort(types)
	return slices.Compact(types)
}

// Exists reports whether there are records at name or under it.
func (rs Records) Exists(name string) bool {
	return slices.ContainsFunc(rs, func(rr dns.RR) bool { return Within(rr.Header().Name, name) })
}

// Encloser returns the longest ancestor of name that exists, which may be name itself or top. missing is the ancestor
// one label longer, or "" if there is none. It looks at each record and each label only once, since an owner can have a
// hundred of both.
func (rs Records) Encloser(name, top string) (encloser, missing string) {
	starts := dns.Split(name)
	below := len(starts) - dns.CountLabel(top) // how many labels are not known to exist
	for _, rr := range rs {
		for below > 0 && Within(rr.Header().Name, name[starts[below-1]:]) {
			below--
		}
	}
	if below == 0 {
		return name, ""
	}
	return name[starts[below]:], name[starts[below-1]:]
}

// Source returns the host whose records answer for name: name itself, or the wildcard that covers it. If there is neither, it returns
// instead the shortest ancestor that does not exist. The top exists even with no records.
func (rs Records) Source(name, top string) (source, missing string) {
	encloser, missing := rs.Encloser(name, top)
	switch {
	case missing == "":
		return name, ""
	case rs.Exists("*." + encloser):
		return "*." + encloser, ""
	}
	return "", missing
}

// Cut returns the highest delegation at or above name, or "".
func (rs Records) Cut(name string) (cut string) {
	for _, rr := range rs {
		if h := rr.Header(); h.Rrtype == dns.TypeNS && (cut == "" || len(h.Name) < len(cut)) && Within(name, h.Name) {
			cut = h.Name
		}
	}
	return cut
}

// Redirect returns the DNAME record above name, or nil. One at or under a delegation does not count.
func (rs Records) Redirect(name string) *dns.DNAME {
	for _, rr := range rs {
		if d, ok := rr.(*dns.DNAME); ok && d.Hdr.Name != name && Within(name, d.Hdr.Name) && rs.Cut(d.Hdr.Name) == "" {
			return d
		}
	}
	return nil
}

// Addresses returns a host's A and AAAA records.
func (rs Records) Addresses(host string) []dns.RR {
	return append(rs.Set(host, dns.TypeA), rs.Set(host, dns.TypeAAAA)...)
}

// Admit returns an error if rr clashes with any of rs, the records of the earlier lines.
//
// rdata caches the Rdata of the records that it compares. Encoding them for each comparison could take 30 ms a name.
func (rs *Records) Admit(rr dns.RR, rdata map[dns.RR][]byte) error {
	h := rr.Header()
	encoded := func(rr dns.RR) []byte {
		data := rdata[rr]
		if data == nil {
			defer rrtext.HideOwner(rr)()
			data = rrtext.Rdata(rr)
			rdata[rr] = data
		}
		return data
	}
	var own []byte
	repeats := func(earlier dns.RR) bool {
		if own == nil {
			own = encoded(rr)
		}
		return bytes.Equal(encoded(earlier), own)
	}
	for _, earlier := range *rs {
		e := earlier.Header()
		switch {
		case e.Name != h.Name:
			continue
		case e.Rrtype == h.Rrtype && repeats(earlier):
			return nil
		case e.Rrtype == dns.TypeCNAME || h.Rrtype == dns.TypeCNAME:
			return fmt.Errorf("%s cannot have both a CNAME and another record", h.Name)
		case e.Rrtype == h.Rrtype && h.Rrtype == dns.TypeDNAME:
			return fmt.Errorf("%s can have only one DNAME record", h.Name)
		case e.Rrtype == h.Rrtype:
			h.Ttl = e.Ttl
		}
	}
	*rs = append(*rs, rr)
	return nil
}

// Visible leaves out what a DNAME or a delegation hides, and sets apart each DS that has no delegation.
func (rs Records) Visible() (kept, loneDS Records, problems []error) {
	all := rs
	rs = nil
	var redirects Records // the DNAME records in force. To look for their delegations anew for each record would take cubic time.
	for _, rr := range all {
		if h := rr.Header(); h.Rrtype == dns.TypeDNAME && all.Cut(h.Name) == "" {
			redirects = append(redirects, rr)
		}
	}
	for _, rr := range all {
		if h, d := rr.Header(), redirects.Redirect(rr.Header().Name); d != nil {
			problems = append(problems, fmt.Errorf("the %v record of %s is hidden by the DNAME record of %s", dns.Type(h.Rrtype), h.Name, d.Hdr.Name))
		} else {
			rs = append(rs, rr)
		}
	}
	for _, rr := range rs {
		h := rr.Header()
		switch cut := rs.Cut(h.Name); {
		case cut == "" && h.Rrtype == dns.TypeDS:
			loneDS = append(loneDS, rr)
		case cut == "", cut == h.Name && (h.Rrtype == dns.TypeNS || h.Rrtype == dns.TypeDS), rs.isGlue(h):
			kept = append(kept, rr)
		default:
			problems = append(problems, fmt.Errorf("the %v record of %s is hidden by the NS records of %s", dns.Type(h.Rrtype), h.Name, cut))
		}
	}
	return kept, loneDS, problems
}

// lackDelegations says why each of some DS records is left out.
func (rs Records) lackDelegations() (problems []error) {
	for _, ds := range rs {
		problems = append(problems, fmt.Errorf("%s has a DS record but no NS record", ds.Header().Name))
	}
	return problems
}

func isAddress(h *dns.RR_Header) bool { return h.Rrtype == dns.TypeA || h.Rrtype == dns.TypeAAAA }

func (rs Records) isGlue(h *dns.RR_Header) bool {
	return isAddress(h) && slices.ContainsFunc(rs, func(rr dns.RR) bool {
		ns, ok := rr.(*dns.NS)
		return ok && ns.Ns == h.Name && rs.Cut(ns.Hdr.Name) == ns.Hdr.Name
	})
}

// Registered returns the name in the registry that a name under the apex belongs to: "a.ark" for "www.a.ark.".
func Registered(name string) string {
	start, _ := dns.PrevLabel(name, 2)
	return strings.TrimSuffix(name[start:], ".")
}

package zone

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// ErrNoOrigin means that a zone file does not say which domain it is for.
var ErrNoOrigin = errors.New("the file does not say which domain it is for")

// providersOwn are the types that belong to whoever served a zone, and mean nothing once it has moved.
var providersOwn = []uint16{dns.TypeSOA, dns.TypeRRSIG, dns.TypeNSEC, dns.TypeNSEC3, dns.TypeNSEC3PARAM, dns.TypeDNSKEY, dns.TypeCDS, dns.TypeCDNSKEY, dns.TypeZONEMD}

// Import turns a zone file, as a DNS provider exports it, into data for a name. The file's own domain is origin, or if
// that is empty, the one that the file names. Hosts and targets in that domain move to the name. The notes say what was
// left out, and what the owner should look at.
func Import(name string, file []byte, origin string) (data []byte, notes []string, err error) {
	top := name + "."
	if origin == "" {
		origin = originOf(file, top)
	}
	origin = dns.CanonicalName(origin)
	scanner := dns.NewZoneParser(bytes.NewReader(file), origin, "")
	scanner.SetDefaultTTL(DefaultTTL)
	moved, dropped, inside := newParser(name), []string{}, false
	for rr, ok := scanner.Next(); ok; rr, ok = scanner.Next() {
		h := rr.Header()
		h.Name = strings.ToLower(h.Name)
		what := fmt.Sprintf("%s %v", h.Name, dns.Type(h.Rrtype))
		inside = inside || Within(h.Name, origin)
		switch {
		// At the top of a name, NS records would hand it to the old provider and hide all else.
		case slices.Contains(providersOwn, h.Rrtype), h.Name == origin && h.Rrtype == dns.TypeNS:
			dropped = append(dropped, dns.Type(h.Rrtype).String())
			continue
		case h.Rrtype == dns.TypeOPT: // It has no text form for relativeLine to take apart.
			notes = append(notes, fmt.Sprintf("left out %s, which is a part of DNS messages", what))
			continue
		case !Within(h.Name, origin):
			notes = append(notes, fmt.Sprintf("left out %s, which is outside %s", what, origin))
			continue
		}
		if h.Ttl == 1 {
			h.Ttl = DefaultTTL // Cloudflare writes 1 for "automatic"
		}
		line := relativeLine(rr, origin)
		if err := moved.entry(line); err != nil {
			notes = append(notes, fmt.Sprintf("left out %s: %v", what, err))
			continue
		}
		if origin != top && targetOf(rr) == nil && strings.Contains(strings.ToLower(line), strings.TrimSuffix(origin, ".")) {
			notes = append(notes, fmt.Sprintf("%s still speaks of %s", what, origin))
		}
		data = fmt.Appendln(data, line)
		if len(moved.records) > maxEntries {
			return nil, nil, fmt.Errorf("a name has room for %d records; delegate a larger zone with NS records", maxEntries)
		}
	}
	switch {
	case scanner.Err() != nil:
		return nil, nil, scanner.Err()
	case !inside:
		return nil, nil, ErrNoOrigin
	case len(dropped) > 0:
		slices.Sort(dropped)
		notes = append(notes, "left out the provider's own records: "+strings.Join(slices.Compact(dropped), ", "))
	}
	return data, notes, nil
}

// originOf returns the domain of a file's SOA record, or else of its first $ORIGIN, or else fallback.
func originOf(file []byte, fallback string) string {
	origin := ""
	for _, text := range entries(file) {
		words := strings.Fields(text)
		switch {
		case len(words) < 2 || strings.HasPrefix(text, " "):
		case strings.EqualFold(words[0], "$ORIGIN") && origin == "" && words[1] != ".":
			origin = words[1]
		// Some providers leave out the final dot here, and only here.
		case words[0] != "@" && slices.ContainsFunc(words[1:min(4, len(words))], func(w string) bool { return w == "SOA" }):
			return words[0]
		}
	}
	if origin == "" {
		return fallback
	}
	return origin
}

// relativeLine writes a record so that its host and its target, if that is under origin, follow it to another origin.
func relativeLine(rr dns.RR, origin string) string {
	if target := targetOf(rr); target != nil {
		*target = relative(strings.ToLower(*target), origin)
	}
	h := rr.Header()
	// A record's text is its host, TTL, class and type, each followed by a tab, and then its value.
	value := strings.SplitN(rr.String(), "\t", 5)[4]
	if targetOf(rr) != nil {
		value = strings.Replace(value, `\@`, "@", 1)
	}
	return fmt.Sprintf("%s %d %v %s", relative(h.Name, origin), h.Ttl, dns.Type(h.Rrtype), value)
}

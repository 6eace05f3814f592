package compose

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/zonetext"
)

// ErrNoOrigin means that a zone file does not say which domain it is for.
var ErrNoOrigin = errors.New("the file does not say which domain it is for")

// maxImported bounds the entries and the records of an imported file, including those that are left out. A signed zone
// has four records for each one that its owner wrote.
const maxImported = 20 * zone.MaxEntries

var errTooMany = fmt.Errorf("a name has room for %d records; delegate a larger zone with NS records", zone.MaxEntries)

// providersOwn are the types that belong to whoever served a zone, and mean nothing once it has moved.
var providersOwn = []uint16{dns.TypeSOA, dns.TypeRRSIG, dns.TypeNSEC, dns.TypeNSEC3, dns.TypeNSEC3PARAM, dns.TypeDNSKEY, dns.TypeCDS, dns.TypeCDNSKEY, dns.TypeZONEMD}

// typeSigningState is the private type in which BIND notes, at the apex, how far it has signed a zone.
const typeSigningState = 65534

// Imported is the result of importing a provider's zone file.
type Imported struct {
	Data []byte
	// Omissions are the owner's records that are not in Data. Something that worked at the provider may not work without them.
	Omissions []Omission
	// Notes say what else the owner should look at.
	Notes []string
}

// An Omission is an entry of a zone file that could not be imported.
type Omission struct {
	Line  int
	Entry string
	Why   error
}

func (o Omission) String() string {
	return fmt.Sprintf("line %d: cannot import `%.300s`: %v", o.Line, o.Entry, o.Why)
}

// Import turns a zone file, as a DNS provider exports it, into data for a name. The file's own domain is origin, or if
// that is empty, the one that the file names. Hosts and targets in that domain move to the name.
func Import(name string, file []byte, origin string) (*Imported, error) {
	m, err := newMender(name, nil, file, maxImported)
	if err != nil {
		return nil, err
	}
	unnamed := origin == "" && originOf(m.bytes(), unnamedDomain) == unnamedDomain
	if origin == "" {
		if origin = originOf(m.bytes(), name+"."); origin == "" {
			return nil, ErrNoOrigin
		}
	}
	im := &importer{name: name, origin: dns.CanonicalName(asciiName(strings.TrimSpace(origin)))}
	m.domain = im.origin
	m.learnBase()
	m.mend()
	if m.foreign {
		return nil, ErrNoOrigin
	}
	unclear := map[int]error{} // by line
	for _, s := range m.slips {
		if s.refused {
			unclear[s.line] = errors.New(s.why)
		} else {
			im.Notes = append(im.Notes, fmt.Sprintf("line %d: %s", s.line, s.told()))
		}
	}
	file, read := m.bytes(), 0
	reader := zoneReader{origin: im.origin, owner: im.origin, ttl: zone.DefaultTTL}
	for lines, text := range zonetext.Entries(file) {
		from := Omission{Line: lines.First + 1, Entry: strings.Join(strings.Fields(text), " ")}
		records, err := reader.read(text)
		switch read += len(records); {
		case errors.Is(err, errUnreadable):
			return nil, fmt.Errorf("line %d: %w", from.Line, err)
		case errors.Is(err, errTooMany), read > maxImported:
			return nil, errTooMany
		case err != nil && rrtext.TypeWord(afterHost(text)) == "TSIG": // dig prints the signatures of a transfer among its records.
			im.dropped = append(im.dropped, "TSIG")
		case err != nil:
			im.omit(from, cmp.Or(unclear[from.Line], err))
		}
		for _, rr := range records {
			im.take(movedRecord{from: from, rr: rr, routing: routingOf(lines.Comments)}, unclear[from.Line])
			if len(im.moved) > zone.MaxEntries {
				return nil, errTooMany
			}
		}
	}
	if !im.inside && len(im.Omissions) > 0 && !im.outside {
		first := im.Omissions[0]
		return nil, fmt.Errorf("no record can be read; line %d: %w. Export the zone as a zone file, also called BIND format, and not as CSV or JSON", first.Line, first.Why)
	} else if !im.inside && !im.outside {
		return nil, errors.New("the file has no records")
	} else if !im.inside {
		return nil, ErrNoOrigin
	}
	im.chooseAmongRouted()
	im.finish()
	if unnamed && len(im.elsewhere) > 0 {
		im.Notes = append(im.Notes, fmt.Sprintf("the file does not say which domain it is for, so targets such as %s stay as they are. "+
			"If any is in your old domain, name that with --origin", im.elsewhere[0]))
	}
	return &im.Imported, nil
}

// unnamedDomain is a fallback for originOf that no file can name.
const unnamedDomain = " "

func afterHost(entry string) string {
	_, rest := zonetext.CutWord(entry)
	return rest
}

// An importer moves records from a provider's domain to a name.
type importer struct {
	Imported
	name, origin    string
	inside, outside bool     // the file has had a record under the origin, and one elsewhere
	dropped         []string // types of providersOwn
	elsewhere       []string // targets outside the origin
	moved           []movedRecord
}

// A movedRecord is valid by itself, but may yet clash with another.
type movedRecord struct {
	from    Omission // what to report if it does
	line    string
	rr      dns.RR
	routing routing
}

func (im *importer) omit(from Omission, why error) {
	from.Why = why
	im.Omissions = append(im.Omissions, from)
}

// take moves a record to the name, unless it is the provider's own. If unclear is not nil, it says why the entry cannot be trusted to mean
// what it says.
func (im *importer) take(m movedRecord, unclear error) {
	from, rr, h := m.from, m.rr, m.rr.Header()
	h.Name = strings.ToLower(h.Name)
	within := zone.Within(h.Name, im.origin)
	im.inside, im.outside = im.inside || within, im.outside || !within
	switch {
	// At the top of a name, NS records would hand it to the old provider and hide all else.
	case slices.Contains(providersOwn, h.Rrtype), h.Name == im.origin && (h.Rrtype == dns.TypeNS || h.Rrtype == typeSigningState && h.Ttl == 0):
		im.dropped = append(im.dropped, dns.Type(h.Rrtype).String())
		return
	case unclear != nil:
		im.omit(from, unclear)
		return
	case h.Rrtype == dns.TypeOPT: // It has no text form for relativeLine to take apart.
		im.omit(from, errors.New("OPT is a part of DNS messages, and not a type of record"))
		return
	case !within:
		im.omit(from, fmt.Errorf("%s is outside %s", h.Name, im.origin))
		return
	}
	if h.Ttl == 1 {
		h.Ttl = zone.DefaultTTL // Cloudflare writes 1 for "automatic"
	}
	line := relativeLine(rr, im.origin, im.name+".")
	parsed, err := zone.ParseOne(im.name, line)
	if err == nil && !rrtext.IsPortable(parsed) {
		err = zone.ErrUnportable
	}
	if err != nil {
		im.omit(from, cmp.Or(errors.Unwrap(err), err))
		return
	}
	if slices.ContainsFunc(im.moved, func(o movedRecord) bool { return o.routing == m.routing && zone.SameRecord(o.rr, parsed) }) {
		return
	}
	if im.origin != im.name+"." && strings.Contains(strings.ToLower(line), strings.TrimSuffix(im.origin, ".")) {
		im.Notes = append(im.Notes, fmt.Sprintf("%s %v still speaks of %s", h.Name, dns.Type(h.Rrtype), im.origin))
	}
	if m.routing.proxied {
		im.Notes = append(im.Notes, fmt.Sprintf("%s %v was hidden behind Cloudflare's proxy, and will be served as it is written", h.Name, dns.Type(h.Rrtype)))
	}
	for _, target := range rrtext.NamesIn(parsed) {
		if *target != "." && !zone.Within(*target, zone.Apex) {
			im.elsewhere = append(im.elsewhere, *target)
		}
	}
	m.line, m.rr = line, parsed
	im.moved = append(im.moved, m)
}

// finish settles the clashes between records, and writes the rest as data.
func (im *importer) finish() {
	// Providers let a CNAME stand beside other records, above all at the apex, and look up its target themselves. Here
	// either the CNAME or the others must go. The CNAMEs are added last so that they lose. An owner soon notices a web
	// site that does not load, but not mail that is not delivered.
	var accepted zone.Records
	clashes, rdata := map[dns.RR]error{}, map[dns.RR][]byte{}
	for _, aliases := range []bool{false, true} {
		for _, m := range im.moved {
			if (m.rr.Header().Rrtype == dns.TypeCNAME) == aliases {
				clashes[m.rr] = accepted.Admit(m.rr, rdata)
			}
		}
	}
	visible, _, _ := accepted.Visible()
	for _, m := range im.moved {
		switch err := clashes[m.rr]; {
		case err != nil && m.rr.Header().Rrtype == dns.TypeCNAME:
			im.omit(m.from, fmt.Errorf("%w. %s", err, useAddresses))
		case err != nil:
			im.omit(m.from, err)
		case m.rr.Header().Rrtype == dns.TypeDS && accepted.Cut(m.rr.Header().Name) == "":
			im.omit(m.from, errors.New("a DS record needs NS records beside it"))
		case !slices.Contains(visible, m.rr):
			im.omit(m.from, errors.New("an NS or DNAME record hides it"))
		default:
			im.Data = fmt.Appendln(im.Data, m.line)
		}
	}
	slices.SortStableFunc(im.Omissions, func(o, p Omission) int { return cmp.Compare(o.Line, p.Line) })
	if len(im.dropped) > 0 {
		slices.Sort(im.dropped)
		im.Notes = append(im.Notes, "left out the provider's own records: "+strings.Join(slices.Compact(im.dropped), ", "))
	}
}

const useAddresses = "To lead to another host, give that host's addresses as A and AAAA records"

// errUnreadable means that an entry spoils the rest of its file too.
var errUnreadable = errors.New("the file cannot be read from here on")

// A zoneReader reads a provider's file one entry at a time, since the library's parser stops for good at a type that it does
// not know. It keeps what one entry hands on to the next.
type zoneReader struct {
	origin, owner string
	ttl           uint32
	ttlIsSet      bool // by $TTL, or an SOA record that has no TTL; until then, a record without a TTL has that of the record before
}

// read takes an entry as entries yields it, and returns its records. $GENERATE makes several, and other directives none.
func (z *zoneReader) read(text string) ([]dns.RR, error) {
	first, rest := zonetext.CutWord(text)
	switch directive := strings.ToUpper(first); {
	case strings.HasSuffix(text, "(") && !strings.HasSuffix(text, `\(`):
		return nil, fmt.Errorf("%w: a parenthesis is never closed", errUnreadable)
	case directive == "$GENERATE":
		return z.generate(zonetext.Words(rest))
	case strings.HasPrefix(directive, "$"):
		// Parse a dummy record after the directive, to see the origin and TTL that it has set.
		probe, err := z.scan(text + "\n@ A 0.0.0.0")
		if err != nil || len(probe) != 1 {
			return nil, fmt.Errorf("%w: %.80q is not a $TTL or $ORIGIN that can be followed", errUnreadable, text)
		}
		z.origin, z.ttl, z.ttlIsSet = probe[0].Header().Name, probe[0].Header().Ttl, z.ttlIsSet || directive == "$TTL"
		return nil, nil
	case first != "":
		z.owner = rrtext.Absolute(first, z.origin) // A bad name then fails each entry that inherits it.
	}
	rr, err := rrtext.ScanRecord(rest, z.origin, z.ttl)
	switch word := rrtext.TypeWord(rest); {
	case err != nil && word != "" && rrtext.TypeNumber(word) == 0 && !strings.HasPrefix(word, "TYPE"):
		return nil, fmt.Errorf("%.80s is not a type of the DNS, but may be the provider's own. %s", word, useAddresses)
	case err != nil && (word == "A" || word == "AAAA") && strings.HasPrefix(err.Error(), "bad A"): // GoDaddy writes "Parked", or the name of its site builder.
		return nil, fmt.Errorf("%w. This is not an IP address, but may stand for a service of the provider's. %s", err, useAddresses)
	case err != nil:
		return nil, err
	case len(z.owner) > rrtext.MaxSpelled:
		return nil, rrtext.Misspelled(z.owner)
	case !z.ttlIsSet:
		z.ttl = rr.Header().Ttl
		if soa, ok := rr.(*dns.SOA); ok && !entryWithTTL.MatchString(text) { // Windows DNS gives the default so, and BIND reads it so.
			z.ttl, z.ttlIsSet = soa.Minttl, true
		}
	}
	rr.Header().Name = z.owner
	return []dns.RR{rr}, nil
}

// generate takes the arguments of BIND's $GENERATE: a range, a host, and the rest of a record.
func (z *zoneReader) generate(words []string) ([]dns.RR, error) {
	if len(words) < 4 {
		return nil, errors.New("$GENERATE takes a range, a host, a type and a value")
	}
	at, last := 2+rrtext.TypeIndex(words[2:]), len(words)-1
	if at == last-1 && !rrtext.TakesText(rrtext.TypeNumber(words[at])) {
		words[last] = strings.Trim(words[last], `"`) // BIND wants a value of several words in quotes.
	}
	if !slices.ContainsFunc(words[2:at], rrtext.BeginsWithDigit) {
		words = slices.Insert(words, 2, fmt.Sprint(z.ttl)) // The library would give these records an hour, whatever $TTL says.
	}
	return z.scan("$GENERATE " + strings.Join(words, " "))
}

func (z *zoneReader) scan(text string) (records []dns.RR, _ error) {
	scanner := dns.NewZoneParser(strings.NewReader(text+"\n"), z.origin, "")
	scanner.SetDefaultTTL(z.ttl)
	for rr, ok := scanner.Next(); ok; rr, ok = scanner.Next() {
		if records = append(records, rr); len(records) > zone.MaxEntries {
			return nil, errTooMany
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, rrtext.WithoutPosition(err)
	}
	return records, nil
}

// originOf returns the domain that a zone file is for. That is the domain of its SOA record, or else of its first
// $ORIGIN that looks like a whole domain, or else fallback.
//
// It returns "" in two unclear cases. One is that a record with a relative host comes before that $ORIGIN, unless the
// $ORIGIN is under fallback: the file was then written for a domain that it does not name, and the $ORIGIN may be just
// a part of that. The other is that "@ SOA" stands under a later $ORIGIN than the first, since either could be meant.
func originOf(file []byte, fallback string) string {
	var current, firstWhole string // arguments of $ORIGIN
	var hadRelativeHost bool       // before firstWhole
	var hadHost bool
	for _, text := range zonetext.Entries(file) {
		first, rest := zonetext.CutWord(text)
		if !hadHost && !strings.HasPrefix(first, "$") {
			first, hadHost = cmp.Or(first, "@"), true // The first record has no host to inherit but the domain.
		}
		switch {
		case strings.EqualFold(first, "$ORIGIN"):
			current = strings.TrimSpace(rest)
			if firstWhole == "" && current != "." && strings.Contains(current, ".") {
				firstWhole = current
			}
		case first == "" || strings.HasPrefix(first, "$") && !strings.EqualFold(first, "$GENERATE"):
		case rrtext.TypeWord(rest) == "SOA" && first != "@": // Some providers leave out the final dot here.
			return first
		case rrtext.TypeWord(rest) == "SOA" && current != "" && !hadRelativeHost:
			if firstWhole != "" && dns.CanonicalName(firstWhole) != dns.CanonicalName(current) {
				return ""
			}
			return current
		case firstWhole == "" && current != "." && !dns.IsFqdn(first):
			hadRelativeHost = true
		}
	}
	switch {
	case firstWhole == "" || hadRelativeHost && zone.Within(dns.CanonicalName(firstWhole), fallback):
		return fallback
	case hadRelativeHost:
		return ""
	}
	return firstWhole
}

// relativeLine writes a record so that its host, and its targets that are under origin, follow it to the name top.
func relativeLine(rr dns.RR, origin, top string) string {
	h, value := rr.Header(), rrtext.ValueOf(rr)
	words := zonetext.Words(value)
	if fields := rrtext.NameFields(h.Rrtype, words); fields != nil {
		for _, at := range fields {
			if at < len(words) {
				target, _ := rrtext.Canonical(words[at])
				if words[at] = rrtext.Spell(target); !rrtext.IsMailbox(h.Rrtype, at) {
					words[at] = movedTarget(words[at], origin, top)
				}
			}
		}
		value = strings.Join(words, " ")
	}
	return fmt.Sprintf("%s %d %s %s", movedHost(h.Name, origin, top), h.Ttl, rrtext.TypeName(h.Rrtype), value)
}

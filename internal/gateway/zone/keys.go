package zone

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// This file says which keys a visitor of a host accepts. The browsers' proxy asks that of proven answers, and writers
// ask it of what a name would serve.

// MaxAliases bounds one chain of aliases.
const MaxAliases = 8

// webPort is the one port whose pins can be found in a delegated zone without knowing of them.
const webPort = 443

// ErrTooLong is the error of a search that owners' records would keep going without end.
var ErrTooLong = errors.New("it takes too many steps to resolve, as aliases in a circle do")

// A Party is whoever decides an answer. The zero Party is nobody.
type Party struct {
	Name    string // the registered name
	Managed bool   // the answer comes from the text that it includes
	Cut     string // or else from the servers of this delegation
}

func (p Party) String() string {
	switch {
	case p.Cut != "":
		return "the name servers of " + p.Cut
	case p.Managed:
		return "the manager of " + p.Name
	}
	return "the owner of " + p.Name
}

// An Answer is the reply to one question, with no alias followed.
type Answer struct {
	Set    []dns.RR // the records that were asked for; none for an alias or a denial
	Target string   // where an alias leads, or ""
	Party  Party
	// Unread says that only the Party is known, since the answer is in a name or on a server that was not asked.
	Unread bool

	byWildcard bool // one that is not there just for a host's ports
	hasPins    bool // the host has pins of its own, for some port
}

// Ask answers a question about a host under the name.
func (s *Served) Ask(host string, qtype uint16) Answer {
	rs, a := s.Records, Answer{Party: Party{Name: s.Name}}
	if cut := rs.Cut(host); cut != "" && (cut != host || qtype != dns.TypeDS) {
		return Answer{Party: Party{Name: s.Name, Cut: cut}, Unread: true}
	}
	if dname := rs.Redirect(host); dname != nil {
		a.Target = strings.TrimSuffix(host, dname.Hdr.Name) + dname.Target
		a.Party.Managed = slices.Contains(s.managed, dns.RR(dname))
		return a
	}
	source, _ := rs.Source(host, s.Name+".")
	a.Set, a.byWildcard = rs.Set(source, qtype), source != host && !strings.HasPrefix(source, "*._tcp.")
	a.hasPins = slices.ContainsFunc(rs, func(rr dns.RR) bool { return pinnedHost(rr.Header()) == host })
	for _, rr := range append(rs.Set(source, dns.TypeCNAME), a.Set...) {
		if alias, ok := rr.(*dns.CNAME); ok && qtype != dns.TypeCNAME {
			a.Target = alias.Target
		}
		a.Party.Managed = slices.Contains(s.managed, rr)
	}
	return a
}

// pinnedHost returns the host for one of whose TCP ports a record gives the keys, or leads to them. It may be "".
func pinnedHost(h *dns.RR_Header) string {
	if h.Rrtype != dns.TypeTLSA && !leadsOn(h) || !strings.Contains(h.Name, "_tcp.") {
		return ""
	}
	if prefix := portPrefix.FindString(h.Name); strings.HasSuffix(prefix, "_tcp.") {
		return h.Name[len(prefix):]
	}
	return ""
}

// PinHost returns the name of the TLSA records for a port of a host. For a wildcard that is the wildcard itself, since
// no label can stand before one, and it answers for the names of ports too.
func PinHost(host string, port uint16) string {
	if strings.HasPrefix(host, "*.") {
		return host
	}
	return fmt.Sprintf("_%d._tcp.%s", port, host)
}

// The usages of a TLSA record that need no public authority. The other two do, and no such authority signs for .ark.
const (
	OwnAuthority = 2 // DANE-TA
	ServersKey   = 3 // DANE-EE
)

func isUsable(pin *dns.TLSA) bool {
	return (pin.Usage == OwnAuthority || pin.Usage == ServersKey) && pin.Selector <= 1 && pin.MatchingType <= 2
}

// Keys are those that a visitor of one port of a host accepts.
type Keys struct {
	Pins  []*dns.TLSA // all usable; none if the Party's answer is Unread
	Party Party       // who has chosen them; zero if a visitor accepts no key
	// Hosts are the host and the aliases' targets, up to the one that has the pins.
	Hosts []string
	// Why follows "has published no key", if there is no Party.
	Why string
}

// An Asker answers questions about any host under .ark.
type Asker func(host string, qtype uint16) (Answer, error)

// Keys returns a host's keys as far as this name decides them.
func (s *Served) Keys(host string, port uint16) Keys {
	keys, _ := FindKeys(func(host string, qtype uint16) (Answer, error) { // A visitor accepts no key after an error.
		if name := Registered(host); name != s.Name {
			return Answer{Party: Party{Name: name}, Unread: true}, nil
		}
		return s.Ask(host, qtype), nil
	}, host, port)
	return keys
}

// FindKeys returns the keys for a port of a host. An alias gets its target's only if it is proven to have none of its
// own. RFC 7671 prefers the target's, but then whoever runs or claims the target could overrule the owner.
func FindKeys(ask Asker, host string, port uint16) (keys Keys, _ error) {
	keys.Why = fmt.Sprintf("for port %d", port)
	for range MaxAliases {
		keys.Hosts = append(keys.Hosts, host)
		pins, isOwn, err := ask.pins(host, port)
		if err != nil {
			return keys, err
		} else if isOwn || pins.exists() {
			return ask.accept(keys, pins)
		}
		alias, err := ask(host, dns.TypeA)
		if err != nil || !isUnderApex(alias.Target) {
			return keys, err
		}
		host = alias.Target
	}
	return keys, ErrTooLong
}

func isUnderApex(host string) bool { return host != Apex && Within(host, Apex) }

func (a Answer) exists() bool { return len(a.Set) > 0 || a.Unread }

// pins returns what the name of a host's pins leads to. isOwn says that somebody has put pins or an alias at that name.
// The host then has no other keys, even if that alias leads to none, or out of .ark, where nothing can be proven.
func (ask Asker) pins(host string, port uint16) (pins Answer, isOwn bool, err error) {
	first, err := ask(PinHost(host, port), dns.TypeTLSA)
	if err != nil || first.Target == "" {
		return first, first.exists(), err
	}
	pins = first
	for left := MaxAliases; err == nil && isUnderApex(pins.Target); left-- {
		if left == 1 {
			return pins, false, ErrTooLong
		}
		pins, err = ask(pins.Target, dns.TypeTLSA)
	}
	if err != nil {
		return pins, false, err
	}
	alias, err := ask(host, dns.TypeA)
	switch {
	case alias.Target != "" && (first.Target == alias.Target || first.Target == PinHost(alias.Target, port)):
		return pins, false, err // The wildcard or DNAME that makes the host an alias has answered for its port too.
	case first.byWildcard && (pins.Party != first.Party || !pins.leadsSomewhere()):
		return Answer{}, false, err // A wildcard for other hosts must not take this one's key away, or let another party choose it.
	}
	return pins, true, err
}

// accept completes keys with the pins that were found for the last of its hosts.
//
// Pins are by port, but a browser's cookies are by host. So an alias that has pins for any port takes none from another
// party, who could otherwise open some other port and be sent the cookies.
func (ask Asker) accept(keys Keys, pins Answer) (Keys, error) {
	for _, host := range keys.Hosts[:len(keys.Hosts)-1] {
		alias, err := ask(host, dns.TypeA)
		if err != nil {
			return keys, err
		} else if pins.Party == alias.Party || pins.Party == (Party{Name: alias.Party.Name}) {
			continue
		}
		isPinned := alias.hasPins
		if alias.Party.Cut != "" {
			if _, isPinned, err = ask.pins(host, webPort); err != nil {
				return keys, err
			}
		}
		if isPinned {
			keys.Why += fmt.Sprintf(": %s has keys for another port, so those of %v do not count", host, pins.Party)
			return keys, nil
		}
	}
	for _, rr := range pins.Set {
		if pin, ok := rr.(*dns.TLSA); ok && isUsable(pin) {
			keys.Pins = append(keys.Pins, pin)
		}
	}
	switch {
	case len(keys.Pins) > 0 || pins.Unread:
		keys.Party, keys.Why = pins.Party, ""
	case len(pins.Set) > 0:
		keys.Why = "in a form that is checked here: a TLSA record must have the usage 2 or 3"
	default:
		keys.Why += ": the alias in the place of its TLSA record leads to none under .ark"
	}
	return keys, nil
}

package zone

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// An Effect is what a write does to a name's visitors, besides what its text shows. Each line is for a user to read.
type Effect struct {
	// Futile lists the records that the write adds and that would not be served, and its pins that no visitor could
	// use. Every writer refuses such a write.
	Futile []string
	// Harms lists whatever else would stop being served, or come under another party's key. A writer shows that and
	// needs a yes. One that cannot ask refuses.
	Harms []string
	// Replaced lists the manager's records that the write is plainly meant to end, since it dismisses that manager or
	// gives the same host a record of the same type.
	Replaced []string
}

// Err is for a writer that cannot ask. It returns nil if the write may go ahead.
func (e Effect) Err() error {
	if lines := slices.Concat(e.Futile, e.Harms); len(lines) > 0 {
		return errors.New(strings.Join(lines, "; "))
	}
	return nil
}

// A comparison is the work of Compare.
type comparison struct {
	Effect
	before, after  *Served
	writer         Party
	added, removed Records // in the text that the write changes
}

// Compare judges a write by what a name serves before and after it. The write changes the name's own text, or the
// included one if byManager is set.
func Compare(before, after *Served, byManager bool) Effect {
	c := &comparison{before: before, after: after, writer: Party{Name: after.Name, Managed: byManager}}
	had, has := before.own.all(), after.own.all()
	if byManager {
		had, has = before.offered.all(), after.offered.all()
	}
	c.added, c.removed = has.lackedBy(had), had.lackedBy(has)
	for _, rr := range c.added {
		c.judgeAdded(rr)
	}
	keepsManager := before.own.include == after.own.include
	for _, rr := range before.Written().lackedBy(after.Records).lackedBy(c.removed) {
		c.judgeLost(rr, keepsManager)
	}
	// Where both texts have a name server, the owner's pin counts for both.
	for _, rr := range after.Records.lackedBy(c.added) {
		if ns, ok := rr.(*dns.NS); ok && slices.Contains(before.Lapsed, ns.Ns) && keepsManager {
			note(&c.Harms, "%s, which has lapsed, would be served again, and lead to the present owner of %s", describe(rr), Registered(ns.Ns))
		}
	}
	if keepsManager {
		c.judgeKeys()
	}
	return c.Effect
}

// lackedBy returns those of rs that others does not have, whatever their TTLs.
func (rs Records) lackedBy(others Records) Records {
	return rs.where(func(rr dns.RR) bool { return !others.Has(rr) })
}

func describe(rr dns.RR) string {
	return fmt.Sprintf("%s %s %s", rr.Header().Name, rrtext.TypeName(rr.Header().Rrtype), rrtext.ValueOf(rr))
}

func note(lines *[]string, format string, args ...any) {
	if line := fmt.Sprintf(format, args...); !slices.Contains(*lines, line) {
		*lines = append(*lines, line)
	}
}

// WhyUnserved says why a record of one of the two texts is not served.
func (s *Served) WhyUnserved(rr dns.RR) string {
	if ns, ok := rr.(*dns.NS); ok && slices.Contains(s.Lapsed, ns.Ns) {
		return WhyLapsed(ns.Ns)
	}
	if why := s.objection(s.own.all(), rr); why != "" && !s.own.all().Has(rr) {
		return fmt.Sprintf("the records in %s itself win, and it %s", s.Name, why)
	}
	if rr.Header().Rrtype == dns.TypeDS {
		return "its host has no name server that is served"
	}
	return fmt.Sprintf("a DS record or a delegation in %s hides it", s.Name)
}

// servicePart matches the labels by which a record such as _443._tcp.www or _dmarc.www is about another host.
var servicePart = regexp.MustCompile(`^(_[^.\\]*\.)+`)

func (c *comparison) judgeAdded(rr dns.RR) {
	h := rr.Header()
	// The owner's DS record does its work even while the manager has no delegation, by keeping other records out.
	awaitsDelegation := !c.writer.Managed && c.after.own.loneDS.Has(rr) && c.after.own.include != Include{}
	if !c.after.Records.Has(rr) {
		if !awaitsDelegation {
			note(&c.Futile, "%s would not be served: %s", describe(rr), c.after.WhyUnserved(rr))
		}
		return
	}
	// A wildcard answers only for a host with no record at or under it. Whoever writes another kind of record for a
	// host under their own wildcard gets what any DNS server would give, and tools count on that.
	host := servicePart.ReplaceAllString(h.Name, "")
	if was := c.before.addressOf(host); was.byWildcard && was.leadsSomewhere() && !c.after.addressOf(host).leadsSomewhere() {
		source, _ := c.before.Records.Source(host, c.before.Name+".")
		if (host != h.Name || was.Party != c.writer) && len(c.removed.Types(source)) == 0 {
			note(&c.Harms, "%s would lose its address, since the wildcard %s does not answer for a host with records", host, source)
		}
	}
	if pin, ok := rr.(*dns.TLSA); ok && pinnedHost(h) != "" {
		isUsablePin := func(rr dns.RR) bool { other, ok := rr.(*dns.TLSA); return ok && isUsable(other) }
		leadsHere := func(rr dns.RR) bool { alias, ok := rr.(*dns.CNAME); return ok && alias.Target == h.Name }
		if !c.after.addressOf(pinnedHost(h)).leadsSomewhere() && !slices.ContainsFunc(c.after.Records, leadsHere) {
			note(&c.Futile, "no visitor could use %s, since %s would have no address", describe(pin), pinnedHost(h))
		} else if !slices.ContainsFunc(c.after.Records.Set(h.Name, dns.TypeTLSA), isUsablePin) {
			note(&c.Futile, "no visitor could use %s: it must begin with 2 or 3, then 0 or 1, then 0, 1 or 2", describe(pin))
		}
	}
}

// addressOf returns the answer that tells a visitor where a host is.
func (s *Served) addressOf(host string) Answer {
	if a := s.Ask(host, dns.TypeA); a.leadsSomewhere() {
		return a
	}
	return s.Ask(host, dns.TypeAAAA)
}

func (a Answer) leadsSomewhere() bool { return a.exists() || a.Target != "" }

// judgeLost is for a record that is no longer served, although the write has not removed it.
func (c *comparison) judgeLost(rr dns.RR, keepsManager bool) {
	h := rr.Header()
	isManagers := slices.Contains(c.before.managed, rr)
	switch {
	case isManagers && !c.writer.Managed && (!keepsManager || len(c.added.Set(h.Name, h.Rrtype)) > 0):
		note(&c.Replaced, "%s", describe(rr))
	case h.Rrtype == dns.TypeDS && len(c.removed.Set(h.Name, dns.TypeNS)) > 0: // It goes with its delegation.
	case isManagers:
		note(&c.Harms, "%s, which the manager has set, would no longer be served", describe(rr))
	case keepsManager:
		note(&c.Harms, "%s would no longer be served", describe(rr))
	}
}

// judgeKeys finds the hosts whose keys the write would leave to somebody else, or to nobody, without saying so.
func (c *comparison) judgeKeys() {
	all := slices.Concat(c.before.Records, c.after.Records)
	ports := all.ports()
	for _, host := range all.hosts() {
		if !c.before.addressOf(host).leadsSomewhere() || !c.after.addressOf(host).leadsSomewhere() {
			continue
		}
		for _, port := range ports[:min(len(ports), maxPortsJudged)] {
			if c.judgePort(host, port) {
				break
			}
		}
	}
}

// hosts returns those that a visitor may ask for.
func (rs Records) hosts() (hosts []string) {
	for _, rr := range rs {
		if h := rr.Header(); locatesHost(h) && !servicePart.MatchString(h.Name) && !slices.Contains(hosts, h.Name) {
			hosts = append(hosts, h.Name)
		}
	}
	return hosts
}

// ports returns the web's port, and each other that some host has pins for.
func (rs Records) ports() []uint16 {
	ports := []uint16{webPort}
	for _, rr := range rs {
		label, _, _ := strings.Cut(strings.TrimPrefix(rr.Header().Name, "_"), ".")
		if port, err := strconv.ParseUint(label, 10, 16); err == nil && pinnedHost(rr.Header()) != "" && !slices.Contains(ports, uint16(port)) {
			ports = append(ports, uint16(port))
		}
	}
	return ports
}

// maxPortsJudged bounds the work that a manager can give an owner's writes. The owner's own ports come first.
const maxPortsJudged = 16

// judgePort reports whether it has found a harm.
func (c *comparison) judgePort(host string, port uint16) bool {
	was, is := c.before.Keys(host, port), c.after.Keys(host, port)
	if is.Party == was.Party || is.Party == c.writer || c.redirects(is.Hosts, port) {
		return false
	} else if is.Party != (Party{}) {
		note(&c.Harms, "visitors of %s on port %d would accept a key that is chosen by %v", host, port, is.Party)
		return true
	}
	isRemoved := func(pin *dns.TLSA) bool { return c.removed.Has(pin) }
	if len(was.Pins) == 0 || slices.ContainsFunc(was.Pins, isRemoved) || c.unlinks(was.Hosts, port) {
		return false
	}
	note(&c.Harms, "visitors of %s on port %d would find no key", host, port)
	return true
}

// redirects reports whether the write adds an alias or a delegation for one of some hosts, or for its pins. Its writer
// has then chosen who answers.
func (c *comparison) redirects(hosts []string, port uint16) bool {
	return c.after.hasLink(c.added, hosts, port)
}

// unlinks reports whether the write removes such a record.
func (c *comparison) unlinks(hosts []string, port uint16) bool {
	return c.before.hasLink(c.removed, hosts, port)
}

func (s *Served) hasLink(among Records, hosts []string, port uint16) bool {
	for _, host := range hosts {
		for _, name := range []string{host, PinHost(host, port)} {
			if !Within(name, s.Name+".") {
				continue
			}
			source, _ := s.Records.Source(name, s.Name+".")
			if len(among.Set(source, dns.TypeCNAME)) > 0 || among.Cut(name) != "" || among.Redirect(name) != nil {
				return true
			}
		}
	}
	return false
}

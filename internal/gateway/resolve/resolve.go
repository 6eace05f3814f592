// Package resolve finishes the answers that an authoritative gateway leaves to a resolver, for programs that have none of
// their own. It follows owners' delegations, and passes names outside .ark to an upstream resolver.
//
// Each server is believed only about its own names. Whenever a CNAME leads to another name, that name is asked afresh, so
// neither an owner's server nor the upstream can speak for a name in the registry. Nothing is cached or validated here;
// signatures are passed on for a client that validates.
package resolve

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// maxSteps bounds the questions that one query can cause, to the gateway and to other servers together. Owners choose the
// CNAMEs and name servers, so without it one query could start any amount of work.
const maxSteps = 40

const (
	// maxServers is how many of a zone's name servers are considered, and how many addresses of each. A referral could otherwise name one
	// server a thousand times, and give it a thousand addresses.
	maxServers = 16
	// maxChain bounds the records that lead to an answer, with their signatures and proofs.
	maxChain = 128
)

var errTooLong = errors.New("it takes too many steps to resolve")

// A Resolver is safe for concurrent use.
type Resolver struct {
	// Gateway answers a query under .ark from the registry, as an authoritative server does.
	Gateway  func(context.Context, *dns.Msg) (*dns.Msg, error)
	Upstream Upstream

	large atomic.Int32 // see budget
}

// A Question is what a client wants to know.
type Question struct {
	Name             string // absolute, and in lower case
	Type             uint16
	DNSSEC           bool // the DO bit
	CheckingDisabled bool

	// neededBy lists the zones that wait for this answer, if it is the address of a name server. A host in one of those
	// zones is not looked up. That would only go round in a circle, and use up the steps that another server needs.
	neededBy []string
}

// Resolve returns a message whose code, answer and authority sections are the whole answer to q. If the caller has the
// gateway's reply to q already, it passes that as first, which saves a lookup.
func (r *Resolver) Resolve(ctx context.Context, q Question, first *dns.Msg) (*dns.Msg, error) {
	t, end := r.begin(ctx)
	defer end()
	return t.resolve(q, first)
}

// Ask returns the reply of the one server that is responsible for q.Name, as that sent it. It follows delegations but no alias, so it is
// for a caller that validates each link of a chain by itself.
func (r *Resolver) Ask(ctx context.Context, q Question) (*dns.Msg, error) {
	t, end := r.begin(ctx)
	defer end()
	reply, _, err := t.ask(q, nil)
	return reply, err
}

// begin returns a task, and a function that ends its lookups of servers that were not needed after all.
func (r *Resolver) begin(ctx context.Context) (_ *task, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	t := &task{Resolver: r, ctx: ctx, budget: budget{large: &r.large}}
	return t, func() {
		t.budget.close()
		cancel()
	}
}

// A task is the work for one query. Its lookups of name servers share its steps and its budget, and may run at once.
type task struct {
	*Resolver
	ctx    context.Context
	steps  atomic.Int32
	budget budget
}

func (t *task) step() error {
	if t.steps.Add(1) > maxSteps {
		return errTooLong
	}
	return t.ctx.Err()
}

// resolve follows a chain of CNAMEs from one source to the next.
func (t *task) resolve(q Question, first *dns.Msg) (*dns.Msg, error) {
	whole := new(dns.Msg)
	for {
		reply, speaksFor, err := t.ask(q, first)
		if err != nil {
			return nil, err
		}
		chain, end, complete := follow(reply, q, speaksFor)
		whole.Answer = append(whole.Answer, chain...)
		for _, rr := range reply.Ns {
			// Drop the root's records. The upstream follows an alias into .ark by itself, and the root's proof that
			// there is no .ark would contradict our answer.
			if !inRegistry(q.Name) && inRegistry(end) && dns.CountLabel(owner(rr)) <= 1 {
				continue
			}
			// Keep the proofs that a wildcard applies from every link of the chain, but only the last SOA record.
			if kind := typeOf(rr); speaksFor(owner(rr)) && (kind == dns.TypeNSEC || kind == dns.TypeNSEC3 || complete && kind == dns.TypeSOA) {
				whole.Ns = append(whole.Ns, rr)
			}
		}
		if complete {
			whole.Rcode = reply.Rcode
			return whole, nil
		}
		if len(whole.Answer)+len(whole.Ns) > maxChain {
			return nil, errTooLong
		}
		q.Name, first = end, nil
	}
}

// ask gets the reply of whoever is responsible for q.Name, and says which names that source may speak for.
func (t *task) ask(q Question, reply *dns.Msg) (_ *dns.Msg, speaksFor func(name string) bool, err error) {
	if !inRegistry(q.Name) {
		reply, err = t.askUpstream(q)
		return reply, func(name string) bool { return !inRegistry(name) }, err
	}
	if reply == nil {
		if err := t.step(); err != nil {
			return nil, nil, err
		}
		reply, err = t.Gateway(t.ctx, q.message(false))
	}
	cut := zone.Apex
	for err == nil && !reply.Authoritative {
		deeper := referral(reply, cut, q.Name)
		reply, err = t.askOwner(q, reply, cut, deeper)
		cut = deeper
	}
	return reply, func(name string) bool { return zone.Within(name, cut) }, err
}

// follow takes from a reply the records that lead from q.Name to the answer, as far as the reply's source has authority
// for them. If that does not complete the answer, end is the name to ask about next.
func follow(reply *dns.Msg, q Question, speaksFor func(string) bool) (chain []dns.RR, end string, complete bool) {
	// The records are grouped by owner first, or each link of a long chain would cost a pass over a large reply.
	records, redirections := map[string][]dns.RR{}, map[string][]dns.RR{}
	for _, rr := range reply.Answer {
		name := owner(rr)
		records[name] = append(records[name], rr)
		if typeOf(rr) == dns.TypeDNAME && speaksFor(name) {
			redirections[name] = append(redirections[name], rr)
		}
	}
	end = q.Name
	for passed := []string{end}; ; passed = append(passed, end) {
		for above := zone.Parent(end); above != "" && len(redirections) > 0; above = zone.Parent(above) {
			chain = append(chain, redirections[above]...)
			delete(redirections, above)
		}
		next, found := "", false
		for _, rr := range records[end] {
			switch kind := typeOf(rr); {
			case kind == q.Type || q.Type == dns.TypeANY || q.Type == dns.TypeRRSIG:
				found = true
			case kind == dns.TypeCNAME:
				if alias, ok := rr.(*dns.CNAME); ok {
					next = strings.ToLower(alias.Target)
				}
			default:
				continue
			}
			chain = append(chain, rr)
		}
		switch {
		case found:
			return chain, end, true
		case next == "":
			// After a CNAME, a reply with no SOA denies nothing: the name may belong to another server.
			return chain, end, end == q.Name || slices.ContainsFunc(reply.Ns, func(rr dns.RR) bool { return rr.Header().Rrtype == dns.TypeSOA })
		case q.Type == dns.TypeDS && inRegistry(next) && !speaksFor(zone.Parent(next)): // The DS records of a zone's top are its parent's to give.
			return chain, next, false
		case !speaksFor(next) || slices.Contains(passed, next) || len(chain) > maxChain:
			return chain, next, false
		}
		end = next
	}
}

// referral returns the zone to which a server of the zone cut refers a query for name, or "" if that is no closer.
func referral(reply *dns.Msg, cut, name string) string {
	for _, rr := range reply.Ns {
		if deeper := owner(rr); rr.Header().Rrtype == dns.TypeNS && deeper != cut && zone.Within(deeper, cut) && zone.Within(name, deeper) {
			return deeper
		}
	}
	return ""
}

// askOwner puts q to the servers of the zone cut, to which a server of the zone parent has referred it.
func (t *task) askOwner(q Question, referring *dns.Msg, parent, cut string) (*dns.Msg, error) {
	useful := func(reply *dns.Msg) bool { return reply.Authoritative || referral(reply, cut, q.Name) != "" }
	glue, unglued := serversOf(referring, parent, cut)
	var lookups []Question
	neededBy := append(slices.Clip(q.neededBy), cut)
	for _, host := range unglued {
		if !slices.ContainsFunc(neededBy, func(waiting string) bool { return zone.Within(host, waiting) }) {
			lookups = append(lookups, Question{Name: host, Type: dns.TypeA, neededBy: neededBy}, Question{Name: host, Type: dns.TypeAAAA, neededBy: neededBy})
		}
	}
	reply, err := t.exchange(q.message(false), glue, lookups, useful)
	if err != nil {
		return nil, fmt.Errorf("the servers of %s: %w", cut, err)
	}
	return reply, nil
}

// serversOf returns the addresses that a referral gives for the servers of the zone cut, and the servers that it gives none for.
func serversOf(referring *dns.Msg, parent, cut string) (glue []netip.AddrPort, unglued []string) {
	var hosts []string
	for _, rr := range referring.Ns {
		if ns, ok := rr.(*dns.NS); ok && len(hosts) < maxServers && owner(rr) == cut {
			hosts = append(hosts, strings.ToLower(ns.Ns))
		}
	}
	known := map[string][]dns.RR{}
	for _, rr := range referring.Extra {
		if host := owner(rr); slices.Contains(hosts, host) {
			known[host] = append(known[host], rr)
		}
	}
	for _, host := range hosts {
		if len(known[host]) > 0 && zone.Within(host, parent) {
			glue = append(glue, servers(known[host])...)
		} else {
			unglued = append(unglued, host)
		}
	}
	return glue, unglued
}

// unrouted are the addresses that the Internet does not carry and that networks use inside, besides those that are called private.
var unrouted = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"), netip.MustParsePrefix("fec0::/10"),
}

// translated addresses end in the IPv4 address that they lead to (RFC 6052).
var translated = netip.MustParsePrefix("64:ff9b::/96")

// IsPublic reports whether an address is on the Internet, and not on this machine or inside a network.
func IsPublic(addr netip.Addr) bool {
	if translated.Contains(addr) {
		addr, _ = netip.AddrFromSlice(addr.AsSlice()[12:])
	}
	return addr.IsGlobalUnicast() && !addr.IsPrivate() && !slices.ContainsFunc(unrouted, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// servers returns the first addresses in records. It leaves out those that would let an owner aim queries at this
// machine or its own network.
func servers(records []dns.RR) (addrs []netip.AddrPort) {
	for _, rr := range records {
		if addr := Address(rr); IsPublic(addr) {
			addrs = append(addrs, netip.AddrPortFrom(addr, port))
		}
		if len(addrs) == maxServers {
			break
		}
	}
	return addrs
}

// Address returns that of an A or AAAA record, and the zero address for any other. An IPv4 address in an AAAA record is returned as IPv4.
func Address(rr dns.RR) (addr netip.Addr) {
	switch rr := rr.(type) {
	case *dns.A:
		addr, _ = netip.AddrFromSlice(rr.A)
	case *dns.AAAA:
		addr, _ = netip.AddrFromSlice(rr.AAAA)
	}
	return addr.Unmap()
}

func (t *task) askUpstream(q Question) (*dns.Msg, error) {
	addrs, err := t.Upstream.addresses()
	if err != nil {
		return nil, err
	}
	// A server that does not recurse for us sends a referral, or nothing. That would pass for a proof that the name has no such record.
	useful := func(reply *dns.Msg) bool {
		hasSOA := slices.ContainsFunc(reply.Ns, func(rr dns.RR) bool { return rr.Header().Rrtype == dns.TypeSOA })
		return reply.RecursionAvailable || reply.Authoritative || reply.Rcode != dns.RcodeSuccess || len(reply.Answer) > 0 || hasSOA
	}
	reply, err := t.exchange(q.message(true), addrs, nil, useful)
	if err != nil {
		return nil, fmt.Errorf("the upstream resolver: %w", err)
	}
	return reply, nil
}

func (q Question) message(recursive bool) *dns.Msg {
	m := new(dns.Msg).SetQuestion(q.Name, q.Type).SetEdns0(maxUDP, q.DNSSEC)
	m.RecursionDesired, m.CheckingDisabled = recursive, q.CheckingDisabled
	return m
}

func inRegistry(name string) bool { return zone.Within(name, zone.Apex) }

func owner(rr dns.RR) string { return strings.ToLower(rr.Header().Name) }

// typeOf counts a signature as of the type that it covers.
func typeOf(rr dns.RR) uint16 {
	if sig, ok := rr.(*dns.RRSIG); ok {
		return sig.TypeCovered
	}
	return rr.Header().Rrtype
}

// Package dane finds where a .ark site is, and which keys its server may have (RFC 6698 and RFC 7671). The keys are TLSA records, called
// pins here. Each is proven, either by a fresh lookup in the registry or by DNSSEC from a DS record that such a lookup has proven.
//
// Addresses need no proof, since a false one leads to a server that lacks the key.
package dane

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/resolve"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

// These bound the work for one visit. Owners choose the aliases, the name servers and the signatures, so without them
// one visit could start any amount of work.
const (
	maxNames     = 16  // that are looked up in the registry
	maxQuestions = 64  // to the registry's records and to owners' servers
	maxChecks    = 128 // of signatures
)

// The errors of Find match these where they apply.
var (
	ErrUnowned   = errors.New("has no owner")
	ErrNoProof   = errors.New("cannot be looked up")
	ErrNoAddress = errors.New("has no address")
	ErrNoPin     = errors.New("has published no key")
	ErrUnsigned  = errors.New("is not proven by DNSSEC")

	errTooLong = zone.ErrTooLong
)

// A Finder finds sites and their pins. It caches nothing, so a key that has been replaced is refused from then on. It
// is safe for concurrent use.
type Finder struct {
	// Serve returns what a registered name serves, proven fresh. It reports a name with no owner by nil, and not by an error.
	Serve func(ctx context.Context, name string) (*zone.Served, error)
	// Upstream finds the name servers of a delegated name, if those are outside .ark.
	Upstream resolve.Upstream
}

// A Site is where one port of a host is, and how to recognise its server.
type Site struct {
	Addrs []netip.Addr
	Pins  []*dns.TLSA // at least one, and all usable
	// Names are the host and the aliases' targets up to the one that has the pins. An authority's certificate may be for any of them.
	Names []string
}

// Find takes a host under .ark, in lower case and with no final dot. It looks each registered name up once.
func (f *Finder) Find(ctx context.Context, host string, port uint16) (*Site, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &search{Finder: f, ctx: ctx}
	s.resolver = &resolve.Resolver{Gateway: s.answer, Upstream: f.Upstream}
	var v4, v6 []netip.Addr
	var v4Err, v6Err error
	var finding sync.WaitGroup
	finding.Go(func() { v4, v4Err = s.addresses(host+".", dns.TypeA) })
	finding.Go(func() { v6, v6Err = s.addresses(host+".", dns.TypeAAAA) })
	site, err := s.pins(host+".", port)
	if err != nil && !errors.Is(err, ErrNoPin) {
		return nil, err
	}
	if finding.Wait(); len(v4)+len(v6) == 0 {
		return nil, cmp.Or(v4Err, v6Err, fmt.Errorf("%s %w", host, ErrNoAddress))
	} else if err != nil {
		return nil, err
	}
	for i := range max(len(v4), len(v6)) { // The families take turns, since a network may carry only one.
		site.Addrs = append(site.Addrs, v4[min(i, len(v4)):min(i+1, len(v4))]...)
		site.Addrs = append(site.Addrs, v6[min(i, len(v6)):min(i+1, len(v6))]...)
	}
	return site, nil
}

// A search is the work of one Find.
type search struct {
	*Finder
	ctx      context.Context
	resolver *resolve.Resolver
	names    once[string, *zone.Served]
	replies  once[dns.Question, *reply]
	keys     once[string, []*dns.DNSKEY] // by zone
	checks   atomic.Int32
}

// pins returns a site's pins, without its addresses.
func (s *search) pins(host string, port uint16) (*Site, error) {
	keys, err := zone.FindKeys(s.provenAnswer, host, port)
	if err != nil {
		return nil, err
	} else if len(keys.Pins) == 0 {
		return nil, fmt.Errorf("%s %w %s", plain(host), ErrNoPin, keys.Why)
	}
	site := &Site{Pins: keys.Pins}
	for _, name := range keys.Hosts {
		site.Names = append(site.Names, plain(name))
	}
	return site, nil
}

// provenAnswer is a zone.Asker. It proves all that a key may depend on, which an address does not.
func (s *search) provenAnswer(name string, qtype uint16) (zone.Answer, error) {
	served, err := s.served(name)
	if err != nil {
		return zone.Answer{}, err
	}
	a := served.Ask(name, qtype)
	if !a.Unread {
		return a, nil
	}
	r, err := s.ask(name, qtype)
	if err != nil {
		return a, err
	}
	if a.Unread, a.Target = false, r.target; r.target == "" {
		a.Set = r.set
	}
	if qtype == dns.TypeTLSA || zone.Within(r.target, zone.Apex) {
		err = s.prove(r)
	}
	return a, err
}

// addresses follows aliases to a host's addresses of one family.
func (s *search) addresses(host string, qtype uint16) ([]netip.Addr, error) {
	for range zone.MaxAliases {
		if !zone.Within(host, zone.Apex) {
			return net.DefaultResolver.LookupNetIP(s.ctx, map[uint16]string{dns.TypeA: "ip4", dns.TypeAAAA: "ip6"}[qtype], host)
		}
		r, err := s.ask(host, qtype)
		if err != nil {
			return nil, err
		} else if r.target == "" {
			return addressesIn(r.set), nil
		}
		host = r.target
	}
	return nil, errTooLong
}

func addressesIn(set []dns.RR) (addrs []netip.Addr) {
	for _, rr := range set {
		if addr := resolve.Address(rr); addr.IsValid() {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

func plain(name string) string { return strings.TrimSuffix(name, ".") }

// once does the work for each key a single time, however many goroutines want it.
type once[K comparable, V any] struct {
	mu   sync.Mutex
	work map[K]func() (V, error)
}

// do fails if key would be one more than limit.
func (o *once[K, V]) do(key K, limit int, work func() (V, error)) (_ V, err error) {
	o.mu.Lock()
	result := o.work[key]
	if result == nil && len(o.work) < limit {
		if result = sync.OnceValues(work); o.work == nil {
			o.work = map[K]func() (V, error){}
		}
		o.work[key] = result
	}
	o.mu.Unlock()
	if result == nil {
		return *new(V), errTooLong
	}
	return result()
}

package dnsbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/gateway/edns"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/workload"
)

const (
	// updatedNames is how many of the most popular names are updated all the time. Every cache holds those.
	updatedNames = 8
	// Each of samplers asks for one name every sampleEvery at most.
	samplers, sampleEvery = 16, 50 * time.Millisecond
	// updateEvery is how often each of the updatedNames is given a new address.
	updateEvery = 500 * time.Millisecond
)

// A checker adds queries of its own to the load, since dnsperf reads nothing of a reply but its code.
type checker struct {
	*bench
	server           *server
	key              *dns.DNSKEY
	checked, updates atomic.Int64 // right answers, and those of them that followed an update at once

	mu    sync.Mutex
	waits []time.Duration // for each of its queries, those with no answer too
}

var errNoAnswer = errors.New("no answer")

func (b *bench) newChecker(ctx context.Context, s *server) (*checker, error) {
	reply, err := s.ask(ctx, zone.Apex, dns.TypeDNSKEY, false)
	if err != nil {
		return nil, err
	}
	for _, rr := range reply.Answer {
		if key, ok := rr.(*dns.DNSKEY); ok {
			return &checker{bench: b, server: s, key: key}, nil
		}
	}
	return nil, errors.New("it shows no key")
}

func (s *server) ask(ctx context.Context, name string, qtype uint16, signed bool) (*dns.Msg, error) {
	reply, err := dns.ExchangeContext(ctx, new(dns.Msg).SetQuestion(dns.Fqdn(name), qtype).SetEdns0(edns.MaxUDP, signed), s.addr)
	if err != nil || reply.Rcode == dns.RcodeServerFailure {
		return nil, errors.Join(errNoAnswer, err)
	}
	return reply, nil
}

// run returns nil when ctx ends, or the first wrong answer.
func (c *checker) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	repeat := func(every time.Duration, step func() error) {
		group.Go(func() error {
			for next := time.Now().Add(rand.N(every)); cluster.Sleep(ctx, next) && ctx.Err() == nil; {
				next = time.Now().Add(every)
				if err := step(); err != nil && !errors.Is(err, errNoAnswer) {
					return err
				}
			}
			return nil
		})
	}
	for range samplers {
		traffic := c.newTraffic()
		repeat(sampleEvery, func() error { return c.sample(ctx, traffic) })
	}
	for rank := 0; rank < updatedNames && c.server.command != Knot; rank++ {
		repeat(updateEvery, func() error { return c.update(ctx, workload.PreloadName(rank)) })
	}
	return group.Wait()
}

func (c *checker) sample(ctx context.Context, traffic *traffic) error {
	switch name, rank := traffic.draw(); {
	case rank == absent:
		return c.expect(ctx, name, "")
	case rank >= updatedNames:
		return c.expect(ctx, name, c.firstAddress(name))
	}
	return nil
}

// firstAddress returns that which a preloaded name has until it is updated.
func (b *bench) firstAddress(name string) string {
	return strings.Fields(string(b.Cluster.Workload.AppendData(nil, name, 0)))[2]
}

// update gives a name a new address, and demands that of the first query after it is saved.
func (c *checker) update(ctx context.Context, name string) error {
	held, err := c.client.Lookup(ctx, name)
	if err != nil {
		return errNoAnswer
	}
	address := fmt.Sprintf("10.0.%d.%d", byte(held.Record.Version>>8), byte(held.Record.Version))
	if _, err := c.client.Set(ctx, held.Record, []byte("@ A "+address), c.Cluster.Workload.Key(name, 0)); err != nil {
		return errNoAnswer
	}
	if err = c.expect(ctx, name, address); err == nil {
		c.updates.Add(1)
	}
	return err
}

// expect asks for a name's address, which is "" if the name is absent.
func (c *checker) expect(ctx context.Context, name, address string) error {
	signed, began := rand.N(2) == 0, time.Now()
	reply, err := c.server.ask(ctx, name, dns.TypeA, signed)
	c.mu.Lock()
	c.waits = append(c.waits, time.Since(began))
	c.mu.Unlock()
	if err != nil {
		return err
	}
	if err := judge(reply, name+".", address, signed, c.key); err != nil {
		return fmt.Errorf("%w:\n%v", err, reply)
	}
	c.checked.Add(1)
	return nil
}

// slowWait returns the 99th percentile of the waits, once run has returned. dnsperf gives only their mean.
func (c *checker) slowWait() time.Duration {
	if slices.Sort(c.waits); len(c.waits) == 0 {
		return 0
	}
	return c.waits[len(c.waits)*99/100]
}

// judge returns what is wrong with a reply. Each RRset in the lab's zone has one record.
func judge(reply *dns.Msg, name, address string, signed bool, key *dns.DNSKEY) error {
	section := reply.Answer
	if address == "" {
		if section = reply.Ns; reply.Rcode != dns.RcodeNameError || len(reply.Answer) > 0 {
			return errors.New("the name should be absent")
		}
	} else if reply.Rcode != dns.RcodeSuccess || len(section) == 0 || section[0].Header().Name != name || dns.Field(section[0], 1) != address {
		return fmt.Errorf("the address should be %s", address)
	}
	if !signed {
		return nil
	}
	denied := false
	for _, rr := range section {
		signs := func(other dns.RR) bool {
			sig, ok := other.(*dns.RRSIG)
			return ok && sig.ValidityPeriod(time.Now()) && sig.Verify(key, []dns.RR{rr}) == nil
		}
		if rr.Header().Rrtype != dns.TypeRRSIG && !slices.ContainsFunc(section, signs) {
			return errors.New("a record has no good signature")
		}
		denial, ok := rr.(*dns.NSEC3)
		denied = denied || ok && denial.Cover(name)
	}
	if address == "" && !denied {
		return errors.New("no record denies the name")
	}
	return nil
}

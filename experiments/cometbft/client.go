package main

import (
	"bufio"
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/record"
)

// A write is one record on its way. Its results are set before done is called.
type write struct {
	record    *record.Record
	city      int
	phase     int
	at        time.Duration // from the start of the run
	contested bool
	done      func(*write)

	winner  record.Digest
	settled time.Time
}

func (w *write) saved() bool { return w.winner == w.record.Digest() }

// A client is all the owners of one city.
type client struct {
	links  []*link // nearest first
	report *tally

	mu      sync.Mutex
	unsent  bundle
	waiting map[record.Slot][]*write
}

// A link is a connection with a queue of its own, so that one which is slow holds up no other.
type link struct {
	net.Conn
	roundTrip time.Duration
	frames    chan []byte
}

func dialClient(p *plan, city int, t *tally) (*client, error) {
	c := &client{report: t, waiting: map[record.Slot][]*write{}}
	for _, seat := range p.live() {
		if err := awaitListener(p.clientRoute(city, seat), time.Minute); err != nil {
			return nil, err
		}
		conn, err := net.Dial("tcp", p.clientRoute(city, seat))
		if err != nil {
			return nil, err
		}
		l := &link{conn, p.WAN.RoundTrip(city, seat, true), make(chan []byte, 1<<14)}
		if p.Hosts != nil {
			l.roundTrip = roundTrip(conn)
		}
		c.links = append(c.links, l)
		go func() {
			for f := range l.frames {
				l.Write(f) // A broken connection shows as unresolved writes.
			}
		}()
	}
	slices.SortStableFunc(c.links, func(a, b *link) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	go c.send()
	go c.receive()
	return c, nil
}

func (c *client) submit(w *write) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent = append(c.unsent, w.record)
	c.waiting[w.record.Slot()] = append(c.waiting[w.record.Slot()], w)
}

func (c *client) send() {
	for range time.Tick(5 * time.Millisecond) {
		c.mu.Lock()
		n := min(len(c.unsent), maxRecords)
		records := c.unsent[:n]
		c.unsent = c.unsent[n:]
		c.mu.Unlock()
		if n == 0 {
			continue
		}
		c.links[0].frames <- frame(&request{true, records})
		others := frame(&request{false, records})
		for _, l := range c.links[1:] {
			l.frames <- others
		}
	}
}

func (c *client) receive() {
	operators := validators()
	for in := bufio.NewReaderSize(c.links[0], 256<<10); ; {
		var r reply
		if readFrame(in, &r) != nil {
			return
		}
		commit, err := r.Certificate.verify(operators)
		if err != nil {
			c.report.violation(err)
			continue
		}
		c.report.sawBlock(commit)
		for _, o := range r.Outcomes {
			if o.in(&r.Certificate.Summary) {
				c.settle(o.Winner)
			} else {
				c.report.violation(fmt.Errorf("bad path for %s", o.Winner.Name))
			}
		}
	}
}

func (c *client) settle(winner *record.Record) {
	c.mu.Lock()
	writes := c.waiting[winner.Slot()]
	delete(c.waiting, winner.Slot())
	c.mu.Unlock()
	for _, w := range writes {
		w.winner, w.settled = winner.Digest(), time.Now()
		w.done(w)
	}
}

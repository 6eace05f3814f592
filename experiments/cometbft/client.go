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
	conns  []net.Conn // nearest first
	report *tally

	mu      sync.Mutex
	unsent  bundle
	waiting map[record.Slot][]*write
}

func dialClient(p *plan, city int, t *tally) (*client, error) {
	c := &client{report: t, waiting: map[record.Slot][]*write{}}
	live := p.live()
	slices.SortStableFunc(live, func(a, b int) int { return cmp.Compare(p.WAN.RTT[city][a], p.WAN.RTT[city][b]) })
	for _, seat := range live {
		conn, err := net.Dial("tcp", p.clientRelay(city, seat))
		if err != nil {
			return nil, err
		}
		c.conns = append(c.conns, conn)
	}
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
		// A broken connection shows as unresolved writes.
		c.conns[0].Write(frame(&request{true, records}))
		others := frame(&request{false, records})
		for _, conn := range c.conns[1:] {
			conn.Write(others)
		}
	}
}

func (c *client) receive() {
	operators := validators()
	for in := bufio.NewReaderSize(c.conns[0], 256<<10); ; {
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

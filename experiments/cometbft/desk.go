package main

import (
	"bufio"
	"crypto/sha256"
	"log"
	"net"
	"slices"
	"time"

	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/ark-registry/ark/record"
)

const (
	recentBlocks = 16
	// admitEvery gathers records from all connections into batches large enough to verify cheaply.
	admitEvery = 10 * time.Millisecond
)

// A desk takes clients' records to the application, and outcomes back.
type desk struct {
	app    *app
	shelf  *shelf
	store  *store.BlockStore
	inbox  chan bundle
	events chan func() // run in order by one goroutine, which owns the fields below

	height  int64
	waiting map[record.Slot][]outbox
	recent  map[int64]*certified
}

type outbox chan *reply

type certified struct {
	*block
	certificate certificate
}

func newDesk(a *app, records *shelf, blocks *store.BlockStore) *desk {
	d := &desk{app: a, shelf: records, store: blocks, height: blocks.Height(), inbox: make(chan bundle, 8192), events: make(chan func(), 8192),
		waiting: map[record.Slot][]outbox{}, recent: map[int64]*certified{}}
	go d.admit()
	go func() {
		for event := range d.events {
			event()
		}
	}()
	return d
}

func (d *desk) serve(conn net.Conn) {
	out, closed := make(outbox, 1024), make(chan struct{})
	defer close(closed)
	defer conn.Close()
	go func() {
		for {
			select {
			case r := <-out:
				conn.Write(frame(r)) // the reader notices a broken connection
			case <-closed:
				return
			}
		}
	}()
	for in := bufio.NewReaderSize(conn, 64<<10); ; {
		var req request
		if readFrame(in, &req) != nil {
			return
		}
		d.shelf.add(req.Records)
		if d.inbox <- req.Records; req.Answer {
			d.events <- func() { d.watch(out, req.Records) }
		}
	}
}

func (d *desk) admit() {
	var records bundle
	for range time.Tick(admitEvery) {
		for range len(d.inbox) {
			records = append(records, <-d.inbox...)
		}
		records = d.app.admit(records)
		records = records[max(0, len(records)-maxRecords):]
	}
}

// watch answers at once for the slots that are decided, and notes the others.
func (d *desk) watch(out outbox, records bundle) {
	ready := map[int64][]int{}
	d.app.mu.RLock()
	for _, r := range records {
		if p, done := d.app.decided[r.Slot()]; done && p.height <= d.height {
			ready[p.height] = append(ready[p.height], p.index)
		} else if w := d.waiting[r.Slot()]; !slices.Contains(w, out) && len(d.waiting) < maxPending {
			d.waiting[r.Slot()] = append(w, out)
		}
	}
	d.app.mu.RUnlock()
	for height, indexes := range ready {
		d.answer(out, height, indexes)
	}
}

// publish answers everyone who waits for a slot of the block.
func (d *desk) publish(height int64, b *block) {
	d.events <- func() {
		d.height, d.recent[height] = height, d.certify(height, b)
		delete(d.recent, height-recentBlocks)
		ready := map[outbox][]int{}
		for i, r := range b.records {
			for _, out := range d.waiting[r.Slot()] {
				ready[out] = append(ready[out], i)
			}
			delete(d.waiting, r.Slot())
		}
		for out, indexes := range ready {
			d.answer(out, height, indexes)
		}
	}
}

func (d *desk) answer(out outbox, height int64, indexes []int) {
	c := d.recent[height]
	if c == nil {
		c = d.certify(height, must(parseBlock(d.store.LoadBlock(height).Txs.ToSliceOfBytes())))
	}
	r := &reply{Certificate: c.certificate}
	for _, i := range indexes {
		r.Outcomes = append(r.Outcomes, outcome{c.records[i], i, c.tree.Path(i)})
	}
	select {
	case out <- r:
	default: // the client is gone or not reading
	}
}

func (d *desk) certify(height int64, b *block) *certified {
	header := types.SignedHeader{Header: &d.store.LoadBlockMeta(height).Header, Commit: d.store.LoadSeenCommit(height)}
	return &certified{b, certificate{must(header.ToProto().Marshal()), *summarize(b.tree), sha256.Sum256(b.txs[1])}}
}

// must is for errors that only a bug or a damaged disk can cause.
func must[T any](v T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return v
}

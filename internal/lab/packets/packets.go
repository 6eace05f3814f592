// Package packets puts a world-wide network beneath the kernel's own TCP, so that slow start, retransmission and head-of-line
// blocking are real. journal/packets.md has the design.
//
// A whole run lives in one network namespace, which owns every address of 10.0.0.0/8. Its routing sends what one such address
// says to another out of a TUN device. The forwarder reads the packet there, holds or loses it as the link between those two
// hosts would, and writes it back. The namespace has no name, so the kernel removes it with its last process.
package packets

import (
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/roster"
)

// Config describes a network.
type Config struct {
	Matrix *wan.Matrix
	Cities int
	Loss   float64 // the percentage of the packets between cities that are lost, each way
	// Link is how many megabytes the link of an operator or a mirror carries in a second, each way, or 0 for as many as any host's.
	Link float64
}

// Cuts holds, for each operator, the operators that its packets do not reach.
type Cuts [wan.MaxCities]roster.Set

// A Forwarder carries the packets of this process's namespace, until the process ends.
type Forwarder struct {
	links   *links
	workers []*worker

	// These are as the last account left them.
	at     time.Time
	cpu    float64
	missed uint64
}

// Forward makes the network in a namespace that comes from Isolate, and starts to carry its packets.
func Forward(cfg Config) (*Forwarder, error) {
	// The kernel does TCP's receiving inside the workers' writes, so a busy network needs many of them.
	queues, err := createDevice(min(max(runtime.NumCPU()/2, 1), 16))
	if err != nil {
		return nil, err
	}
	runtime.GOMAXPROCS(len(queues) + 1)
	hurry()
	f := &Forwarder{links: newLinks(cfg), at: time.Now()}
	for _, queue := range queues {
		w := &worker{carrier: newCarrier(f.links, queue.write), queue: queue}
		f.workers = append(f.workers, w)
		go w.run(f.at)
	}
	return f, nil
}

// Cut replaces the partition. What is already on its way still arrives.
func (f *Forwarder) Cut(cuts Cuts) { f.links.cuts.Store(&cuts) }

// Account returns what has happened since the last account. One goroutine at a time may call it.
func (f *Forwarder) Account() *report.Packets {
	total := tally{late: new(report.Histogram)}
	for _, w := range f.workers {
		w.mu.Lock()
		total.add(w.tally)
		w.tally = tally{late: new(report.Histogram)}
		w.mu.Unlock()
	}
	now, cpu, missed := time.Now(), report.CPUSeconds(), droppedByDevice()
	account := &report.Packets{
		CongestionControl: congestionControl(), LossPercent: f.links.Loss, Link: f.links.Link,
		Sent: total.sent, Bytes: total.bytes, Lost: total.lost, Cut: total.cut, Overflowed: total.overflowed, Missed: missed - f.missed,
		Operators: total.operators, CPU: cpu - f.cpu, Cores: (cpu - f.cpu) / now.Sub(f.at).Seconds(),
		LateP50: total.late.Quantile(0.5), LateP99: total.late.Quantile(0.99), LateMax: total.late.Quantile(1),
	}
	for _, bytes := range total.offered[:f.links.Cities] {
		rate := func(direction int) float64 { return float64(bytes[direction]) / 1e6 / now.Sub(f.at).Seconds() }
		account.Out, account.In = append(account.Out, rate(outward)), append(account.In, rate(inward))
	}
	f.at, f.cpu, f.missed = now, cpu, missed
	return account
}

// A worker serves one queue of the device. The kernel keeps each connection to one queue, so its packets
// stay in order.
type worker struct {
	queue queue
	mu    sync.Mutex
	*carrier
}

// burst bounds the packets read in a row, so that a flood cannot hold up those that are due.
const burst = 256

// run polls its queue once a tick. Waking the worker for each packet would cost both the sender and the worker more
// than the packet does.
func (w *worker) run(epoch time.Time) {
	clock := func() time.Duration { return time.Since(epoch) }
	buffer := make([]byte, maxFrame)
	for emptyAt := clock(); ; {
		w.mu.Lock()
		empty := false
		for i := 0; i < burst && !empty; i++ {
			size, err := w.queue.read(buffer)
			if err != nil {
				panic(fmt.Errorf("reading the TUN device: %w", err))
			}
			now := clock()
			empty = size == 0
			if empty {
				emptyAt = now
			} else {
				w.send(buffer[:size], now, now-emptyAt)
			}
		}
		w.advance(clock)
		idle := w.next() - clock()
		w.mu.Unlock()
		if empty && idle > 0 {
			sleep(idle)
		}
	}
}

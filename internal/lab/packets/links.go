package packets

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/wan"
)

const (
	// tick is the grain of time. A packet is never early, and should be about one tick late.
	tick = 500 * time.Microsecond
	// byteTime is what a byte takes on a host's link, each way, unless that is narrowed: 1 Gbit/s.
	byteTime = 8 * time.Nanosecond
	// linkQueue is how much a host's link holds before it drops.
	linkQueue = 50 * time.Millisecond
)

// links is the part of the model that all workers share.
type links struct {
	Config
	cuts     atomic.Pointer[Cuts]
	up, down pipes
}

func newLinks(cfg Config) *links {
	l := &links{Config: cfg, up: make(pipes, 1<<24), down: make(pipes, 1<<24)}
	l.cuts.Store(new(Cuts))
	return l
}

// host returns the host at an address, if it is in one of the cities.
func (l *links) host(addr [4]byte) (wan.Host, bool) {
	h, ok := wan.HostAt(addr)
	return h, ok && addr[0] == wan.PacketNetwork && h.City < l.Cities
}

// delay is the time that a packet takes one way.
func (l *links) delay(from, to wan.Host) time.Duration {
	return l.Matrix.RoundTrip(from.City, to.City, from.Kind != wan.Server || to.Kind != wan.Server) / 2
}

// timeFor returns what some bytes take on the link of a host that exchanges them with another. What a host says to itself does not
// cross its link, so that is never narrowed.
func (l *links) timeFor(bytes int, host, other wan.Host) time.Duration {
	if l.Link == 0 || host.Kind != wan.Server || host == other {
		return time.Duration(bytes) * byteTime
	}
	return time.Duration(float64(bytes) / l.Link * float64(time.Microsecond))
}

// isCut reports whether a partition parts two hosts, which it does only to operators.
func (l *links) isCut(from, to wan.Host) bool {
	return from == wan.OperatorHost(from.City) && to == wan.OperatorHost(to.City) && l.cuts.Load()[from.City].Has(to.City)
}

// pipes hold, for each address, the time at which one direction of its link will have sent all that it holds. The array
// is large, but only the pages that are touched take memory, and hosts with low numbers share pages.
type pipes []atomic.Int64

// enter queues a frame that takes so long to send, and returns when its turn comes. It reports false if the queue is full.
func (p pipes) enter(addr [4]byte, takes, now time.Duration) (turn time.Duration, ok bool) {
	free := &p[int(addr[3])<<16|int(addr[1])<<8|int(addr[2])]
	for {
		was := free.Load()
		turn = max(now, time.Duration(was))
		if turn-now > linkQueue {
			return 0, false
		}
		swapped := free.CompareAndSwap(was, int64(turn+takes))
		if swapped {
			return turn, true
		}
	}
}

// The directions of a link.
const (
	outward = iota
	inward
)

// A tally counts packets as they would be on a wire.
type tally struct {
	sent, bytes, lost, cut, overflowed uint64
	late                               *report.Histogram
	operators                          [len(report.Packets{}.Operators)]report.Traffic
	offered                            [wan.MaxCities][2]uint64 // the bytes from each operator, and those for it
}

func (t *tally) add(u tally) {
	t.sent += u.sent
	t.bytes += u.bytes
	t.lost += u.lost
	t.cut += u.cut
	t.overflowed += u.overflowed
	t.late.Merge(u.late)
	for party, traffic := range u.operators {
		t.operators[party].Packets += traffic.Packets
		t.operators[party].Bytes += traffic.Bytes
	}
	for seat, bytes := range u.offered {
		t.offered[seat][outward] += bytes[outward]
		t.offered[seat][inward] += bytes[inward]
	}
}

// countAt counts packets that have crossed a host's link, if that host is an operator.
func (t *tally) countAt(host, other wan.Host, direction, packets, bytes int) {
	if host != wan.OperatorHost(host.City) {
		return
	}
	party := report.WithClients
	if other == wan.OperatorHost(other.City) {
		party = report.WithPeers
	} else if other.Kind == wan.Server {
		party = report.WithMirrors
	}
	t.operators[party].Packets += uint64(packets)
	t.operators[party].Bytes += uint64(bytes)
	t.offered[host.City][direction] += uint64(bytes)
}

// A carrier carries one worker's share of the packets. A packet queues for its sender's link, crosses the world, and queues for
// its receiver's link. The carrier does no I/O and is told the time.
type carrier struct {
	*links
	deliver func(frame)
	tally   tally

	turn               int // the next tick to be handled
	crossing, arriving wheel
	scratch            frame
}

func newCarrier(l *links, deliver func(frame)) *carrier {
	return &carrier{links: l, deliver: deliver, tally: tally{late: new(report.Histogram)}}
}

// send takes a frame that was read at now, and that may have waited for as long as unseen before.
func (l *carrier) send(f frame, now, unseen time.Duration) {
	if !f.isIPv4() {
		return
	}
	from, fromKnown := l.host(f.source())
	to, toKnown := l.host(f.destination())
	if !fromKnown || !toKnown {
		return
	}
	count, bytes := f.onWire()
	l.tally.sent += uint64(count)
	l.tally.bytes += uint64(bytes)
	if from != to {
		l.tally.countAt(from, to, outward, count, bytes)
		l.tally.countAt(to, from, inward, count, bytes)
	}
	if l.isCut(from, to) {
		l.tally.cut += uint64(count)
		return
	}
	leaves, ok := l.up.enter(f.source(), l.timeFor(bytes, from, to), now)
	if !ok {
		l.tally.overflowed += uint64(count)
		return
	}
	journey := parcel{due: leaves + l.delay(from, to), unseen: unseen}
	first := 0 // of the run of packets that have not been lost
	for i := 0; i <= count; i++ {
		lost := i < count && from.City != to.City && rand.Float64()*100 < l.Loss
		if lost {
			l.tally.lost++
		} else if i < count {
			continue
		}
		if first < i {
			journey.frame = f.slice(first, i, &l.scratch)
			l.crossing.put(journey, l.turn)
		}
		first = i + 1
	}
}

// next is when advance will have another tick to handle.
func (l *carrier) next() time.Duration { return time.Duration(l.turn) * tick }

// advance delivers all that is due. Those that queued for a link go first, so that none is overtaken.
func (l *carrier) advance(clock func() time.Duration) {
	hand := func(p parcel) {
		l.deliver(p.frame)
		l.tally.late.Add(clock() - p.due + p.unseen)
	}
	arrive := func(p parcel) {
		count, bytes := p.frame.onWire()
		from, _ := l.host(p.frame.source())
		to, _ := l.host(p.frame.destination())
		turn, ok := l.down.enter(p.frame.destination(), l.timeFor(bytes, to, from), p.due)
		p.due = turn
		switch {
		case !ok:
			l.tally.overflowed += uint64(count)
		case turn <= l.next():
			hand(p)
		default:
			l.arriving.put(p, l.turn)
		}
	}
	for now := clock(); l.next() <= now; l.turn++ {
		l.arriving.take(l.turn, hand)
		l.crossing.take(l.turn, arrive)
	}
}

// A parcel is a frame on its way.
type parcel struct {
	due, unseen time.Duration
	frame       frame
}

// A wheel holds parcels by the tick in which they are due. Each tick's parcels lie in one buffer, which is used again, so a
// steady flow leaves no garbage.
type wheel struct {
	ticks map[int][]byte
	spare [][]byte
}

const parcelHeader = 8 + 8 + 4

// put copies a parcel into the first tick at which it is due, but into none before earliest.
func (w *wheel) put(p parcel, earliest int) {
	if w.ticks == nil {
		w.ticks = map[int][]byte{}
	}
	turn := max(earliest, int((p.due+tick-1)/tick))
	buffer := w.ticks[turn]
	if last := len(w.spare) - 1; buffer == nil && last >= 0 {
		buffer, w.spare = w.spare[last], w.spare[:last]
	}
	buffer = binary.NativeEndian.AppendUint64(buffer, uint64(p.due))
	buffer = binary.NativeEndian.AppendUint64(buffer, uint64(p.unseen))
	buffer = binary.NativeEndian.AppendUint32(buffer, uint32(len(p.frame)))
	w.ticks[turn] = append(buffer, p.frame...)
}

// take removes the parcels of a tick, and visits them in the order in which they were put.
func (w *wheel) take(turn int, visit func(parcel)) {
	buffer := w.ticks[turn]
	if buffer == nil {
		return
	}
	for rest := buffer; len(rest) > 0; {
		due, unseen := binary.NativeEndian.Uint64(rest), binary.NativeEndian.Uint64(rest[8:])
		end := parcelHeader + int(binary.NativeEndian.Uint32(rest[16:]))
		visit(parcel{time.Duration(due), time.Duration(unseen), rest[parcelHeader:end]})
		rest = rest[end:]
	}
	delete(w.ticks, turn)
	w.spare = append(w.spare, buffer[:0])
}

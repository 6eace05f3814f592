package packets

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/roster"
)

const segment, headers = 1448, 52

var (
	here, there = wan.OperatorHost(0), wan.OperatorHost(1)
	client      = wan.Host{Kind: wan.Client}
)

// run returns a frame of so many full TCP packets, each filled with the low byte of its number in the stream.
func run(from, to wan.Host, first, count int) frame {
	f := make(frame, ipAt+headers)
	f[1], f[ipAt], f[ipAt+minIPHeader+12] = 1, 0x45, 8<<4
	binary.NativeEndian.PutUint16(f[4:], segment)
	copy(f[ipAt+12:], from.Addr(wan.PacketNetwork).AsSlice())
	copy(f[ipAt+16:], to.Addr(wan.PacketNetwork).AsSlice())
	binary.BigEndian.PutUint32(f[ipAt+minIPHeader+4:], uint32(first*segment))
	for i := range count {
		f = append(f, bytes.Repeat([]byte{byte(first + i)}, segment)...)
	}
	return f
}

func (f frame) firstNumber() int { return int(binary.BigEndian.Uint32(f[f.tcpAt()+4:])) / segment }

type arrival struct {
	frame
	at time.Duration
}

// A world is a lane between two cities that are 40 ms apart, with a clock of its own.
type world struct {
	*carrier
	now      time.Duration
	arrivals []arrival
}

func newWorld(loss float64) *world {
	w, matrix := new(world), &wan.Matrix{ClientRTT: 10, RTT: [][]float64{{0, 40}, {40, 0}}}
	w.carrier = newCarrier(newLinks(Config{Matrix: matrix, Cities: 2, Loss: loss}), func(f frame) { w.arrivals = append(w.arrivals, arrival{slices.Clone(f), w.now}) })
	return w
}

func (w *world) wait(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += tick {
		w.advance(func() time.Duration { return w.now })
	}
}

func TestAPacketTakesHalfTheRoundTrip(t *testing.T) {
	for _, c := range []struct {
		from, to wan.Host
		want     time.Duration
	}{{here, there, 20 * time.Millisecond}, {client, here, 5 * time.Millisecond}, {there, client, 25 * time.Millisecond}} {
		w := newWorld(0)
		w.send(run(c.from, c.to, 0, 1), 1, 0)
		w.wait(time.Second)
		if len(w.arrivals) != 1 || w.arrivals[0].at != c.want+tick {
			t.Errorf("from %v to %v, not one packet came in the tick after %v", c.from, c.to, c.want)
		}
	}
}

func TestEachPacketOfARunIsLostByItself(t *testing.T) {
	const frames, length = 500, 40
	w := newWorld(10)
	for i := range frames {
		w.send(run(here, there, i*length, length), w.now, 0)
		w.wait(time.Millisecond)
	}
	w.wait(time.Second)
	came, next := 0, 0
	for _, a := range w.arrivals {
		count, _ := a.onWire()
		if a.firstNumber() < next || !bytes.Equal(a.frame[a.payloadAt():], run(here, there, a.firstNumber(), count)[a.payloadAt():]) {
			t.Fatalf("packet %d is out of order, or does not hold its own bytes", a.firstNumber())
		}
		ip := a.frame[ipAt:a.tcpAt()]
		if count < length && (checksum(ip) != 0 || int(binary.BigEndian.Uint16(ip[2:])) != len(a.frame)-ipAt) {
			t.Fatalf("packet %d has a bad IP header", a.firstNumber())
		}
		came, next = came+count, a.firstNumber()+count
	}
	// The margin is seven standard deviations.
	if lost := frames*length - came; lost != int(w.tally.lost) || math.Abs(float64(lost)-frames*length/10) > 300 {
		t.Errorf("%d of %d packets were lost, and %d were counted", lost, frames*length, w.tally.lost)
	}
}

func TestNothingIsLostWithinACity(t *testing.T) {
	w := newWorld(99)
	w.send(run(client, here, 0, 40), 0, 0)
	if w.tally.lost != 0 {
		t.Errorf("%d packets were lost", w.tally.lost)
	}
}

func TestALinkCarriesAGigabitEachWay(t *testing.T) {
	for title, ends := range map[string]func(wan.Host) (from, to wan.Host){
		"up":   func(other wan.Host) (from, to wan.Host) { return here, other },
		"down": func(other wan.Host) (from, to wan.Host) { return other, here },
	} {
		w := newWorld(0)
		for i := range 10_000 {
			from, to := ends(wan.Host{Kind: wan.Mob, Number: i})
			w.send(run(from, to, i, 1), 0, 0)
		}
		w.wait(time.Second)
		fit := 1 + int(linkQueue/(1500*byteTime))
		took := w.arrivals[len(w.arrivals)-1].at - w.arrivals[0].at
		if len(w.arrivals) != fit || int(w.tally.overflowed) != 10_000-fit || (took-linkQueue).Abs() > tick {
			t.Errorf("%s: %d packets came in %v, and %d overflowed", title, len(w.arrivals), took, w.tally.overflowed)
		}
		if !slices.IsSortedFunc(w.arrivals, func(a, b arrival) int { return a.firstNumber() - b.firstNumber() }) {
			t.Errorf("%s: packets overtook each other", title)
		}
	}
}

func TestOnlyTheLinksOfServersAreNarrowed(t *testing.T) {
	const sent, narrow = 200, 1 + int(linkQueue/time.Millisecond) // At 1.5 MB/s a packet takes a millisecond.
	mirror, mob := wan.MirrorHost(0, 1, 2), wan.Host{Kind: wan.Mob}
	for _, c := range []struct {
		from, to wan.Host
		want     int
	}{{here, client, narrow}, {client, here, narrow}, {here, there, narrow}, {client, mirror, narrow}, {here, here, sent}, {mob, client, sent}} {
		w := newWorld(0)
		w.Link = 1.5
		for i := range sent {
			w.send(run(c.from, c.to, i, 1), 0, 0)
		}
		w.wait(time.Second)
		// A few more fit at the far end, since the sender's own link has spread them out.
		if came := len(w.arrivals); came < c.want || came > c.want+3 || came+int(w.tally.overflowed) != sent {
			t.Errorf("from %v to %v, %d packets came in place of %d, and %d overflowed", c.from, c.to, came, c.want, w.tally.overflowed)
		}
	}
}

func TestACutPartsOnlyOperators(t *testing.T) {
	w := newWorld(0)
	w.cuts.Store(&Cuts{0: roster.Set(0).With(1)})
	for i, from := range []wan.Host{here, client, wan.MirrorHost(0, 1, 2)} {
		w.send(run(from, there, i, 1), 0, 0)
	}
	w.wait(time.Second)
	if len(w.arrivals) != 2 || slices.ContainsFunc(w.arrivals, func(a arrival) bool { return a.firstNumber() == 0 }) {
		t.Errorf("%d packets came, and %d were cut", len(w.arrivals), w.tally.cut)
	}
}

func TestLatenessCountsBothTheReadAndTheWrite(t *testing.T) {
	w := newWorld(0)
	w.send(run(here, there, 0, 1), 0, 3*time.Millisecond)
	w.now = 24 * time.Millisecond
	w.wait(tick)
	if late := w.tally.late.Quantile(1); late != 7 {
		t.Errorf("a packet that was read 3 ms late and written 4 ms late counts as %g ms", late)
	}
}

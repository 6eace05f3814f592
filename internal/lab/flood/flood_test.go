//go:build linux

package flood

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

var big = record.HashName("big.ark")

// eachServer runs a test against an operator, and then against the mirror.
func eachServer(t *testing.T, test func(r *rig, addr string)) {
	t.Run("operator", func(t *testing.T) { r := newRig(t); test(r, r.operators[0]) })
	t.Run("mirror", func(t *testing.T) { r := newRig(t); test(r, r.mirror) })
}

// More sources than there are places each take one, and come back when they lose it. Then an operator restarts, and must
// get back in.
func TestConnections(t *testing.T) {
	eachServer(t, func(r *rig, addr string) {
		r.attack(addr, r.limits.Connections*9/8, 1, func(raw net.Conn) {
			conn := r.secure(raw)
			r.write(conn, frames(&wire.Follow{}))
			io.Copy(io.Discard, conn)
		})
		for _, opening := range [][]byte{nil, {22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}} { // silence, and a hello that never ends
			r.attack(addr, r.limits.Connections/16, 1, func(conn net.Conn) {
				r.write(conn, opening)
				io.Copy(io.Discard, conn)
			})
		}
		r.pause(time.Second)
		r.Restart(1)
		r.survive(0)
	})
}

// Nearly every place is taken by a client that asks for megabytes and reads nothing.
func TestSlowReaders(t *testing.T) {
	eachServer(t, func(r *rig, addr string) {
		ask := frames(&wire.Ask{ID: 1, Ask: cert.Ask{Names: slices.Repeat([]record.NameHash{big}, 64)}})
		history := frames(&wire.GetHistory{ID: 2, Slot: record.Slot{Name: big, Version: 1}})
		r.attack(addr, r.limits.Connections/8, 7, func(raw net.Conn) {
			conn := r.secure(raw)
			for range 16 {
				r.write(conn, slices.Concat(ask, slices.Repeat(history, 32)))
				r.pause(100 * time.Millisecond)
			}
			<-r.ctx.Done()
		})
		r.await(r.limits.Connections * 14 * (len(ask) + 32*len(history)))
		r.survive(64 << 20)
	})
}

// Nearly every place is taken by a client that sends all but the end of the largest message, or announces a larger one.
func TestUnfinishedMessages(t *testing.T) {
	eachServer(t, func(r *rig, addr string) {
		size := 1 << 20
		if addr == r.mirror {
			size = 256 << 10
		}
		message := append(binary.BigEndian.AppendUint32(nil, uint32(size)), make([]byte, size-1000)...)
		r.attack(addr, 8, 1, r.repeat(func() []byte { return []byte{0xff, 0xff, 0xff, 0xff} }))
		r.attack(addr, r.limits.Connections/8, 7, func(raw net.Conn) {
			conn := r.secure(raw)
			for ok := r.write(conn, message); ok; ok = r.write(conn, []byte{0}) {
				r.pause(time.Second)
			}
		})
		r.await(r.limits.Connections * 7 / 8 * len(message))
		r.survive(16 << 20)
	})
}

// broadcast sends what next returns, from each of a few sources, to every operator.
func (r *rig) broadcast(sources int, next func() wire.Message) {
	for source := range sources {
		var conns []net.Conn
		for _, addr := range r.operators {
			raw := must(from(3, 1+source)(r.ctx, addr))
			context.AfterFunc(r.ctx, func() { raw.Close() })
			conn := r.secure(raw)
			conns = append(conns, conn)
			r.attackers.Go(func() { io.Copy(io.Discard, conn) })
		}
		r.attackers.Go(func() {
			for r.ctx.Err() == nil {
				message := frames(next())
				for _, conn := range conns {
					r.write(conn, message)
				}
				r.pause(25 * time.Millisecond)
			}
		})
	}
	r.pause(1500 * time.Millisecond)
}

// The forgeries are for the very slots that the honest clients are about to use, and for new names.
func TestBadSignatures(t *testing.T) {
	r := newRig(t)
	current, sealer := must(r.client(from(2, 1)).Lookup(t.Context(), "big.ark")).Record, seal.NewSealer(r.Genesis.ID(), r.Genesis.Roster)
	forge := func(content record.Content, prev *record.Record) *record.Record {
		content.Data = []byte(rand.Text())
		return must(content.Sign(record.Digest{}, prev, r.key)) // for another registry
	}
	r.broadcast(8, func() wire.Message {
		m := &wire.Submit{Envelopes: make([][]byte, 50), Updates: make([][]byte, 50)}
		for i := range 90 {
			claim := forge(record.Content{Name: fmt.Sprintf("honest%d.ark", i), Version: 1, Owner: current.Owner}, nil)
			m.Envelopes = append(m.Envelopes, sealer.Seal(claim))
		}
		for range 10 {
			m.Updates = append(m.Updates, forge(current.Next(), current).Bytes())
		}
		return m
	})
	r.survive(64 << 20)
}

func TestValidClaims(t *testing.T) {
	r := newRig(t)
	var made atomic.Int64
	sealer := seal.NewSealer(r.Genesis.ID(), r.Genesis.Roster)
	r.broadcast(4, func() wire.Message {
		m := new(wire.Submit)
		for len(m.Envelopes) < 64 && made.Load() < 20_000 {
			claim := record.Content{Name: fmt.Sprintf("squat%d.ark", made.Add(1)), Version: 1, Owner: record.Sole(r.key.Public())}
			m.Envelopes = append(m.Envelopes, sealer.Seal(must(claim.Sign(r.Genesis.ID(), nil, r.key))))
		}
		return m
	})
	r.survive(120 << 20)
	t.Logf("%d hostile claims", made.Load())
}

// The sources offer more than a seat may pass on, in envelopes that nobody can open. Those never become due, so operators keep
// each until its tally lapses.
func TestHollowEnvelopes(t *testing.T) {
	r := newRig(t)
	claim := must(record.Content{Name: "hollow.ark", Version: 1, Owner: record.Sole(r.key.Public())}.Sign(r.Genesis.ID(), nil, r.key))
	pattern := seal.NewSealer(r.Genesis.ID(), r.Genesis.Roster).Seal(claim)
	r.broadcast(16, func() wire.Message {
		m := &wire.Submit{Envelopes: make([][]byte, 48)}
		for i := range m.Envelopes {
			m.Envelopes[i] = slices.Clone(pattern)
			rand.Read(m.Envelopes[i][len(pattern)-16:])
		}
		return m
	})
	r.survive(160 << 20)
}

func TestReads(t *testing.T) {
	watch := func() []byte {
		slots := make([]record.Slot, wire.MaxSubmit)
		for i := range slots {
			slots[i] = record.Slot{Name: big, Version: uint64(i)}
			if i%2 == 0 {
				rand.Read(slots[i].Name[:])
			}
		}
		return frames(&wire.Watch{Slots: slots})
	}
	always := func(m wire.Message) func() []byte {
		burst := slices.Repeat(frames(m), 16)
		return func() []byte { return burst }
	}
	eachServer(t, func(r *rig, addr string) {
		floods := []func() []byte{
			always(&wire.Peek{ID: 1, Name: big}),
			always(&wire.GetHistory{ID: 1, Slot: record.Slot{Name: big, Version: 8}}),
			always(&wire.GetPages{ID: 1, Count: 1, Size: 1}),
			always(&wire.Ask{ID: 1, Ask: cert.Ask{Names: make([]record.NameHash, cert.MaxQuestion)}}),
		}
		if addr != r.mirror {
			floods = append(floods, watch)
		}
		for _, next := range floods {
			r.attack(addr, 4, 4, r.repeat(next))
		}
		r.pause(time.Second)
		r.survive(32 << 20)
	})
}

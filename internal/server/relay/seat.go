package relay

import (
	"sync/atomic"

	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Seat is a mirror's standing as one seat: its key, its warrant, and a Relay for each shard.
type Seat struct {
	Key     record.PrivateKey
	Shards  []*Relay
	warrant atomic.Pointer[warrant.Warrant]
}

// NewSeat returns a Seat whose relays refuse everything until they are given a connection.
func NewSeat(key record.PrivateKey, w *warrant.Warrant, shards int, seats roster.Size) *Seat {
	s := &Seat{Key: key}
	s.Renew(w)
	for number := range shards {
		r := New(front.Shard{Number: number, Of: shards, Seats: seats})
		r.key, s.Shards = new(key.Public()), append(s.Shards, r)
	}
	return s
}

// Warrant returns the newest warrant, which may have lapsed.
func (s *Seat) Warrant() *warrant.Warrant { return s.warrant.Load() }

// Renew replaces the warrant with another for the same key.
func (s *Seat) Renew(w *warrant.Warrant) { s.warrant.Store(w) }

// Package gang holds the lab's determined liars: those who work to an aim, with their seats, their mirrors and a mob of
// anonymous addresses, and who leave no evidence. journal/determined-liars.md says what each aim achieves.
//
// The frame should outlast a change of protocol:
//
//	gang.go    a member of the gang: what it knows, when it starts and stops, and the lies that it counts
//	conn.go    its place between the honest code inside and the network
//	voice.go   what its seat says, which never contradicts itself
//	stream.go  the connections that it makes, from its seat and from the mob
//
// The tactics must be rewritten with the protocol, to stay the strongest known. There is one file for each aim, and
// junk.go for what several of them share.
//
// The members need no channel to collude. Each works out the same targets from the list of liars, and signs the same claims.
package gang

import (
	"context"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
)

var aims = []struct{ name string }{{"freeze"}, {"rig"}, {"steal"}, {"delay"}, {"exhaust"}}

// MobAims are the aims that a mob can have without a lying operator. It sees no claims, so it can neither steal nor rig.
var MobAims = []string{"delay", "freeze", "exhaust"}

// Behaviours returns every way to lie: those of package liar, and then the aims.
func Behaviours() []string {
	names := slices.Clone(liar.Behaviours)
	for _, a := range aims {
		names = append(names, a.name)
	}
	return names
}

// IsAim reports whether a behaviour is one of this package's.
func IsAim(behaviour string) bool {
	return !slices.Contains(liar.Behaviours, behaviour) && slices.Contains(Behaviours(), behaviour)
}

// Config is all that one member knows. Its Behaviours may mix aims with those of package liar. A standalone mirror and a
// mob without an operator both have the Seat -1.
type Config struct {
	liar.Config
	// Members is how many share the work in this shard, and Place is this one's number among them, from 0.
	Place, Members int
	// Dial connects from the seat's own machine. Mob has a dialer for each anonymous address that this member commands.
	Dial transport.DialFunc
	Mob  []transport.DialFunc
	// RoundTrip gives the distance between two seats. It may be nil.
	RoundTrip func(from, to int) time.Duration
	// Victims are the names to freeze, besides the roster.
	Victims []string
	// Friend returns the claim that the gang's friend has signed for a race, or nil if it is in no race for that name.
	Friend func(name string) *record.Record
}

// A Member is one process of the gang. Its aims have yet to be written for lanes, and package liar refuses them.
type Member struct{ *liar.Liar }

// New returns a member that is honest until Start.
func New(cfg Config) (*Member, error) {
	l, err := liar.New(cfg.Config)
	return &Member{l}, err
}

// Start begins the attack.
func (m *Member) Start(context.Context) { m.Liar.Start() }

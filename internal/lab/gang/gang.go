// Package gang holds the lab's determined liars. Those of the second core are gone, and those of the third are to come.
package gang

import (
	"context"
	"time"

	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
)

// Config is all that one member knows.
type Config struct {
	liar.Config
	Place, Members int
	Dial           transport.DialFunc
	Mob            []transport.DialFunc
	RoundTrip      func(from, to int) time.Duration
	Victims        []string
	OnClaim        func(*record.Record)
	Friend         func(name string) *record.Record
}

// A Member is one process of the gang.
type Member struct{ *liar.Liar }

// New returns a member that is honest until Start.
func New(cfg Config) (*Member, error) {
	l, err := liar.New(cfg.Config)
	return &Member{l}, err
}

// Start begins the attack.
func (m *Member) Start(context.Context) { m.Liar.Start() }

// MobAims are the aims that a mob can have without a lying operator.
var MobAims []string

// Behaviours returns every way to lie.
func Behaviours() []string { return liar.Behaviours }

// IsAim reports whether a behaviour is one of this package's.
func IsAim(string) bool { return false }

// AimOf returns a behaviour as it is.
func AimOf(behaviour string) string { return behaviour }

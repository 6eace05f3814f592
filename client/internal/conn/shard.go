package conn

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A Shard is the connections to one shard's servers, and what they have shown of the roster and the time. Its Connector, its Reads and
// its Writes each have a lock of their own.
type Shard struct {
	*Pool
	Number    int
	Servers   []*Server // the operators by seat, then the mirrors
	Operators []*Server
	Connector Connector
	Reads     Reads
	Writes    Writes

	proof    atomic.Pointer[Proof]                    // the latest, if there has been one
	claiming atomic.Bool                              // a claim has been made in this shard
	timed    atomic.Pointer[cert.CertifiedCheckpoint] // the newest checkpoint that states a time
}

// Reads is told all that concerns a shard's lookups. Calls come from the goroutines of many connections at once.
type Reads interface {
	// Wake means that a server has connected, has failed to, or has spoken after a probe.
	Wake()
	// Answered and Rebase are called one at a time for each server. After cert.ErrUnknownRoster the answer is shown once more, when
	// the server's rosters have been fetched.
	Answered(*Server, *wire.Answer) error
	Rebase(*Server, *wire.Basis)
	Refused(*Server, *wire.Refusal)
	Full(s *Server, until time.Time)
	Lost(*Server)
	LostStripe(transport.Conn)
	// DropHearsay means that the roster has changed.
	DropHearsay()
}

// Writes is told all that concerns a shard's writes, on the same terms as Reads.
type Writes interface {
	// Stir means that a connection or a proof has come, or has failed to.
	Stir()
	// Superfluous reports whether a message that begins with head is to be dropped unread.
	Superfluous(s *Server, head []byte) bool
	Outcome(*Server, *wire.Outcome) error
	Refused(*Server, *wire.Refusal)
	Full(seat int, m *wire.Refusal, until time.Time)
	Lost(seat int)
	DropHearsay(reseated roster.Set)
}

func (p *Pool) newShard(number int, cfg Config) *Shard {
	sh := &Shard{Pool: p, Number: number}
	for seat := range p.Verifier.Size().All().Seats() {
		sh.Servers = append(sh.Servers, NewServer(sh, seat, ""))
	}
	sh.Operators = sh.Servers
	for _, addr := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(cfg.Mirrors, cfg.Spares)))) {
		s := NewServer(sh, NoSeat, addr)
		s.Spare = !slices.Contains(cfg.Mirrors, addr)
		sh.Servers = append(sh.Servers, s)
	}
	sh.Connector = Connector{shard: sh, races: raceAllowances, dials: dialAllowance, summonses: dialAllowance}
	return sh
}

// Mirrors returns those of the Servers that have no seat.
func (sh *Shard) Mirrors() []*Server { return sh.Servers[len(sh.Operators):] }

// BehindRelays returns the ways to those operators themselves whose seats have relays.
func (sh *Shard) BehindRelays() (operators []*Server) {
	for _, s := range sh.Operators {
		if itself := s.Itself(); itself != s {
			operators = append(operators, itself)
		}
	}
	return operators
}

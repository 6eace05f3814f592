// Package membership decides whether an operator may take part, and whose word counts. It owns the roster that the
// operator signs under, the closing of old ones, the newest header of every seat, the recovery from lost memory, and the
// evidence of lying.
//
// All of it bears on safety. It does no I/O after Open, and reads no clock.
package membership

import (
	"errors"
	"log/slog"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Host is the rest of the operator.
type Host interface {
	// Send passes a message to a peer.
	Send(seat int, m wire.Message)

	// Checkpoint returns the ledger's, or nil while it has none.
	Checkpoint() *cert.CertifiedCheckpoint
	// LedgerReady reports whether the ledger is at rest, at this checkpoint or later.
	LedgerReady(number uint64) bool
	// Reached returns the checkpoint up to which slots have been forgotten. The log's next frame demands it of the ledger.
	Reached() uint64
	// Floor returns the first frame of the log that holds something of a slot that is not yet in the ledger.
	Floor() uint64

	// Resume opens again the slots that the frames tell of. The operator has just become live.
	Resume(frames []signer.Frame)
	// ForgetSlots drops every slot. The operator has found that it has lost its memory.
	ForgetSlots()
	// Vacate forgets a seat's last holder.
	Vacate(seat int)
	// Restate says again what the operator has said in the slots that are open, since a quorum is all of one roster.
	Restate()
}

// Config says whose Membership it is.
type Config struct {
	Verifier *cert.Verifier
	Key      record.PublicKey
	Seat     int
	// Epoch should grow from one start to the next, as the time in seconds does. It helps to pick an unused incarnation.
	Epoch uint64
	Log   *slog.Logger
}

// A Membership is one operator's place among the others.
type Membership struct {
	cfg    Config
	host   Host
	signer *signer.Signer
	self   int
	size   roster.Size

	state     wire.State
	roster    uint64 // the version that it signs under
	open      uint64 // the oldest roster that it has not closed; see closing.go
	unsettled uint64 // the oldest roster that is unsettled for it, as of its last review while live

	peers   [roster.MaxSeats]peer
	unsaved bool // a header has come since the last were stored

	recovery   recovery
	recoveries uint64
	evidence   []*cert.Evidence

	savedRoster   uint64
	savedEvidence int
}

// ErrNoSeat means that the key is in no version of the roster that the Verifier knows.
var ErrNoSeat = errors.New("this key is not in the roster")

// Seat finds the seat that a key holds or last held.
func Seat(v *cert.Verifier, key record.PublicKey) (int, error) {
	for version := v.Roster().Version(); version > 0; version-- {
		if seat, ok := v.RosterAt(version).Seat(key); ok {
			return seat, nil
		}
	}
	return 0, ErrNoSeat
}

// Open starts from what the log and the directory hold. Call Start next, once the Host is ready.
func Open(cfg Config, host Host, s *signer.Signer, memory signer.Memory, fs disk.FS) (*Membership, error) {
	m := &Membership{
		cfg: cfg, host: host, signer: s, self: cfg.Seat, size: cfg.Verifier.Size(),
		roster: memory.Roster, open: memory.Open, savedRoster: 1,
		recovery: recovery{lost: memory.Lost, frames: memory.Frames, checkpoint: memory.Checkpoint},
	}
	if m.roster > cfg.Verifier.Roster().Version() {
		// The file of rosters is damaged. The peers have it, but this operator may not sign as it used to meanwhile.
		m.roster, m.recovery.lost = 1, true
	} else {
		for _, h := range memory.Headers {
			m.peers[h.Seat].newest = h
		}
	}
	return m, m.loadEvidence(fs)
}

// Start catches up with the rosters that the Verifier already knows.
func (m *Membership) Start() {
	m.FollowRoster()
	m.checkSeat()
}

// State returns whether the operator takes part.
func (m *Membership) State() wire.State { return m.state }

// Roster returns the version that the operator signs under.
func (m *Membership) Roster() uint64 { return m.roster }

// Standing returns what the next frame must store, for an operator that has retired the slots up to a checkpoint.
func (m *Membership) Standing(checkpoint uint64) signer.Standing {
	return signer.Standing{Lost: m.recovery.lost, Roster: m.roster, Open: m.open, Checkpoint: checkpoint, Headers: m.Headers()}
}

// saveHeadersAfter is how long an idle operator may hold its peers' newest headers in memory alone.
const saveHeadersAfter = 500 * time.Millisecond

// Review does what is due. It is called several times a second.
func (m *Membership) Review(now time.Duration) {
	if m.unsaved && now > m.signer.SealedAt()+saveHeadersAfter {
		m.unsaved = false
		m.signer.Save() // a peer will need its newest to tell whether its disk is current
	}
	switch m.state {
	case wire.Starting:
		m.start(now)
	case wire.Recovering:
		m.rejoin(now)
	case wire.Live:
		m.clearPeers(now)
		m.reviewClosing()
	}
}

func (m *Membership) broadcast(message wire.Message) {
	for seat := range int(m.size) {
		m.host.Send(seat, message)
	}
}

func (m *Membership) checkpointNumber() uint64 {
	if k := m.host.Checkpoint(); k != nil {
		return k.Number
	}
	return 0
}

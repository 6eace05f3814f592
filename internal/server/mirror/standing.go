package mirror

import (
	"context"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
)

// reviewEvery is how often a Service looks at the roster and at its ledger's progress, and stampEvery how often it stores a stamp.
const reviewEvery, stampEvery = time.Second, time.Minute

var stampFormat = disk.Format{Kind: "ledger-stamp", Version: 1}

// A stamp says that the ledger was up to date at some time. Without one, a server that starts during an
// outage could not tell its readers whether its disk is a minute old or a year.
type stamp struct{ checkpoint, unix uint64 }

func (s *stamp) Code(c *codec.Codec) { c.Uint64(&s.checkpoint); c.Uint64(&s.unix) }

// readStamp loads the stored stamp. It ignores one that is damaged, or is ahead of the ledger or the clock.
func (s *Service) readStamp() {
	var last stamp
	found, err := stampFormat.Read(s.FS, &last)
	now := time.Now()
	if k, age := s.Ledger.Checkpoint(), now.Sub(time.Unix(int64(last.unix), 0)); found && err == nil && k != nil && k.Number >= last.checkpoint && age >= 0 {
		s.lookout.wasCurrent(now.Add(-age)) // This has a monotonic reading.
	}
}

// keepStanding reviews the Service's standing while no reader asks for it, and stores it now and then.
func (s *Service) keepStanding(ctx context.Context) {
	var stamped time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reviewEvery):
		}
		current, err := s.Standing()
		if k := s.Ledger.Checkpoint(); err == nil && k != nil && !current.IsZero() && current.Sub(stamped).Abs() >= stampEvery {
			stamped = current
			if err := stampFormat.Write(s.FS, &stamp{k.Number, uint64(current.Unix())}); err != nil {
				s.Log.Warn("cannot note that the ledger is up to date", "err", err)
			}
		}
	}
}

// Standing returns why the server must not answer a Peek, or else when its ledger was last known to be up to date. That time is zero
// if it is not known.
func (s *Service) Standing() (current time.Time, unfit error) {
	s.followRoster()
	return s.lookout.review()
}

// Greeting returns the checkpoint to show in a handshake, or nil. A client takes that checkpoint as proof that its
// roster is current, so it is withheld once the server knows of a later roster.
func (s *Service) Greeting() *cert.CertifiedCheckpoint {
	k := s.Ledger.Checkpoint()
	if k == nil || k.Time == 0 || k.Certificate == nil || k.Certificate.Members[0].Header.Roster != s.Verifier.Roster().Version() {
		return nil
	}
	return k
}

// followRoster acts on a change of roster. Everything that the Service was told before may have come from keys that
// were already retired, so it drops that and asks again. Open questions drop their own statements, and the lookout
// judges the ledger again.
func (s *Service) followRoster() {
	s.following.Lock()
	defer s.following.Unlock()
	newest := s.Verifier.Roster()
	if newest == s.roster {
		return
	}
	s.roster = newest
	s.recent.forget()
	s.lookout.begin()
	for _, l := range s.links {
		l.checkSeat()
		l.send(&wire.Follow{})
	}
}

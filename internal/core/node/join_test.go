package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// stillEnv is an Env in which nothing happens.
type stillEnv struct{ world.Env }

func (stillEnv) Now() time.Duration { return time.Second }

// atAHandover returns an operator at the last checkpoint of the first roster, and a function that shows its verifier the second.
func atAHandover(t *testing.T, log *slog.Logger) (_ *Node, follow func()) {
	r, fs := coretest.New(t, 0), faultfs.NewMemory()
	must(0, signer.Init(fs))
	n := must(Open(Config{Verifier: r.Verifier, Key: r.Keys[0], FS: fs, Ledger: r.Ledger, Log: log, Limits: r.Limits}, stillEnv{}))
	end := &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Number: 5}}
	end.Certificate = r.Quorum(end.Entry())
	n.snapshot, n.state = &wire.Snapshot{Checkpoint: end}, &executor.State{Epoch: epoch.Epoch{Number: 5, Roster: 2}}
	n.trust, n.nonce = proven, [16]byte{}
	n.reconsider()
	return n, func() {
		change := must(must(r.Roster.Amend(r.Roster.Rules)).Sign(r.Verifier.ID(), r.Roster.Record, r.OfflineKeys...))
		must(0, r.Verifier.Follow(&cert.Certified{Record: change, Certificate: r.Quorum(cert.FastPathEntry(change))}))
	}
}

// Another goroutine may follow a change in the middle of a turn. The heartbeats that the operator holds may then be the outgoing key's, and
// must not count towards the eight peers for which it waits.
func TestAnOperatorJoinsNoRosterBeforeItHasReconsidered(t *testing.T) {
	n, follow := atAHandover(t, slog.New(slog.DiscardHandler))
	follow()
	if n.join(); n.gathering {
		t.Error("it counts its peers by what it heard under the old roster")
	}
	n.reconsider()
	if n.join(); !n.gathering {
		t.Error("it never enters the new roster")
	}
}

func TestAnOperatorSaysOnceThatItWaitsForItsPeersInANewEpoch(t *testing.T) {
	var log strings.Builder
	n, follow := atAHandover(t, slog.New(slog.NewTextHandler(&log, nil)))
	follow()
	n.reconsider()
	n.join() // as it does when its session ends
	for range 3 {
		n.reconsider()
		n.resume()
	}
	if strings.Count(log.String(), "epoch=5 roster=2 waiting=") != 1 {
		t.Errorf("its log has:\n%s", &log)
	}
}

// A liar, or a peer that cannot be heard, may be the only one with the certificate. The rest then still need the outgoing key's signature.
func TestAnOutgoingKeyVotesUntilFiveSeatsHaveItsLastCheckpoint(t *testing.T) {
	r, fs := coretest.New(t, 0), faultfs.NewMemory()
	must(0, signer.Init(fs))
	n := must(Open(Config{Verifier: r.Verifier, Key: r.Keys[0], FS: fs, Ledger: r.Ledger, Log: r.Log, Limits: r.Limits}, stillEnv{}))
	key, successor := record.GenerateKey(), r.Roster.Operators[0]
	successor.Key, successor.SealingKey = key.Public(), roster.SealingKeyOf(key)
	change := must(must(r.Roster.Replace(0, successor)).Sign(r.Verifier.ID(), r.Roster.Record, r.OfflineKeys...))
	must(0, r.Verifier.Follow(&cert.Certified{Record: change, Certificate: r.Quorum(cert.FastPathEntry(change))}))
	end := &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Number: 5}}
	end.Certificate, n.handover = r.Quorum(end.Entry()), handover{End: trust.End{Roster: 1, Number: 5, Digest: end.Digest()}}

	n.SeeShard(end)
	n.SeeHeld(5, &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Number: 4}})
	for _, seat := range []int{1, 1, 2, 3, 4} {
		n.SeeHeld(seat, end)
	}
	if n.retired {
		t.Error("it retires on the word of four seats")
	}
	if n.SeeHeld(5, end); !n.retired {
		t.Error("it does not retire on the word of five")
	}
}

// The handover was to a third roster that does not exist, so the operator would never vouch for a lookup again.
func TestAHandoverUnderARivalStopsNoStatementUnderTheTrueRoster(t *testing.T) {
	r, fs := coretest.New(t, 0), faultfs.NewMemory()
	must(0, signer.Init(fs))
	n := must(Open(Config{Verifier: r.Verifier, Key: r.Keys[0], FS: fs, Ledger: r.Ledger, Log: r.Log, Limits: r.Limits}, stillEnv{}))
	follow := func(next record.Content) {
		change := must(next.Sign(r.Verifier.ID(), r.Roster.Record, r.OfflineKeys...))
		must(0, r.Verifier.Follow(&cert.Certified{Record: change, Certificate: r.Quorum(cert.FastPathEntry(change))}))
		n.reconsider()
	}
	follow(must(r.Roster.Amend(r.Roster.Rules)))
	n.signer.Enter(2, 5)
	n.signer.Witness.HandOver(3)

	key, successor := record.GenerateKey(), r.Roster.Operators[12]
	successor.Key, successor.SealingKey = key.Public(), roster.SealingKeyOf(key)
	follow(must(r.Roster.Replace(12, successor)))
	n.signer.Witness.Open(2)
	if n.signer.Statement(&cert.Question{Asks: make([]cert.ShortAsk, 1)}) == nil {
		t.Error("it gives no statement")
	}
}

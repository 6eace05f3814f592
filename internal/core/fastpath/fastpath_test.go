package fastpath

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// executed stands for an executor whose newest record of the one name in these tests is given.
type executed struct{ *record.Record }

func (f *executed) Newest(record.NameHash) cert.Leaf {
	return cert.Leaf{Slot: f.Slot(), Digest: f.Digest()}
}
func (f *executed) Stored(record.NameHash) cert.Leaf         { return cert.Leaf{} }
func (f *executed) Warm(int, func(int) record.NameHash)      {}
func (f *executed) Prefetch(_ []*record.Record, then func()) { then() }
func (f *executed) Recent(record.NameHash) *record.Record    { return f.Record }
func (f *executed) IsFrozen(*record.Record) bool             { return false }
func (f *executed) Settled(slot record.Slot) bool            { return slot.Version <= f.Version }

type rig struct {
	*coretest.Rig
	*Marks
	t        *testing.T
	executor *executed
	a, b     *record.Record // rivals
}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: coretest.New(t, 0), t: t}
	r.executor = &executed{r.Claim("example")}
	r.Marks, r.a, r.b = New(r.Session, r.Signer, r.executor, nil), r.Update(r.executor.Record, "a"), r.Update(r.executor.Record, "b")
	return r
}

// bundle returns one whose receipt the log takes at once.
func bundle(updates ...*record.Record) *lanes.Bundle {
	return &lanes.Bundle{Bundle: &wire.Bundle{Seat: 1, Updates: updates}, ReceiptDecided: 1}
}

// marks checks what the operator says of an update: "first", "good" or "nothing".
func (r *rig) marks(update *record.Record, want string) {
	r.t.Helper()
	got := "nothing"
	r.Mark(bundle(update), func(good, first wire.Selection) {
		if good.Has(0) {
			got = "good"
		}
		if first.Has(0) {
			got = "first"
		}
	})
	if r.Work(); got != want {
		r.t.Fatalf("version %d with %q is marked %s, and should be %s", update.Version, update.Data, got, want)
	}
}

// endorses checks whether the operator endorses an update that nine have marked first.
func (r *rig) endorses(update *record.Record, want bool) {
	r.t.Helper()
	r.Endorse(bundle(update), wire.All(1))
	if b, entry := r.Flush().Batch, cert.FastPathEntry(update); (b != nil) != want || want && b.Header.Root != entry.Hash() {
		r.t.Fatalf("endorsing %q on the fast path should be %v", update.Data, want)
	}
}

func TestNoRivalIsMarkedGoodAfterAFastPathEndorsement(t *testing.T) {
	r := newRig(t)
	r.marks(r.a, "first")
	r.endorses(r.a, true)
	r.marks(r.b, "nothing")
	r.marks(r.a, "first")
}

func TestNothingIsEndorsedOnTheFastPathAfterARivalIsMarkedGood(t *testing.T) {
	r := newRig(t)
	r.marks(r.a, "first")
	r.marks(r.b, "good")
	r.endorses(r.a, false)
	r.endorses(r.b, false)
}

func TestARivalIsNotMarkedGoodUntilTheLogHasTheFirstMark(t *testing.T) {
	r := newRig(t)
	first := bundle(r.a)
	first.ReceiptDecided = 0
	r.Mark(first, func(_, _ wire.Selection) {})
	r.Work()
	r.marks(r.b, "nothing")
	r.marks(r.a, "first")
	first.ReceiptDecided = r.Now
	r.marks(r.b, "good")
}

func TestNothingIsEndorsedOnTheFastPathOnceItsSlotIsSettled(t *testing.T) {
	r := newRig(t)
	r.marks(r.a, "first")
	r.executor.Record = r.b
	r.endorses(r.a, false)
}

func TestMarksSurviveARestart(t *testing.T) {
	r := newRig(t)
	r.marks(r.a, "first")
	r.Endorse(bundle(r.a), wire.All(1))
	r.Marks = New(r.Session, r.Signer, r.executor, []*signer.Frame{r.Flush()})
	r.marks(r.b, "nothing")
	if len(r.Repairs) != 1 || r.AllSettled() {
		t.Fatalf("the endorsed update should be repaired and unsettled; there are %d repairs", len(r.Repairs))
	}
}

// The frame was written by a release of protocol 3, which had endorsed one update and wrote its fast-path entries out.
func TestAnEndorsementInAFrameOfProtocol3StillBinds(t *testing.T) {
	r, frame := newRig(t), new(signer.Frame)
	stored, err := os.ReadFile("testdata/frame-of-protocol-3")
	if err := errors.Join(err, codec.Decode(stored, frame)); err != nil {
		t.Fatal(err)
	}
	said := frame.Batch.Signed(0)
	if endorsed := frame.Marks[0].Record; said.Entry != cert.FastPathEntry(endorsed) || said.Header.Root != said.Hash() {
		t.Fatal("the frame's batch does not endorse its update")
	}
	r.Marks = New(r.Session, r.Signer, r.executor, []*signer.Frame{frame})
	content := frame.Marks[0].Record.Content
	content.Data = []byte("rival")
	rival, err := content.With([]record.OwnerSignature{{}})
	if err != nil || r.mayMarkGood(rival) || len(r.Repairs) != 1 || r.AllSettled() {
		t.Fatalf("the endorsement should keep a rival out, and be repaired; there are %d repairs: %v", len(r.Repairs), err)
	}
}

func TestAnUpdateIsFirstOnlyOnceTheOneBeforeIsCertified(t *testing.T) {
	r := newRig(t)
	next := r.Update(r.a, "next")
	r.marks(next, "nothing")
	r.marks(r.a, "first")
	r.marks(next, "good")
	for seat := range r.Size.Quorum() {
		r.hears(seat, bundle(r.a), wire.All(1))
	}
	if err := r.Verifier.Certified(r.Certificate(r.a.Slot())); err != nil {
		t.Fatal(err)
	}
	r.marks(next, "first")
}

func TestAReleaseWaitsForTheExecutorAndItsClaimMustBeSealed(t *testing.T) {
	r := newRig(t)
	release := r.Release(r.executor.Record)
	r.marks(release, "good")
	r.executor.Record = release
	r.marks(r.a, "nothing")
	next := release.Next()
	next.Owner = record.Sole(r.Owner.Public())
	claim, err := next.Sign(r.Verifier.ID(), release, r.Owner)
	if err != nil {
		t.Fatal(err)
	}
	r.marks(claim, "nothing")
}

func TestAGoodMarkLastsAsLongAsTheLogMayCountIt(t *testing.T) {
	r := newRig(t)
	r.marks(r.a, "first")
	r.marks(r.b, "good")
	r.Land(slices.Values([]record.Digest{r.b.Digest()}))
	r.endorses(r.a, false)
	r.Land(slices.Values([]record.Digest{}))
	r.endorses(r.a, true)
}

// Reading a roster costs far more than its lane is charged, so nobody but its owners may have an operator do that.
func TestAChangeOfRosterIsReadOnlyOnceItsSignaturesHavePassed(t *testing.T) {
	r := newRig(t)
	nonsense := r.Roster.Record.Next()
	nonsense.Data = []byte("no roster")
	var offline []record.PrivateKey
	for seat := range byte(coretest.Seats) {
		offline = append(offline, record.KeyFromSeed([32]byte{3, seat}))
	}
	unsigned, err := nonsense.With(nil)
	signed, err2 := nonsense.Sign(r.Verifier.ID(), r.Roster.Record, offline...)
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	var errs []error
	r.Check([]*record.Record{unsigned, signed}, func(found []error) { errs = found })
	if r.Work(); !errors.Is(errs[0], record.ErrBadSignature) || !errors.Is(errs[1], roster.ErrBadRoster) {
		t.Fatalf("the two were refused for %v", errs)
	}
}

func TestOnlyAFastPathCertificateOfThisEpochStandsInForTheVersionsBefore(t *testing.T) {
	r := newRig(t)
	missed := r.Update(r.a, "missed")
	next, certified := r.Update(missed, "next"), &cert.Certified{Record: missed, Certificate: r.Quorum(cert.FastPathEntry(missed))}
	r.Session.Epoch++
	r.Adopt(certified)
	r.Session.Epoch--
	r.Adopt(&cert.Certified{Record: missed, Certificate: r.Quorum(cert.Entry{Kind: cert.KindWinners})})
	r.marks(next, "nothing")
	r.Adopt(certified)
	r.marks(next, "first")
}

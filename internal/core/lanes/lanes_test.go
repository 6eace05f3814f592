package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

type rig struct {
	*coretest.Rig
	*Lanes
	envelope seal.Envelope
	numbered uint64
}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: coretest.New(t, 0)}
	r.envelope = seal.NewSealer(r.Verifier.ID(), r.Roster).Seal(r.Claim("example"))
	r.restart()
	return r
}

func (r *rig) restart(frames ...*signer.Frame) {
	r.Lanes = New(r.Session, r.Signer, seal.NewOpener(r.Verifier.ID(), r.Roster, 0, 0, r.Keys[0]), nil, 0, 0, frames)
}

func (r *rig) send(seat int) *wire.Bundle {
	r.numbered++
	b := &wire.Bundle{Seat: seat, Number: r.numbered, Envelopes: []seal.Envelope{r.envelope}}
	r.Receive(seat, b)
	return b
}

// report returns the receipts that the operator can give now.
func (r *rig) report(behind int) *wire.Report {
	for count := -1; count < len(r.receipts); r.Work() {
		count = len(r.receipts)
		r.Tick(behind)
	}
	report := new(wire.Report)
	r.Complete(report)
	return report
}

func TestASeatThatOverrunsItsLaneDelaysOnlyItself(t *testing.T) {
	r := newRig(t)
	for range 1000 {
		r.send(1)
	}
	honest := r.send(2)
	receipts := r.report(0).Receipts
	if burst := int(r.LaneQueue/2/r.BundleEvery) + 1; len(receipts) != burst+1 || !r.Missed.Has(1) || len(r.all) > 2*burst {
		t.Fatalf("there are %d receipts and %d bundles", len(receipts), len(r.all))
	}
	if !slices.Contains(receipts, wire.Receipt{Bundle: honest.Key(), Good: wire.All(1)}) {
		t.Fatal("the honest seat got no receipt")
	}
}

func TestNoReceiptsWhileTheExecutorIsBehind(t *testing.T) {
	r := newRig(t)
	if r.send(1); len(r.report(r.Behind).Receipts) != 0 || len(r.report(0).Receipts) != 1 {
		t.Fatal("the receipt should have waited for the executor, and then been given")
	}
}

func TestABundleThatNineHaveStoredGetsItsReceiptWithinTheGrace(t *testing.T) {
	r := newRig(t)
	stored := wire.Report{Receipts: []wire.Receipt{{Bundle: r.send(1).Key()}}}
	for peer := range r.Size.Quorum() {
		if len(r.report(r.Behind).Receipts) != 0 {
			t.Fatalf("the receipt was given when only %d had stored the bundle", peer)
		}
		r.Hear(r.Report(1+peer, stored))
	}
	if len(r.report(r.UpdateGrace*r.Behind).Receipts) != 0 || len(r.report(r.Behind).Receipts) != 1 {
		t.Fatal("the receipt should have waited while the executor was beyond the grace, and then been given")
	}
}

func TestABundleIsKeptThroughARestartWhileTheLogCountsItsReceipt(t *testing.T) {
	r := newRig(t)
	b, report := r.send(1), r.report(0)
	var frame *signer.Frame
	r.Signer.Write(report, nil, func(f *signer.Frame) { frame = f })
	r.Work()
	r.restart(frame)
	for _, checkpoint := range []struct {
		reported      uint64
		counted, kept bool
	}{{0, false, true}, {1, true, true}, {1, false, false}} {
		floor := r.Land(checkpoint.reported, func(wire.BundleKey) bool { return checkpoint.counted }, 100)
		if (r.bundles[b.Key()] != nil) != checkpoint.kept || (floor == frame.Serial) != checkpoint.kept {
			t.Fatalf("at %+v, the floor is %d and there are %d bundles", checkpoint, floor, len(r.bundles))
		}
	}
}

// The seat stores its bundle, and is killed before it has reported a receipt.
func TestARestartedSeatSendsNoPricedBundleFromItsLog(t *testing.T) {
	for _, rationed := range []bool{false, true} {
		r := newRig(t)
		if rationed {
			r.Roster.Rules.ClaimsPerDay, r.Roster.Rules.ClaimsBurst = 100, 100
		}
		r.restart(&signer.Frame{Bundles: []*wire.Bundle{{Seat: r.Self, Priced: rationed, Envelopes: []seal.Envelope{r.envelope}}}})
		r.report(0)
		if r.Retransmit(5); len(r.Sent) > 0 == rationed {
			t.Errorf("%d messages are sent for a bundle whose Priced is %v", len(r.Sent), rationed)
		}
	}
}

func TestLatenessRepeatsNoRequestForACopy(t *testing.T) {
	r, holders := newRig(t), roster.Set(0b11_1111_1110)
	asked := func() (count int) {
		r.Tick(0)
		r.Pass(r.FetchAfter)
		return len(world.Take(&r.Sent))
	}
	r.Need(wire.BundleKey{Seat: 1, Count: 1}, wire.All(1), holders)
	for i, want := range []int{1, 1, 1, 1, 1, 1, 1, 1, 1, 0} {
		if got := asked(); got != want {
			t.Fatalf("at try %d, %d peers were asked, and %d should have been", i, got, want)
		}
	}
	for id := range byte(200) {
		r.Need(wire.BundleKey{Seat: 1, Count: 1, ID: record.Digest{1, id}}, wire.All(1), holders)
	}
	if got := asked() + asked() + asked(); got != holders.Len()*(r.Owed-1) {
		t.Fatalf("peers that never answer were sent %d requests", got)
	}
}

// A copy costs its sender only its length, so that is what counts. If the cost counted, an operator that liars shun would get too few.
func TestWhatAPeerCanDrawByAskingIsBounded(t *testing.T) {
	r := newRig(t)
	b := &wire.Bundle{Seat: 1, Envelopes: slices.Repeat([]seal.Envelope{r.envelope}, wire.MaxBundle)}
	r.Receive(1, b)
	drawn := func(peer, requests int) (copies int) {
		for range requests {
			r.WantBundle(peer, &wire.WantBundle{Key: b.Key()})
			r.Tick(0)
		}
		return len(world.Take(&r.Sent))
	}
	length := wire.MaxBundle * len(b.CopyFor(9).Envelopes[0])
	allowed := 1 + world.AmountIn(r.FetchAfter, r.HelpBytes)/length
	if greedy, modest := drawn(9, 1000), drawn(2, 1); greedy > allowed || modest != 1 {
		t.Fatalf("one peer drew %d copies where %d are allowed, and the next drew %d", greedy, allowed, modest)
	}

	// The peer acknowledges each copy at once, so its feed holds nothing back, and HelpBytes alone does.
	const span = 10 * time.Second
	bytes := 0
	for until := r.Now + span; r.Now < until; r.Pass(ms) {
		r.Got(9, &wire.Got{Key: b.Key()})
		r.WantBundle(9, &wire.WantBundle{Key: b.Key()})
		r.Tick(0)
		for _, sent := range world.Take(&r.Sent) {
			if copied, isCopy := sent.Message.(*wire.Copy); isCopy && copied.Bundle != nil {
				bytes += length
			}
		}
	}
	if most := world.AmountIn(span+r.FetchAfter, r.HelpBytes) + length; bytes > most || bytes < most*9/10 {
		t.Errorf("a peer that kept asking drew %d bytes, where %d are allowed", bytes, most)
	}
}

func TestAWideLaneCarriesItsRateInFullBundlesOnly(t *testing.T) {
	for _, c := range []struct{ rate, items, perSecond int }{{20e6, wire.MaxBundle, 78}, {20e6, wire.MaxBundle - 1, 50}, {100e6, wire.MaxBundle, 100}} {
		r := newRig(t)
		r.Roster.Rules.ClaimBytes = c.rate
		full := &wire.Bundle{Seat: 1, Envelopes: slices.Repeat([]seal.Envelope{r.envelope}, c.items)}
		r.Receive(1, full)
		takes, _ := r.fare(r.bundles[full.Key()])
		if served := int(time.Second / takes); served != c.perSecond {
			t.Errorf("a lane of %d bytes a second carries %d bundles of %d, and not %d", c.rate, served, c.items, c.perSecond)
		}
	}
}

// Twelve seats keep their lanes full, and one sends little.
func TestAllLanesTogetherKeepToTheSharedRateAndShareItFairly(t *testing.T) {
	r := newRig(t)
	perTurn := slices.Repeat([]seal.Envelope{r.envelope}, world.AmountIn(r.BundleEvery, r.Roster.Rules.ClaimBytes)/r.envelope.Cost())
	const turns, modest = 60, 12
	var served [coretest.Seats]int
	for turn := range turns {
		for seat := range modest {
			r.Receive(seat, &wire.Bundle{Seat: seat, Number: uint64(turn), Envelopes: perTurn})
		}
		r.send(modest)
		r.Pass(r.BundleEvery)
		for _, receipt := range r.report(0).Receipts {
			served[receipt.Bundle.Seat] += receipt.Bundle.Count * r.envelope.Cost()
		}
	}
	total, room := 0, world.AmountIn(turns*r.BundleEvery+r.LaneQueue/8, Claims.Total(r.Roster))
	for _, cost := range served {
		total += cost
	}
	if total < room*9/10 || total > room*11/10 {
		t.Errorf("the lanes carried %d at a shared rate of %d", total, room)
	}
	if least, most := slices.Min(served[:modest]), slices.Max(served[:modest]); least < most*9/10 || served[modest] < (turns-2)*r.envelope.Cost() {
		t.Errorf("the shares were %v", served)
	}
}

func TestCopiesAreNotFetchedAtOnceWhenManyLanesAreLate(t *testing.T) {
	for seats, atOnce := range map[int]bool{5: true, 6: false} {
		r := newRig(t)
		for seat := range seats {
			r.Need(wire.BundleKey{Seat: 1 + seat, Count: 1}, wire.All(1), r.Size.All())
		}
		if r.Tick(0); (r.Counters.Fetches > 0) != atOnce {
			t.Errorf("with bundles of %d seats missing, %d were asked for at once", seats, r.Counters.Fetches)
		}
		r.Pass(r.Patience)
		if r.Tick(0); r.Counters.Fetches < uint64(seats) {
			t.Errorf("with bundles of %d seats missing, only %d were ever asked for", seats, r.Counters.Fetches)
		}
	}
}

func TestALaneThatWasIdleHasSavedUpNoShareOfTheSharedRate(t *testing.T) {
	r := newRig(t)
	perTurn := slices.Repeat([]seal.Envelope{r.envelope}, world.AmountIn(r.BundleEvery, r.Roster.Rules.ClaimBytes)/r.envelope.Cost())
	fill := func(seats, turns int) (served [coretest.Seats]int) {
		for range turns {
			r.numbered++
			for seat := range seats {
				r.Receive(seat, &wire.Bundle{Seat: seat, Number: r.numbered, Envelopes: perTurn})
			}
			r.Pass(r.BundleEvery)
			for _, receipt := range r.report(0).Receipts {
				served[receipt.Bundle.Seat]++
			}
		}
		return served
	}
	fill(12, 40)
	if served := fill(13, 20); served[12] > slices.Max(served[:12])+2 {
		t.Errorf("the shares were %v", served)
	}
}

func TestCopiesTakeTheirPartOfTheSharedRate(t *testing.T) {
	r := newRig(t)
	envelopes := slices.Repeat([]seal.Envelope{r.envelope}, wire.MaxBundle)
	for left := world.AmountIn(r.LaneQueue/2, Claims.Total(r.Roster)); left > 0; {
		r.numbered++
		b := &wire.Bundle{Seat: 1 + int(r.numbered%2), Number: r.numbered, Envelopes: envelopes}
		r.Need(b.Key(), wire.All(b.Len()), r.Size.All())
		r.Copy(2, &wire.Copy{Key: b.Key(), Bundle: b})
		left -= b.Cost()
	}
	r.Tick(0)
	if r.send(3); len(r.report(0).Receipts) != 0 {
		t.Fatal("the shared rate had room for a bundle besides the copies")
	}
	if r.Pass(r.BundleEvery); len(r.report(0).Receipts) != 1 {
		t.Fatal("another lane had to wait until the copies were paid for")
	}
}

func TestABundleIsPromptOnlyIfItsReceiptIsDueWithinBackupAfter(t *testing.T) {
	r := newRig(t)
	prompt := int(r.BackupAfter/r.BundleEvery) + 1
	for range prompt + 1 {
		r.send(1)
	}
	if first := slices.IndexFunc(r.Arrived, func(b *Bundle) bool { return !b.Prompt }); first != prompt {
		t.Fatalf("the first bundle that is not prompt is number %d, want %d", first, prompt)
	}
}

func TestABundleMayBeOverfullByOneWrite(t *testing.T) {
	r := newRig(t)
	r.Roster.Rules.ClaimBytes = 100_000
	most := (r.Full(Claims) + record.MaxSize) / r.envelope.Cost()
	for _, count := range []int{most, most + 1} {
		r.Receive(1, &wire.Bundle{Seat: 1, Envelopes: slices.Repeat([]seal.Envelope{r.envelope}, count)})
	}
	if len(r.Arrived) != 1 {
		t.Fatalf("%d of the two bundles were taken", len(r.Arrived))
	}
}

// A knowingMarker has checked every update already.
type knowingMarker struct{ Marker }

func (knowingMarker) Cost(b *Bundle) int { return len(b.Updates[0].Bytes()) }

// A slow operator is sent the same updates in several bundles. If each cost it a check of its signatures, it would never catch up.
func TestAnUpdateThatNeedsNoCheckTakesOnlyItsLength(t *testing.T) {
	r := newRig(t)
	r.marker = knowingMarker{}
	b := &Bundle{Bundle: &wire.Bundle{Seat: 1, Updates: []*record.Record{r.Claim("example")}}}
	length := len(b.Updates[0].Bytes())
	if _, took := r.fare(b); b.Cost() <= length || took != world.TimeFor(length, Updates.Total(r.Roster)) {
		t.Fatalf("an update of %d bytes, which costs %d, takes %v of the shared rate", length, b.Cost(), took)
	}
}

package executor

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A log feeds a State one report at a time. The State does not look at signatures, so the reports have none.
type log struct {
	*coretest.Rig
	*State
	legacy bool // its reports are as protocols 3 and 4 stored them
}

func newLog(t *testing.T) log {
	r := coretest.New(t, 0)
	state, err := Restore(&cert.Checkpoint{}, nil, r.Verifier)
	if err != nil {
		t.Fatal(err)
	}
	return log{Rig: r, State: state}
}

func newLegacyLog(t *testing.T) log {
	l := newLog(t)
	l.legacy = true
	return l
}

func (l log) decide(seat int, r wire.Report) (due []Due, ends bool) {
	r.Member.Header, r.Legacy = &cert.Header{Seat: seat}, l.legacy
	b := &wire.Block{Height: l.State.Log.Height + 1, Next: l.State.Log.Next, Reports: []*wire.Report{&r}}
	b.Next[seat] = max(b.Next[seat], r.Number) + 1
	return l.Apply(b, l.Verifier, 0, &l.Limits)
}

func (l log) receipt(seat int, key wire.BundleKey, good uint64) (due uint64) {
	all, _ := l.decide(seat, wire.Report{Receipts: []wire.Receipt{{Bundle: key, Good: wire.Selection{good}}}})
	for _, d := range all {
		due |= d.Items[0]
	}
	return due
}

func (l log) checkpoint() {
	for seat, ended := 0, false; !ended; seat++ {
		_, ended = l.decide(seat, wire.Report{Tick: l.Ended + 1})
	}
}

func bundle(lane int, id byte) wire.BundleKey {
	return wire.BundleKey{Seat: lane, Count: 2, ID: record.Digest{id}}
}

func TestAnItemIsDueOnceWithItsNinthGoodBit(t *testing.T) {
	l := newLog(t)
	l.receipt(0, bundle(0, 1), 0b01)
	l.receipt(0, bundle(0, 1), 0b11) // A voter counts once.
	for seat, want := range []uint64{1: 0, 8: 0b01, 9: 0b10, 12: 0} {
		if due := l.receipt(seat, bundle(0, 1), 0b11); due != want {
			t.Fatalf("the receipt of seat %d made %02b due, and should have made %02b", seat, due, want)
		}
	}
}

func TestATallyLapses(t *testing.T) {
	l := newLog(t)
	for seat := range 8 {
		l.receipt(seat, bundle(0, 1), 0b11)
	}
	for range l.TallyLife {
		if !l.Counts(0, bundle(0, 1)) {
			t.Fatalf("the tally lapsed at checkpoint %d", l.Ended)
		}
		l.checkpoint()
	}
	if l.Counts(0, bundle(0, 1)) || l.receipt(8, bundle(0, 1), 0b11) != 0 {
		t.Fatal("receipts count after their tally has lapsed")
	}
}

func TestAVoterWithTooManyReceiptsLosesOnlyItsOwn(t *testing.T) {
	l := newLog(t)
	l.OpenReceipts = 3
	l.receipt(12, bundle(0, 1), 0b11)
	l.receipt(1, bundle(0, 1), 0b11)
	l.receipt(12, bundle(5, 1), 0b11)
	for id := range byte(100) {
		l.receipt(12, bundle(0, 2+id), 0b11)
	}
	if l.checkpoint(); len(l.tallies) != 5 || l.Counts(12, bundle(0, 1)) || !l.Counts(1, bundle(0, 1)) || !l.Counts(12, bundle(5, 1)) {
		t.Fatalf("the wrong receipts were dropped, leaving %d tallies", len(l.tallies))
	}
}

func TestFourTicksEndNoCheckpoint(t *testing.T) {
	l := newLog(t)
	for i := range 20 {
		if _, ends := l.decide(i%4, wire.Report{Tick: 1}); ends {
			t.Fatal("the liars ended a checkpoint by themselves")
		}
	}
}

func TestTheNinthDoneEndsAnEpochThatIsClosing(t *testing.T) {
	l := newLog(t)
	for seat := range 4 {
		l.decide(seat, wire.Report{Change: true, Done: true})
	}
	l.receipt(0, bundle(0, 1), 0b11)
	request := l.Signer.Rejoin(0, 0, [16]byte{7})
	forged := *request
	forged.Nonce[0]++
	if l.decide(1, wire.Report{Rejoins: []*wire.Rejoin{&forged}}); l.State.Epoch.Closing(l.Size) {
		t.Fatal("the liars closed the epoch by themselves")
	}
	if l.decide(5, wire.Report{Rejoins: []*wire.Rejoin{request}}); l.State.Epoch.Closing(l.Size) {
		t.Fatal("a rejoin closed the epoch")
	}
	l.decide(5, wire.Report{Change: true})
	for seat := range 9 {
		if _, ends := l.decide(seat, wire.Report{Done: true}); ends != (seat == 8) {
			t.Fatalf("after %d were done, the end of the epoch was %v", seat+1, ends)
		}
	}
	next := &l.State.Epoch
	if next.Number != 1 || next.Roster != 2 || !next.Grants(0, request.Nonce) || next.Grants(0, forged.Nonce) || len(l.tallies) > 0 {
		t.Fatalf("the next epoch is %+v, with %d tallies", next, len(l.tallies))
	}
	if next.Admits(request, l.Ended, l.Size) {
		t.Fatal("a seat should rejoin again only with a new request")
	}
}

// These reports have no clocks, as those that protocol 3 has stored have none.
func TestInLegacyBlocksASeatRejoinsThriceAtOnceAndThenAtThePaceOfTheRules(t *testing.T) {
	l := newLegacyLog(t)
	gap := uint64(l.Roster.Rules.RejoinCheckpoints)
	for nonce, earliest := range []uint64{0, 0, 0, 1 + gap, 1 + 2*gap, 1 + 3*gap} {
		e := &l.State.Epoch
		request := l.Signer.Rejoin(e.Number, 0, [16]byte{byte(nonce)})
		if earliest > 0 {
			l.State.Ended = earliest - 1
			if l.decide(5, wire.Report{Rejoins: []*wire.Rejoin{request}}); e.Rejoining != 0 {
				t.Fatalf("request %d is admitted before checkpoint %d", nonce+1, earliest)
			}
		}
		l.State.Ended = max(l.State.Ended, earliest)
		if l.decide(5, wire.Report{Rejoins: []*wire.Rejoin{request}}); e.Grants(0, request.Nonce) {
			t.Fatalf("request %d is granted before the epoch has ended", nonce+1)
		}
		for seat := range 9 {
			l.decide(seat, wire.Report{Done: true})
		}
		if !e.Grants(0, request.Nonce) {
			t.Fatalf("request %d is not granted at checkpoint %d", nonce+1, l.State.Ended)
		}
	}
}

// An operator that resumes from a checkpoint must go on exactly as those that were there all along.
func TestResumingChangesNothing(t *testing.T) {
	stayed, resumed := newLog(t), newLog(t)
	stayed.OpenReceipts, resumed.OpenReceipts = 2, 2
	rapid.Check(t, func(t *rapid.T) {
		stayed.State, _ = Restore(&cert.Checkpoint{}, nil, stayed.Verifier)
		resumed.State, _ = Restore(&cert.Checkpoint{}, nil, stayed.Verifier)
		for range rapid.IntRange(1, 6).Draw(t, "checkpoints") {
			for range rapid.IntRange(0, 80).Draw(t, "receipts") {
				seat, good := rapid.IntRange(0, 12).Draw(t, "seat"), 3-rapid.Uint64Range(0, 3).Draw(t, "bad")
				if rapid.IntRange(0, 40).Draw(t, "birth") == 0 {
					stayed.begin(seat)
					resumed.begin(seat)
				}
				key := bundle(rapid.IntRange(0, 1).Draw(t, "lane"), rapid.ByteRange(0, 3).Draw(t, "id"))
				if a, b := stayed.receipt(seat, key, good), resumed.receipt(seat, key, good); a != b {
					t.Fatalf("%02b became due at one, and %02b at the other", a, b)
				}
			}
			stayed.checkpoint()
			resumed.checkpoint()
			encoded := codec.Append(nil, stayed.State)
			if !bytes.Equal(encoded, codec.Append(nil, resumed.State)) {
				t.Fatal("the states differ")
			}
			var err error
			if resumed.State, err = Restore(&cert.Checkpoint{Fold: Hash(encoded)}, encoded, stayed.Verifier); err != nil {
				t.Fatal(err)
			}
		}
	})
}

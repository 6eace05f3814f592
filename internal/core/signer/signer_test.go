package signer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestABatchSaysNoMoreThanAPeerWillRead(t *testing.T) {
	r := coretest.New(t, 0)
	var queued, said []cert.Entry
	for height := range uint64(3 * cert.MaxEntries) {
		queued = append(queued, cert.Entry{Kind: cert.KindPrepare, Number: height})
		r.Signer.Say(queued[height])
	}
	for r.Signer.Pending() {
		r.Signer.Write(new(wire.Report), nil, func(f *signer.Frame) {
			if len(f.Batch.Entries) > cert.MaxEntries {
				t.Errorf("a batch says %d entries", len(f.Batch.Entries))
			}
			said = append(said, f.Batch.Entries[1:]...) // The first is the report's.
		})
		r.Work()
	}
	if !slices.Equal(said, queued) {
		t.Errorf("%d entries were queued, and %d others said", len(queued), len(said))
	}
}

// atOnce is an Env whose background work is done on the spot, and may fail.
type atOnce struct{ world.Env }

func (atOnce) Now() time.Duration    { return time.Second }
func (atOnce) Go(work func() func()) { work()() }

// A log that lacks its newest files looks whole. An operator that resumed from it would contradict what it has said in them.
func TestALogThatHasLostItsEndIsNotReadAgainAsIfItWereWhole(t *testing.T) {
	for _, kept := range []int{0, 2} {
		r, fs := coretest.New(t, 0), faultfs.NewMemory()
		s, _, err := signer.Open(r.World, r.Keys[0], fs, 1) // Each frame has a file of its own.
		if err != nil {
			t.Fatal(err)
		}
		r.Signer = s
		for range 3 {
			r.Flush()
		}
		names, _ := fs.List()
		for _, name := range names[kept:] {
			if err := fs.Remove(name); err != nil {
				t.Fatal(err)
			}
		}
		r.Attach(atOnce{})
		s.Reread(func(frames []*signer.Frame) { t.Errorf("it goes on with %d frames of 3", len(frames)) })
		if !errors.Is(r.Err(), wal.ErrCorrupt) {
			t.Errorf("with %d frames of 3 it fails with %v", kept, r.Err())
		}
	}
}

// The next session takes back whatever is read again, and may rely on it without storing it anew. So a trim from before must not delete it.
func TestFramesThatAreReadAgainAreGivenUpNoLonger(t *testing.T) {
	r := coretest.New(t, 0)
	s, _, err := signer.Open(r.World, r.Keys[0], faultfs.NewMemory(), 1) // Each frame has a file of its own.
	if err != nil {
		t.Fatal(err)
	}
	r.Signer = s
	oldest := func() (serial uint64) {
		t.Helper()
		if !s.Reread(func(frames []*signer.Frame) { serial = frames[0].Serial }) {
			t.Fatal("the signer has other work")
		}
		r.Work()
		return serial
	}
	trim := func(floor uint64) {
		s.Trim(s.Checkpoint+1, floor)
		r.Flush()
		r.Work()
	}
	for range 3 {
		r.Flush()
	}
	trim(2)
	before := oldest()
	trim(before)
	if after := oldest(); before != 0 || after != before {
		t.Errorf("the frames from %d on were read again and kept, and the oldest is now %d", before, after)
	}
	trim(2)
	trim(2)
	if serial := oldest(); serial != 2 {
		t.Errorf("the frames before 2 were given up, and the oldest is %d", serial)
	}
}

// The rosters are stored before the frame that notes the switch, and a frame with no batch has no signature that would show it.
func TestASwitchToARivalRosterIsNoticedAfterAKill(t *testing.T) {
	r, fs := coretest.New(t, 0), faultfs.NewMemory()
	startUnder := func(rejoinCheckpoints int) {
		t.Helper()
		rules := r.Roster.Rules
		rules.RejoinCheckpoints = rejoinCheckpoints
		content, _ := r.Roster.Amend(rules)
		r.Verifier = cert.NewVerifier(&roster.Genesis{Roster: r.Roster})
		change, err := content.Sign(r.Verifier.ID(), r.Roster.Record, r.OfflineKeys...)
		if err == nil {
			err = r.Verifier.Follow(&cert.Certified{Record: change, Certificate: r.Quorum(cert.FastPathEntry(change))})
		}
		if err == nil {
			r.Signer, _, err = signer.Open(r.World, r.Keys[0], fs, 0)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	startUnder(2)
	r.Signer.Enter(2, 9)
	r.Flush()
	if startUnder(2); r.Signer.UnderARival() {
		t.Error("it takes its own roster for a rival")
	}
	if startUnder(3); !r.Signer.UnderARival() {
		t.Error("it has forgotten under which roster it stood")
	}
}

// An endorsement takes one place in the queue, and up to a whole bundle's in the batch.
func TestEndorsementsThatDoNotFitABatchWaitForTheNext(t *testing.T) {
	r := coretest.New(t, 0)
	b := &wire.Bundle{Updates: slices.Repeat([]*record.Record{r.Update(r.Claim("example"), 1)}, wire.MaxBundle)}
	r.Signer.Say(cert.Entry{Kind: cert.KindCommit})
	for range cert.MaxEntries / wire.MaxBundle {
		r.Signer.Endorse(b.Endorsement(wire.All(b.Len())))
	}
	for _, want := range []int{1 + cert.MaxEntries - wire.MaxBundle, wire.MaxBundle} {
		var stored signer.Frame
		if err := codec.Decode(codec.Append(nil, r.Flush()), &stored); err != nil {
			t.Fatal(err)
		}
		if err := stored.Batch.Verify(r.Verifier); err != nil || stored.Batch.Header.Count != want {
			t.Fatalf("the stored batch signs %d entries, and should sign %d: %v", stored.Batch.Header.Count, want, err)
		}
	}
}

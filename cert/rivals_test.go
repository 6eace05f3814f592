package cert

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestAReaderThatHasSeenAForkStaysStoppedInItsNextRun(t *testing.T) {
	w := newWorld()
	v := must(NewReader(w.genesis))
	must(0, v.Follow(w.forgedBranch()...))
	if err := v.Follow(w.changes[:6]...); !errors.Is(err, ErrForked) {
		t.Fatalf("the true changes give %v", err)
	}
	if err := v.Follow(w.forgedBranch()...); !errors.Is(err, ErrForked) {
		t.Errorf("it goes on with the forged branch: %v", err)
	}
	ask, answer := w.lookup(claimed, 1)
	if _, err := v.Lookup(&Lookup{claimed, ask.Nonce, answer}); !errors.Is(err, ErrForked) {
		t.Errorf("a saved lookup gives %v", err)
	}
	if err := must(NewReader(w.genesis)).Recall(v.Heard()...); !errors.Is(err, ErrForked) {
		t.Errorf("the next run gives %v", err)
	}

	told := must(NewReader(w.genesis, w.changes[:1]...))
	if err := errors.Join(told.Recall(v.Heard()...), told.Follow(w.changes[:6]...), told.Certified(w.certified(w.chain[0], 7))); err != nil {
		t.Errorf("a run that is handed the first change gives %v", err)
	}
}

func TestHandedChangesMustVerify(t *testing.T) {
	w := newWorld()
	if _, err := NewReader(w.genesis, w.changes[1]); err == nil {
		t.Error("a change that skips a version is taken")
	}
}

// An operator has its rosters from outside, or has voted for them. If a fork stopped it, retired keys could stop the registry.
func TestAnOperatorIsNotStoppedByAFork(t *testing.T) {
	w := newWorld()
	v := w.verifier(6)
	if err := v.Follow(w.forgedBranch()...); !errors.Is(err, ErrForked) {
		t.Errorf("the forged branch gives %v", err)
	}
	if err := errors.Join(v.Certified(w.certified(w.chain[0], 7)), v.Follow(w.changes...)); err != nil {
		t.Error(err)
	}
}

func TestASignatureIsNotRememberedForARosterThatHasBeenGivenUp(t *testing.T) {
	w := newWorld()
	v := w.verifier(0)
	must(0, v.Follow(w.forgedBranch()[0]))
	header := NewBatch(w.id(), key(holder(1, 0)), Header{Roster: 2}, []Entry{{Digest: record.Digest{1}}}).Header
	must(0, v.Header(header))
	must(0, v.Follow(w.changes[:2]...))
	if err := v.Header(header); !errors.Is(err, ErrInvalid) {
		t.Errorf("a retired key passes for the newcomer's: %v", err)
	}
}

func TestAnOperatorEndsWithTheLoneChangeThatAccountsForTheOther(t *testing.T) {
	w := newWorld()
	genuine, dropped := w.changes[0], w.forgedBranch()[0]
	misled, informed := NewVerifier(w.genesis), NewVerifier(w.genesis)
	must(0, errors.Join(misled.Follow(dropped), informed.Follow(genuine)))
	if err := misled.Follow(genuine); err != nil || misled.Roster().Record.Digest() != genuine.Record.Digest() {
		t.Error("it keeps the rival:", err)
	}
	if err := informed.Follow(dropped); !errors.Is(err, ErrRivalRoster) || informed.Roster().Record.Digest() != genuine.Record.Digest() {
		t.Error("it has gone over to the rival:", err)
	}
}

// withChanges returns a genesis file that holds some changes of roster, as it is read back.
func (w *world) withChanges(changes ...*Certified) *roster.Genesis {
	genesis := *w.genesis
	for _, change := range changes {
		genesis.Changes = append(genesis.Changes, must(change.MarshalBinary()))
	}
	return must(roster.ParseGenesis(must(genesis.MarshalJSON())))
}

func TestTheChangesInAGenesisFileAreTrustedAsItIs(t *testing.T) {
	w := newWorld()
	genesis := w.withChanges(w.changes[:2]...)
	v := must(NewReader(genesis))
	if v.ID() != w.genesis.ID() || v.Handed() != 3 {
		t.Errorf("it has the id %v, and takes roster %d on trust", v.ID(), v.Handed())
	}
	if err := v.Certified(w.certified(w.chain[0], 1)); !errors.Is(err, ErrRetired) {
		t.Errorf("a certificate of the first roster gives %v", err)
	}
	if err := v.Follow(w.forgedBranch()...); !errors.Is(err, ErrRivalRoster) || v.Forked() != nil {
		t.Errorf("a forged branch gives %v", err)
	}
	if _, err := NewReader(genesis, w.forgedBranch()...); !errors.Is(err, ErrRivalRoster) {
		t.Errorf("a forged branch that is handed over beside the file gives %v", err)
	}
	if version := must(NewReader(genesis, w.changes[:4]...)).Handed(); version != 5 {
		t.Errorf("with more changes beside the file, it takes roster %d on trust", version)
	}
}

func TestTheChangesInAGenesisFileMustVerify(t *testing.T) {
	w := newWorld()
	cut := w.withChanges(w.changes[0])
	cut.Changes[0] = cut.Changes[0][1:]
	for name, genesis := range map[string]*roster.Genesis{"skips a version": w.withChanges(w.changes[1]), "is cut short": cut} {
		if _, err := NewReader(genesis); err == nil {
			t.Errorf("a change that %s is taken", name)
		}
		if NewVerifier(genesis).Certified(w.certified(w.chain[0], 1)) == nil {
			t.Errorf("after a change that %s, NewVerifier falls back on the first roster", name)
		}
	}
}

func TestTheVerifierOfTheExamplesFollowsTheGenesisFileAndStopsAtAFork(t *testing.T) {
	w := newWorld()
	if version := NewVerifier(w.withChanges(w.changes[:2]...)).Roster().Version(); version != 3 {
		t.Errorf("it starts from roster %d", version)
	}
	v := NewVerifier(w.genesis)
	must(0, v.Follow(w.forgedBranch()...))
	if err := v.Follow(w.changes[:6]...); !errors.Is(err, ErrForked) || !errors.Is(v.Certified(w.certified(w.chain[0], 1)), ErrForked) {
		t.Errorf("it goes on with the forged branch, after %v", err)
	}
}

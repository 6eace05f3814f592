package rescue_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// A family is a saved claim, and records that its owners have signed after it.
type family struct {
	*scene
	root    *record.Record
	signers map[record.PublicKey]record.PrivateKey
}

func newFamily() family {
	s := newScene()
	root := s.claim(1)[0]
	s.handIn(root, quorum)
	return family{s, root, map[record.PublicKey]record.PrivateKey{root.Owner.Keys[0]: s.owners[root.Digest()]}}
}

func (f family) child(prev *record.Record, data string, gives bool) *record.Record {
	next := prev.Next()
	if next.Data = []byte(data); gives {
		key := record.GenerateKey()
		next.Owner, f.signers[key.Public()] = record.Sole(key.Public()), key
	}
	return must(next.Sign(f.v.ID(), prev, f.signers[prev.Owner.Keys[0]]))
}

// commit adds a record to the ledger of the rescued registry.
func (f family) commit(l *ledger.Ledger, r *record.Record) {
	update := must(l.Prepare([]*record.Record{r}))
	q := &cert.Quorum{Entry: update.Checkpoint.Entry()}
	for _, seat := range quorum {
		h := cert.Header{Roster: f.v.Roster().Version(), Epoch: f.v.LastRestart(0), Seat: seat}
		q.Members = append(q.Members, cert.NewBatch(f.v.Scope(f.v.Roster()), f.keys[seat], h, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	must(0, l.Commit(update, q))
}

func (f family) release(l *ledger.Ledger, s rescue.Stake) *record.Record {
	given := must(l.Record(record.HashName(s.Stake)))
	next := given.Next()
	next.Owner, next.Data = record.Owner{}, nil
	released := must(next.Sign(f.v.ID(), given, f.signers[s.Holder.Keys[0]]))
	f.commit(l, released)
	return released
}

func TestOneFalseSurveyFreezesNothing(t *testing.T) {
	for name, lie := range map[string]func(f family, sale, update *record.Record){
		"both have won":            func(f family, sale, update *record.Record) { f.say(won, sale, 12); f.say(won, update, 12) },
		"both were endorsed early": func(f family, sale, update *record.Record) { f.say(early, sale, 12); f.say(early, update, 12) },
		"one in each way":          func(f family, sale, update *record.Record) { f.say(early, sale, 12); f.say(won, update, 12) },
		"one, and a later version of the other": func(f family, sale, update *record.Record) {
			next := f.child(update, "next", false)
			f.say(won, sale, 12)
			f.say(marked, next, 12)
			f.say(early, f.child(next, "last", false), 12)
		},
		"one, and another name's record that points to the other": func(f family, sale, update *record.Record) {
			f.say(won, sale, 12)
			f.say(won, must(record.Content{Name: "b.ark", Version: 3, Prev: update.Digest(), Owner: update.Owner}.With(update.Shares)), 12)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFamily()
			sale, update := f.child(f.root, "sale", true), f.child(f.root, "update", false)
			f.say(marked, sale, survivors...)
			f.say(marked, update, survivors...)
			lie(f, sale, update)
			if lost := must(f.plan()).Accounts[0].GivenUp; slices.ContainsFunc(lost, func(l rescue.Loss) bool { return l.Frozen }) {
				t.Errorf("the plan has %+v", lost)
			}
		})
	}
}

func TestAFrozenSaleThawsOnceEveryPossibleOwnerHasGivenItUp(t *testing.T) {
	for last := range 3 {
		f := newFamily()
		sale, third := f.child(f.root, "sale", true), f.child(f.root, "third", false)
		resale := f.child(sale, "resale", true)
		f.say(won, sale, 0)
		f.say(early, resale, 0)
		f.say(won, f.child(f.root, "update", false), liars...)
		stakes := slices.DeleteFunc(f.apply().Accounts[0].Stakes, func(s rescue.Stake) bool { return s.Version != 2 })
		if !slices.EqualFunc(stakes, []*record.Record{f.root, sale, resale}, func(s rescue.Stake, r *record.Record) bool { return s.Holder.Equal(r.Owner) }) {
			t.Fatalf("the stakes are %+v", stakes)
		}
		l := must(ledger.Open(f.Ledgers[0], f.v, 0))
		defer l.Close()
		set := frozen.In(l, f.v, 0)
		var released *record.Record
		for i := range 3 {
			if set.Since(third) == 0 {
				t.Fatalf("the slot has thawed with %d stakes released", i)
			}
			released = f.release(l, stakes[(last+1+i)%3])
		}
		stranger, again := record.GenerateKey(), released.Next()
		again.Owner = record.Sole(stranger.Public())
		if f.commit(l, must(again.Sign(f.v.ID(), released, stranger))); set.Since(third) != 0 {
			t.Error("the slot is frozen, though all stakes were released before a stranger claimed one")
		}
	}
}

// The owners have signed a tree of records, of which one branch was saved. One honest signer has its disk, and the liars say anything.
func TestForgedSurveysNeitherLoseASavedWriteNorBlockItsName(t *testing.T) {
	for seed := range uint64(150) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFamily()
		all, saved := []*record.Record{f.root}, 1+random.IntN(3)
		for i := range saved + 6 {
			prev := all[i]
			if i >= saved {
				prev = all[random.IntN(len(all))]
			}
			all = append(all, f.child(prev, fmt.Sprint(i), random.IntN(3) == 0))
		}
		words := []word{won, early, marked}
		for _, r := range all[1 : 1+saved] {
			f.say(words[random.IntN(2)], r, 0)
		}
		for range random.IntN(16) {
			f.say(words[random.IntN(3)], all[1+random.IntN(len(all)-1)], liars[random.IntN(4)])
		}
		p := f.apply()
		l := must(ledger.Open(f.Ledgers[0], f.v, 0))
		set, stakes := frozen.In(l, f.v, 0), p.Accounts[0].Stakes
		isLastOwners := func(s rescue.Stake) bool { return s.Holder.Equal(all[saved].Owner) }
		for _, s := range stakes {
			if !isLastOwners(s) {
				f.release(l, s)
			}
		}
		for _, r := range all[1 : 1+saved] {
			for _, rival := range all {
				if rival != r && rival.Prev == r.Prev && !carries(p, r) && (carries(p, rival) || set.Since(rival) == 0) {
					t.Fatalf("seed %d: a rival can take the saved version %d without the last owner's consent", seed, r.Version)
				}
			}
		}
		for _, s := range stakes {
			if isLastOwners(s) {
				f.release(l, s)
			}
		}
		if slices.ContainsFunc(all, func(r *record.Record) bool { return set.Since(r) != 0 }) {
			t.Fatalf("seed %d: the name is frozen, though its owners have released all stakes", seed)
		}
		l.Close()
	}
}

func TestNobodyCanTakeAMarkerByItsPublicSeed(t *testing.T) {
	s := newScene()
	s.apply()
	stamp := must(frozen.Rescue{Version: 2, Shards: 1}.Marker(s.v.ID(), frozen.Stamp))
	taken := stamp.Next()
	taken.Owner = record.Sole(record.GenerateKey().Public())
	if s.frozen(t).Since(must(taken.Sign(s.v.ID(), stamp, record.KeyFromSeed(sha256.Sum256([]byte("ark/marker")))))) == 0 {
		t.Error("the operators would take a stranger's version of the stamp")
	}
}

// An owner has restored a frozen update, and saved another. The second rescue has only a page of those.
func TestASecondRescueFreezesWhatWasSavedAfterARestoredWrite(t *testing.T) {
	f := newFamily()
	restored := f.child(f.root, "restored", false)
	later := f.child(restored, "later", false)
	f.say(won, restored, 0)
	f.say(won, f.child(f.root, "rival", false), liars...)
	f.apply()
	pages := f.Ledgers[0].(*faultfs.Memory).Clone()
	l := must(ledger.Open(pages, f.v, 0))
	f.commit(l, restored)
	f.commit(l, later)
	must(0, errors.Join(l.Close(), pages.Remove("ledger-checkpoint")))

	f.Ledgers, f.Despite.NewerCheckpoint = append(f.Ledgers, pages), true
	if p := f.apply(); !lists(p, restored) || f.frozen(t).Since(later) != 3 {
		t.Errorf("the plan has %+v", p.Accounts[0].GivenUp)
	}
}

func TestAMissingVersionHasAStake(t *testing.T) {
	f := newFamily()
	missing := f.child(f.root, "second", false)
	f.handIn(f.child(missing, "third", false), quorum)
	stakes := f.apply().Accounts[0].Stakes
	l := must(ledger.Open(f.Ledgers[0], f.v, 0))
	defer l.Close()
	set := frozen.In(l, f.v, 0)
	if len(stakes) != 1 || set.Since(missing) == 0 {
		t.Fatalf("the version is not frozen, or its stakes are %+v", stakes)
	}
	if f.release(l, stakes[0]); set.Since(missing) != 0 {
		t.Error("the owner cannot make its change again")
	}
}

// Neither claim has a certificate, and none will come.
func TestAContestedClaimCanBeGivenUp(t *testing.T) {
	f := family{scene: newScene(), signers: map[record.PublicKey]record.PrivateKey{}}
	for _, seat := range []int{0, 12} {
		claim := f.claim(1)[0]
		f.say(won, claim, seat)
		f.signers[claim.Owner.Keys[0]] = f.owners[claim.Digest()]
	}
	stakes, third := f.apply().Accounts[0].Stakes, f.claim(1)[0]
	l := must(ledger.Open(f.Ledgers[0], f.v, 0))
	defer l.Close()
	set := frozen.In(l, f.v, 0)
	for _, s := range stakes {
		if set.Since(third) == 0 {
			t.Fatal("the name has thawed while a claimant keeps its stake")
		}
		f.release(l, s)
	}
	if len(stakes) != 2 || set.Since(third) != 0 {
		t.Errorf("nobody can thaw the name, whose stakes are %+v", stakes)
	}
}

// freezeWithoutStakes has a rescue, and gives the ledger the markers by which 691265f4 froze a slot.
func (f family) freezeWithoutStakes(next *record.Record) {
	f.apply()
	l := must(ledger.Open(f.Ledgers[0], f.v, 0))
	for _, key := range []frozen.Key{frozen.Some, frozen.Slot(next.Slot(), next.Prev)} {
		f.commit(l, must(frozen.Rescue{Version: 2, Shards: 1}.Marker(f.v.ID(), key)))
	}
	must(0, l.Close())
}

func TestASlotThatWasFrozenWithoutStakesCanBeGivenUp(t *testing.T) {
	f := newFamily()
	next := f.child(f.root, "next", false)
	f.freezeWithoutStakes(next)
	f.say(won, next, liars...) // This gets the seller a stake of the ordinary kind too.
	p := f.apply()
	l := must(ledger.Open(f.Ledgers[0], f.v, 0))
	defer l.Close()
	var parties []rescue.Stake
	for _, s := range p.Accounts[0].Stakes {
		if s.Holder.Equal(f.root.Owner) {
			f.release(l, s)
		} else {
			parties = append(parties, s)
		}
	}
	if len(parties) != len(f.keys) {
		t.Fatalf("nobody can thaw the name, whose stakes are %+v", p.Accounts[0].Stakes)
	}
	set := frozen.In(l, f.v, 0)
	for seat, s := range parties[:len(quorum)] {
		if set.Since(next) == 0 {
			t.Fatalf("the seller and %d parties can undo a sale", seat)
		}
		f.signers[f.keys[seat].Public()] = f.keys[seat]
		f.release(l, s)
	}
	if set.Since(next) != 0 {
		t.Error("the name is frozen, though its owner and nine parties have given it up")
	}
}

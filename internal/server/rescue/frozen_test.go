package rescue_test

import (
	"crypto/sha256"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// A frozenSale is a registry in which a rescue of protocol 4 has frozen the version in which a name was sold.
type frozenSale struct {
	*inproc.Cluster
	user          *client.Client
	seller, buyer record.PrivateKey
	sale, rival   *record.Record
	thawTokens    []*record.Record // the seller's and the buyer's
}

// certify returns a certificate from before the rescue.
func (f *frozenSale) certify(r *record.Record, seats ...int) *cert.Certified {
	list := cert.NewWinners([]*record.Record{r})
	q := &cert.Quorum{Entry: cert.Entry{Kind: cert.KindWinners, Number: 1 << 20, Digest: list.Digest()}, Place: list.Place(0)}
	for _, seat := range seats {
		h := cert.Header{Roster: 1, Seat: seat, Number: 1 << 20}
		q.Members = append(q.Members, cert.NewBatch(f.Genesis.ID(), f.Keys[seat], h, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	return &cert.Certified{Record: r, Certificate: q}
}

// freezeASale gets the markers of that release into the restart by certifying them.
func freezeASale(t *testing.T) *frozenSale {
	f := &frozenSale{Cluster: inproc.StartSimulated(t, inproc.Options{}), seller: record.GenerateKey(), buyer: record.GenerateKey()}
	id, this, notary := f.Genesis.ID(), frozen.Rescue{Version: 2, Shards: 1}, record.KeyFromSeed(sha256.Sum256([]byte("ark/marker")))
	give := func(prev *record.Record, to, by record.PrivateKey) *record.Record {
		next := prev.Next()
		next.Owner = record.Sole(to.Public())
		return must(next.Sign(id, prev, by))
	}
	claim := must(record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(f.seller.Public())}.Sign(id, nil, f.seller))
	f.sale, f.rival = give(claim, f.buyer, f.seller), give(claim, record.GenerateKey(), f.seller)
	slot := frozen.Slot(f.sale.Slot(), claim.Digest())
	restart := []*record.Record{claim, must(this.Marker(id, frozen.Some)), must(this.Marker(id, slot))}
	for number, holder := range []record.PrivateKey{f.seller, f.buyer} {
		marker := must(this.Marker(id, frozen.ThawToken(slot, number)))
		f.thawTokens = append(f.thawTokens, give(marker, holder, notary))
		restart = append(restart, marker, f.thawTokens[number])
	}
	f.RescueFrom(func(_ int, s *rescue.Survey) {
		for _, r := range restart {
			s.Certificates = append(s.Certificates, f.certify(r, 0, 1, 2))
		}
	}, 0, 1, 2, 3)
	f.user = f.Client()
	claimAll(t, f.user, "other")
	f.wantFrozen(t)
	return f
}

func (f *frozenSale) wantFrozen(t *testing.T) {
	t.Helper()
	time.Sleep(5 * time.Second)
	if _, err := f.user.Save(t.Context(), f.rival); !errors.Is(err, wire.Frozen.Err()) {
		t.Fatal("saving a rival of the frozen sale:", err)
	}
}

func (f *frozenSale) handIn(t *testing.T, c *cert.Certified) {
	for seat, o := range f.Genesis.Roster.Operators {
		conn := must(transport.Dialer{Registry: f.Genesis.ID(), TCP: f.Dial}.Dial(t.Context(), o.Addrs[0], 0, f.Keys[seat].Public()))
		handIn(conn, c)
	}
}

func TestASlotThatAnOlderRescueFrozeTakesOnlyTheRecordOfItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := freezeASale(t)
		f.Rescue(0, 1, 2, 3)
		claimAll(t, f.user, "more")
		f.handIn(t, f.certify(f.rival, 0, 1))
		f.wantFrozen(t)
		saved := f.certify(f.sale, 0, 1, 2)
		f.handIn(t, saved)
		time.Sleep(5 * time.Second)
		awaitRecords(t, f.user, saved)
		time.Sleep(5 * time.Second)
		if _, err := audit.Registry(t.Context(), f.user.Verifier(), 0, f.Dial, nil); err != nil {
			t.Errorf("the audit fails: %v", err)
		}
	})
}

func TestItThawsOnceEveryThawTokenIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := freezeASale(t)
		release := func(thawToken *record.Record, holder record.PrivateKey) {
			next := thawToken.Next()
			next.Give(record.Owner{})
			must(f.user.Save(t.Context(), must(next.Sign(f.Genesis.ID(), thawToken, holder))))
		}
		release(f.thawTokens[0], f.seller)
		f.wantFrozen(t)
		release(f.thawTokens[1], f.buyer)
		time.Sleep(5 * time.Second)
		must(f.user.Save(t.Context(), f.rival))
	})
}

// The rescue has replaced five keys, which the liars have since got.
func TestRetiredKeysAndLiarsCannotThawARival(t *testing.T) {
	s := newScene()
	saved, forged := s.certified(s.claim(1)[0], informed), s.certified(s.claim(1)[0], quorum)
	for seat := 4; seat <= 8; seat++ {
		s.newKey(seat)
	}
	s.apply()
	if _, ok := frozen.Prove(s.v, forged); ok {
		t.Error("a thief's claim could take the place of a saved one")
	}
	if _, ok := frozen.Prove(s.v, saved); !ok {
		t.Error("a certificate with eight seated signers is refused")
	}
}

// The notary's seed is public, so anyone can sign the version after a marker. A stranger who owned one could have its records served.
func TestNobodyCanTakeAMarkerByItsPublicSeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		claimAll(t, c.Client(), "before")
		c.Rescue(0, 1, 2, 3)
		stranger := c.Client()
		claimAll(t, stranger, "after")
		stamp := must(frozen.Rescue{Version: 2, Shards: 1}.Marker(c.Genesis.ID(), frozen.Stamp))
		taken := stamp.Next()
		taken.Owner = record.Sole(record.GenerateKey().Public())
		notary := record.KeyFromSeed(sha256.Sum256([]byte("ark/marker")))
		if _, err := stranger.Save(t.Context(), must(taken.Sign(c.Genesis.ID(), stamp, notary))); !errors.Is(err, wire.Frozen.Err()) {
			t.Error("saving a stranger's version of the rescue's stamp:", err)
		}
	})
}

// freeze has the next rescue freeze a record's slot, as those of protocol 4 did, and returns what is frozen after it.
func (s *scene) freeze(r *record.Record) frozen.Set {
	this := frozen.Rescue{Version: s.v.Roster().Version() + 1, Shards: 1}
	s.handIn(must(this.Marker(s.v.ID(), frozen.Some)), quorum)
	s.handIn(must(this.Marker(s.v.ID(), frozen.Slot(r.Slot(), r.Prev))), quorum)
	s.apply()
	l := must(ledger.Open(s.Ledgers[0], s.v, 0))
	defer l.Close()
	leaves := map[record.NameHash]cert.Leaf{}
	for _, key := range []frozen.Key{frozen.Some, frozen.Slot(r.Slot(), r.Prev)} {
		name := record.HashName(this.Name(key))
		leaves[name] = l.Newest(name)
	}
	return frozen.In(l, s.v, 0).After(func(name record.NameHash) cert.Leaf { return leaves[name] })
}

// The first rescue gives a claim up, and the second freezes its slot, in which another claim had been saved meanwhile.
func TestWhichCertificatesThawASlot(t *testing.T) {
	s := newScene()
	givenUp := s.certified(s.claim(1)[0], quorum)
	s.apply()
	saved := s.certified(s.claim(1)[0], quorum)
	if _, ok := frozen.Prove(s.v, saved); ok {
		t.Error("a certificate from after the last rescue is taken for one from before")
	}
	forged := *saved
	forged.Record = s.claim(1)[0]
	set := s.freeze(saved.Record)
	for name, c := range map[string]*cert.Certified{"the true one": saved, "another record's": &forged, "one that the first rescue gave up": givenUp} {
		if proof, ok := frozen.Prove(s.v, c); (ok && set.Thaws(proof)) != (c == saved) {
			t.Errorf("%s is misjudged", name)
		}
	}
}

// Liars can force a second rescue, by signing the first and then staying silent. Below revision 3 its plan takes a survey's word.
func TestASecondRescueKeepsWhatTheFirstHasFrozen(t *testing.T) {
	s := newUnamendedScene()
	rival := s.claim(1)[0]
	s.freeze(rival)
	if s.endorse(rival, liars...); carries(must(s.plan()), rival) {
		t.Error("the liars' claim takes the place of one that may have been saved")
	}
}

package seal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const shards = 2

// A world is a registry whose keys are all known, and the same in every run.
type world struct {
	genesis *roster.Genesis
	id      record.Digest
	roster  *roster.Roster
	size    roster.Size
	sealer  *Sealer
	openers [shards][]*Opener // by seat
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func operatorKey(seat int) record.PrivateKey { return record.KeyFromSeed([32]byte{1, byte(seat)}) }
func offlineKey(seat int) record.PrivateKey  { return record.KeyFromSeed([32]byte{2, byte(seat)}) }
func ownerKey(index int) record.PrivateKey   { return record.KeyFromSeed([32]byte{3, byte(index)}) }

func newWorld(size roster.Size) *world {
	operators := make([]roster.Operator, size)
	for seat := range operators {
		operators[seat] = roster.Operator{Name: fmt.Sprint("operator ", seat), Country: "AQ", Addrs: []string{"192.0.2.1:1", "192.0.2.1:2"},
			Key: operatorKey(seat).Public(), SealingKey: roster.SealingKeyOf(operatorKey(seat)), OfflineKey: offlineKey(seat).Public()}
	}
	// The rules are spelt out, or a change to the defaults would change the registry's id, and with it the published vectors.
	rules := roster.Rules{ClaimBytes: 3_000_000, UpdateBytes: 500_000, RejoinCheckpoints: 30, Unicode: "15.0.0"}
	genesis := &roster.Genesis{Roster: must(roster.NewWithRules("sealing", rules, operators))}
	return worldOf(genesis, genesis.ID(), genesis.Roster)
}

func worldOf(genesis *roster.Genesis, id record.Digest, r *roster.Roster) *world {
	w := &world{genesis: genesis, id: id, roster: r, size: r.Size(), sealer: NewSealerWithRand(id, r, rand.NewChaCha8([32]byte{}))}
	for shard := range shards {
		for seat := range r.Operators {
			w.openers[shard] = append(w.openers[shard], NewOpener(id, r, shard, seat, operatorKey(seat)))
		}
	}
	return w
}

// amended returns the same operators under the next version of the roster.
func (w *world) amended() *world {
	next := must(must(w.roster.Amend(w.roster.Rules)).With(nil))
	return worldOf(w.genesis, w.id, must(roster.Parse(next)))
}

// claim returns a claim with so many signatures.
func (w *world) claim(name string, signatures, data int) *record.Record {
	content, keys := record.Content{Name: name, Version: 1, Data: bytes.Repeat([]byte{';'}, data)}, []record.PrivateKey{}
	for i := range signatures {
		keys = append(keys, ownerKey(i))
		content.Owner = record.Owner{Threshold: signatures, Keys: append(content.Owner.Keys, keys[i].Public())}
	}
	return must(content.Sign(w.id, nil, keys...))
}

func (w *world) typical() *record.Record { return w.claim("example.ark", 1, 130) }

// released returns a release of the typical claim, and a claim that follows the release.
func (w *world) released() (release, again *record.Record) {
	first := w.typical()
	next := first.Next()
	next.Owner, next.Data = record.Owner{}, nil
	release = must(next.Sign(w.id, first, ownerKey(0)))
	next = record.After(release.Name, release, w.roster.Rules.RecordFormat())
	next.Request, next.Owner = record.RequestID{}, record.Sole(ownerKey(1).Public())
	return release, must(next.Sign(w.id, release, ownerKey(1)))
}

func shardOf(r *record.Record) int { return r.Slot().Name.Shard(shards) }

// unwrap returns every operator's share, and the seats whose shares are good.
func (w *world) unwrap(e Envelope, shard int) (shares codeword, good roster.Set) {
	for seat, o := range w.openers[shard] {
		var ok bool
		if shares[seat], ok = o.Share(e); ok {
			good = good.With(seat)
		}
	}
	return shares, good
}

// openEveryWay opens e, and a slip of it, with each choice of f+1 good shares, and fails the test unless all give the same result.
func (w *world) openEveryWay(t testing.TB, e Envelope, shard int) *record.Record {
	t.Helper()
	shares, good := w.unwrap(e, shard)
	var openings []Opening
	slips := w.slips(e)
	for choice := good; choice != 0; choice = (choice - 1) & good {
		if choice.Len() == w.size.OneHonest() {
			opening := w.openers[shard][0].Begin(e)
			for seat := range choice.Seats() {
				opening.Offer(seat, shares[seat])
			}
			openings = append(openings, opening)

			opening = w.openers[shard][0].Begin(slips[0])
			for seat := range choice.Seats() {
				opening.Offer(seat, shares[seat])
			}
			for seat := range choice.Seats() {
				opening.Prove(seat, shares[seat], w.openers[shard][seat].Path(slips[seat]))
			}
			openings = append(openings, opening)
		}
	}
	if len(openings) == 0 {
		t.Fatalf("only the seats %b have good shares", good)
	}
	claims := w.openers[shard][0].Open(openings)
	for i, claim := range claims {
		if !same(claim, claims[0]) {
			t.Fatalf("the seats %b and %b open the envelope differently", openings[0].held, openings[i].held)
		}
	}
	return claims[0]
}

func same(a, b *record.Record) bool {
	return a == b || a != nil && b != nil && a.Digest() == b.Digest()
}

func TestAnyFPlusOneOperatorsOpenAnEnvelope(t *testing.T) {
	for size := roster.Size(4); size <= roster.MaxSeats; size++ {
		w := newWorld(size)
		_, again := w.released()
		for _, claim := range []*record.Record{w.claim("a.ark", 1, 0), again, w.claim(strings.Repeat("z", 63)+".ark", record.MaxKeys, record.MaxData)} {
			e := w.sealer.Seal(claim)
			if err := e.Check(size); err != nil || e.Roster() != 1 {
				t.Fatalf("%d seats, %s: roster %d, %v", size, claim.Name, e.Roster(), err)
			}
			if _, good := w.unwrap(e, shardOf(claim)); good != size.All() {
				t.Fatalf("%d seats, %s: only the seats %b have good shares", size, claim.Name, good)
			}
			if !same(w.openEveryWay(t, e, shardOf(claim)), claim) {
				t.Errorf("%d seats, %s: the envelope does not open to the claim", size, claim.Name)
			}
		}
	}
}

// Whatever shares f liars hold, the missing share can have any value, and each value means another key.
func TestFSharesLeaveTheKeyOpen(t *testing.T) {
	w := newWorld(13)
	shares := w.sealer.drawShares()
	for liars := range w.size.All() {
		if liars.Len() != w.size.Liars() {
			continue
		}
		honest, keys := slices.Collect((w.size.All() &^ liars).Seats())[0], map[[5]Share]bool{}
		for guess := range 256 {
			guessed := *shares
			guessed[honest][0] = byte(guess)
			guessed.extend(liars.With(honest), w.size)
			keys[[5]Share(guessed[:])] = true
		}
		if len(keys) != 256 {
			t.Fatalf("the seats %b can narrow a byte of the key down to %d values", liars, len(keys))
		}
	}
}

func TestTheLengthSaysNothingOfTheName(t *testing.T) {
	w := newWorld(13)
	for signatures := 1; signatures <= 2; signatures++ {
		for data := range bodyStep + 1 {
			lengths := map[int]bool{}
			for label := 1; label <= 63; label++ {
				lengths[len(w.sealer.Seal(w.claim(strings.Repeat("a", label)+".ark", signatures, data)))] = true
			}
			if len(lengths) != 1 {
				t.Errorf("with %d signatures and %d bytes of data, names give the lengths %v", signatures, data, lengths)
			}
		}
	}
}

func TestAnEnvelopeCostsItsSignatures(t *testing.T) {
	w := newWorld(13)
	for signatures := 1; signatures <= record.MaxKeys; signatures++ {
		if cost := w.sealer.Seal(w.claim("example.ark", signatures, 130)).Cost(); cost != signatures*SignatureCost {
			t.Errorf("a typical claim with %d signatures costs %d", signatures, cost)
		}
	}
}

func TestTwoEnvelopesOfOneClaimShareOnlyThePoint(t *testing.T) {
	w := newWorld(13)
	sealer := NewSealer(w.id, w.roster)
	a, b, stranger := sealer.Seal(w.typical()), sealer.Seal(w.typical()), NewSealer(w.id, w.roster).Seal(w.typical())
	if *a.point() != *b.point() || *a.point() == *stranger.point() {
		t.Error("a Sealer must keep its point, and no other may have it")
	}
	for at := commitmentsAt; at < len(a); at += ShareSize {
		if bytes.Equal(a[at:][:ShareSize], b[at:][:ShareSize]) {
			t.Errorf("the envelopes are the same at byte %d", at)
		}
	}
}

// A liar that could change a copy and keep its shares good could have the copy opened first, and so learn the name.
func TestAChangedCopyHasNoGoodShare(t *testing.T) {
	w := newWorld(13)
	claim := w.typical()
	e := w.sealer.Seal(claim)
	for at := range e {
		changed, want := slices.Clone(e), roster.Set(0)
		changed[at] ^= 0x80 // in the point's last byte, X25519 ignores this bit
		if wrappedAt(w.size) <= at && at < bodyAt(w.size) {
			want = w.size.All().Without((at - wrappedAt(w.size)) / ShareSize)
		}
		shares, good := w.unwrap(changed, shardOf(claim))
		if good != want || changed.Digest() == e.Digest() {
			t.Fatalf("with byte %d changed, the seats %b have good shares, and not %b, or the digest is the same", at, good, want)
		}
		for seat := range (w.size.All() &^ good).Seats() {
			if shares[seat] != (Share{}) {
				t.Fatalf("with byte %d changed, seat %d reveals what it unwrapped", at, seat)
			}
		}
	}
	for _, changed := range []Envelope{e[:len(e)-1], append(slices.Clone(e), 0)} {
		if _, good := w.unwrap(changed, shardOf(claim)); good != 0 {
			t.Errorf("at a length of %d, the seats %b have good shares", len(changed), good)
		}
	}
}

func TestAnEnvelopeHasNoGoodShareElsewhere(t *testing.T) {
	w := newWorld(13)
	claim, next := w.typical(), w.amended()
	e, shard := w.sealer.Seal(claim), shardOf(claim)
	relabelled := slices.Clone(e)
	relabelled[pointAt-1] = 2
	for where, c := range map[string]struct {
		world    *world
		envelope Envelope
		shard    int
	}{
		"in another shard":                  {w, e, 1 - shard},
		"in another registry":               {worldOf(w.genesis, record.Digest{1}, w.roster), e, shard},
		"under the next roster":             {next, e, shard},
		"under the next roster, relabelled": {next, relabelled, shard},
		"under the roster before":           {w, next.sealer.Seal(claim), shard},
	} {
		if _, good := c.world.unwrap(c.envelope, c.shard); good != 0 {
			t.Errorf("%s, the seats %b have good shares", where, good)
		}
	}
}

func TestAnOpeningTakesOnlyTrueSharesAndEachOnce(t *testing.T) {
	w := newWorld(13)
	claim := w.typical()
	e, opener := w.sealer.Seal(claim), w.openers[shardOf(claim)][0]
	shares, _ := w.unwrap(e, shardOf(claim))
	opening := opener.Begin(e)
	for seat := range 4 {
		for _, share := range []Share{shares[seat], shares[seat], {}} {
			if opening.Offer(seat, share) {
				t.Fatalf("%d shares were enough", seat+1)
			}
		}
	}
	if opening.Offer(4, Share{}) || opening.Offer(4, shares[5]) || opening.Offer(-1, shares[4]) || opening.Offer(13, shares[4]) {
		t.Fatal("a false share was taken")
	}
	if !opening.Offer(12, shares[12]) || !opening.Offer(11, shares[11]) || !opening.Offer(10, Share{}) {
		t.Fatal("five shares were not enough, or did not stay so")
	}
	if !same(opener.Open([]Opening{opening})[0], claim) {
		t.Error("the offers spoilt the opening")
	}
}

func TestOpeningTooSoonPanics(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("an envelope with no shares was judged")
		}
	}()
	w := newWorld(4)
	opener := w.openers[0][0]
	opener.Open([]Opening{opener.Begin(w.sealer.Seal(w.typical()))})
}

func TestCheck(t *testing.T) {
	const size = 13
	const sealed = whole<<56 | size<<48
	for _, c := range []struct {
		length  int
		version uint64
		ok      bool
	}{
		{0, 0, false}, {665, 1, false}, {666, 1, true}, {MaxEnvelope, 1, true}, {MaxEnvelope + 1, 1, false},
		{984, 0, false}, {984, 1<<53 - 1, true}, {984, 1 << 53, false},
		{665, sealed | 1, false}, {666, sealed | 1, true}, {MaxEnvelope, sealed | 1, true}, {MaxEnvelope + 1, sealed | 1, false},
		{984, sealed, false}, {984, sealed + 1<<48 + 1, false}, {984, sealed + 1<<56 + 1, false},
	} {
		e := Envelope(append(binary.BigEndian.AppendUint64(nil, c.version), make([]byte, c.length)...)[:c.length])
		if err := e.Check(size); c.ok && err != nil || !c.ok && !errors.Is(err, record.ErrMalformed) {
			t.Errorf("%d bytes for roster %d: %v", c.length, c.version, err)
		}
	}
}

// There are enough points here that some must share a slot of the cache, and each goroutine uses them all.
func TestManyClaimantsAtOnce(t *testing.T) {
	w := newWorld(4)
	claim, shared := w.typical(), NewSealer(w.id, w.roster)
	opener := w.openers[shardOf(claim)][1]
	var envelopes []Envelope
	for range 1500 {
		envelopes = append(envelopes, NewSealer(w.id, w.roster).Seal(claim))
	}
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for _, e := range envelopes {
				for _, e := range []Envelope{e, shared.Seal(claim)} {
					if _, good := opener.Share(e); !good {
						t.Error("an honest claimant's share is bad")
					}
				}
			}
		})
	}
	workers.Wait()
}

// FuzzEnvelope plays a claimant who may send any bytes at all.
func FuzzEnvelope(f *testing.F) {
	w := newWorld(4)
	e := w.sealer.Seal(w.typical())
	for _, length := range []int{0, pointAt, commitmentsAt, bodyAt(w.size) - 1, len(e)} {
		f.Add(slices.Clip([]byte(e[:length])))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		e := Envelope(raw)
		e.Digest()
		e.Roster()
		for shard := range shards {
			if _, good := w.unwrap(e, shard); good.Len() >= w.size.OneHonest() {
				w.openEveryWay(t, e, shard)
			}
		}
	})
}

// FuzzContents plays a claimant who wraps and commits as it should, but chooses the shares and the body freely.
func FuzzContents(f *testing.F) {
	w := newWorld(7)
	f.Add(paddedBody(w.typical(), w.size), []byte{})
	f.Add(paddedBody(w.typical(), w.size), append(make([]byte, 6*ShareSize), 1))
	f.Add(paddedBody(w.claim("a.ark", 2, 0), w.size), []byte{})
	f.Fuzz(func(t *testing.T, body, damage []byte) {
		shares := w.sealer.drawShares()
		for i, b := range damage[:min(len(damage), int(w.size)*ShareSize)] {
			shares[i/ShareSize][i%ShareSize] ^= b
		}
		for shard := range shards {
			e := w.sealer.enclose(shard, shares, body)
			if e.Check(w.size) != nil {
				return
			}
			claim := w.openEveryWay(t, e, shard)
			if claim != nil && (!bytes.HasPrefix(body[lengthSize:], claim.Bytes()) || shardOf(claim) != shard || e.Cost() < len(claim.Shares)*SignatureCost) {
				t.Errorf("an envelope of %d bytes opened in shard %d to %x", len(e), shard, claim.Bytes())
			}
		}
	})
}

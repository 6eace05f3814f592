package seal

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/ark-registry/ark/internal/simd"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func withoutVectors(do func()) {
	defer func(was simd.Features) { simd.Has = was }(simd.Has)
	simd.Has = simd.Features{}
	do()
}

// shareOf is the rule for one envelope, as docs/protocol.md has it.
func shareOf(o *Opener, e Envelope) Share {
	size := o.roster.Size()
	var secret x25519.Key
	if e.CheckAnyForm(size) != nil || e.form() == bare || e.Roster() != o.roster.Version() || !x25519.Shared(&secret, &o.secrets.private, e.point()) {
		return Share{}
	}
	share := wrap(e.wrapped(o.seat, size), &secret, new(e.id(o.registry, o.shard, size)), o.seat)
	if !e.proves(o.seat, &share, e.slipPath(nil)) {
		return Share{}
	}
	return share
}

func TestManySharesAreEachThatOfTheRule(t *testing.T) {
	dice, good, exchanged := rand.New(rand.NewPCG(3, 4)), 0, 0
	byLibrary := func(private *[32]byte, points [][32]byte) {
		for i, point := range points {
			x25519.Shared((*x25519.Key)(&points[i]), (*x25519.Key)(private), (*x25519.Key)(&point))
			exchanged++
		}
	}
	for _, size := range []roster.Size{4, 13} {
		w := newWorld(size)
		claim := w.claim("example.ark", 1, 0)
		large, shard := w.claim("example.ark", 1, 2000), shardOf(claim)
		// A claimant who uses a point of small order wraps each share under a secret of zeros.
		open := &Sealer{registry: w.id, roster: w.roster, random: w.sealer.random, secrets: make([]x25519.Key, size)}
		sealers := []*Sealer{w.sealer, NewSealerWithRand(w.id, w.roster, w.sealer.random), NewSealerWithRand(w.id, w.roster, w.sealer.random), open}
		for seat, o := range w.openers[shard] {
			envelopes, want := make([]Envelope, 2*abreast+dice.IntN(abreast)), []Share(nil)
			for i := range envelopes {
				e := sealers[dice.IntN(len(sealers))].Seal([]*record.Record{claim, claim, large}[dice.IntN(3)])
				e = slices.Clone([]Envelope{e, e.CopyFor(seat), e.CopyFor(seat), e.CopyFor(dice.IntN(int(size))), w.bare(e)}[dice.IntN(5)])
				switch dice.IntN(8) {
				case 0:
					e[dice.IntN(min(len(e), 250))] ^= 1 << dice.IntN(8)
				case 1:
					e = e[:dice.IntN(len(e))]
				}
				if envelopes[i], want = e, append(want, shareOf(o, e)); want[i] != (Share{}) {
					good++
				}
			}
			identities := Identities(envelopes)
			if !slices.EqualFunc(identities, envelopes, func(d record.Digest, e Envelope) bool { return d == e.Identity() }) {
				t.Fatal("an identity is wrong")
			}
			if seat%2 == 1 {
				o.ExchangeBy(byLibrary)
			}
			check := func() {
				if !slices.Equal(o.Shares(envelopes, identities), want) {
					t.Fatalf("the shares of seat %d of %d are wrong", seat, size)
				}
			}
			check()
			withoutVectors(check) // Now the secrets are remembered.
		}
	}
	if good < 300 || exchanged == 0 || exchanged > 8*12 {
		t.Errorf("%d shares were good, and %d exchanges were made together", good, exchanged)
	}
}

// Operators with and without vector instructions must make the same of every envelope, or their executors would part.
func TestOfferAllDoesWhatOfferDoesWithoutVectors(t *testing.T) {
	dice, states := rand.New(rand.NewPCG(1, 2)), map[state]int{}
	for _, size := range []roster.Size{4, 7, 13, 16} {
		w := newWorld(size)
		claim := w.typical()
		shard := shardOf(claim)
		for range 6 {
			var plain []Opening
			columns := make([][]byte, size)
			for range 1 + dice.IntN(3*abreast) {
				shares, liar := w.sealer.drawShares(), dice.IntN(int(size))
				flaw := dice.IntN(8)
				if flaw == 0 { // The claimant misdeals.
					shares[liar][0] ^= 1
				}
				e := w.sealer.enclose(shard, shares, paddedBody(claim, size))
				switch flaw {
				case 1:
					shares[liar][dice.IntN(ShareSize)] ^= 1
				case 2:
					shares[liar] = Share{}
				}
				for seat := range columns {
					columns[seat] = append(columns[seat], shares[seat][:]...)
				}
				plain = append(plain, w.openers[shard][0].Begin([]Envelope{e, e.CopyFor(0), e.CopyFor(0).CopyFor(1)}[dice.IntN(3)]))
			}
			quick, seats := slices.Clone(plain), dice.Perm(int(size))[:size.OneHonest()+dice.IntN(2)]
			for _, seat := range slices.Insert(seats, 1, seats[0]) { // One column comes twice.
				OfferAll(quick, seat, columns[seat])
				withoutVectors(func() {
					for i := range plain {
						plain[i].Offer(seat, Share(columns[seat][i*ShareSize:]))
					}
				})
				if !reflect.DeepEqual(plain, quick) {
					t.Fatalf("among %d seats, the openings differ after the column of seat %d", size, seat)
				}
			}
			for i := range quick {
				states[quick[i].state]++
			}
		}
	}
	if len(states) != 4 {
		t.Errorf("the openings have ended in these states only: %v", states)
	}
}

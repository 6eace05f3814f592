package fitness

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// sampleWrites is how many of the smallest writes one job handles, which is as many as the executor verifies together.
const sampleWrites = 128

// A sample is a made-up registry, with writes for the operator in seat 0 to work on.
type sample struct {
	registry record.Digest
	roster   *roster.Roster
	keys     []record.PrivateKey
	openers  []*seal.Opener // of as many seats as it takes to open an envelope
	curves   world.Curves
	err      error // of making the writes

	good                         []*record.Record
	regulars, strangers, largest []dealt
	rivals, parents              []*record.Record // each rival follows the parent in its place
}

// dealt is an envelope as seat 0 gets it, with what each seat would send to open it.
type dealt struct {
	slip   seal.Envelope
	shares []seal.Share
	paths  []seal.Path
}

// A result is what one job has got through.
type result struct {
	cost                      int              // of the writes
	doubted, verified, forged int              // counts of the writes that were each of these
	claims                    []*record.Record // that were opened
}

func newSample(size roster.Size, curves world.Curves) (s *sample, err error) {
	s = &sample{curves: curves}
	var operators []roster.Operator
	for range int(size) {
		key := record.GenerateKey()
		s.keys = append(s.keys, key)
		operators = append(operators, roster.Operator{
			Key: key.Public(), SealingKey: roster.SealingKeyOf(key), OfflineKey: record.GenerateKey().Public(), Addrs: []string{""},
		})
	}
	s.roster, err = roster.New("sample", operators)
	if err != nil {
		return nil, err
	}
	for seat := range size.OneHonest() {
		s.openers = append(s.openers, seal.NewOpener(s.registry, s.roster, 0, seat, s.keys[seat]))
	}
	var small, large []*record.Record
	for i := range sampleWrites {
		s.good, small = append(s.good, s.claim(i, 1, 128, false)), append(small, s.claim(i, 1, 0, i == 0))
		if i%record.MaxKeys == 0 {
			large = append(large, s.claim(i, record.MaxKeys, record.MaxData, i == 0))
		}
		if i%2 == 0 {
			s.addRivals(i, i == 0)
		}
	}
	if s.err != nil {
		return nil, s.err
	}
	regular := seal.NewSealer(s.registry, s.roster)
	asStranger := func(r *record.Record) seal.Envelope { return seal.NewSealer(s.registry, s.roster).Seal(r) }
	s.regulars, s.strangers, s.largest = s.deal(s.good, regular.Seal), s.deal(small, asStranger), s.deal(large, asStranger)
	return s, nil
}

// sign signs a record. If forged is set, it signs for another registry, which makes a forgery that only a full
// verification can detect.
func (s *sample) sign(content record.Content, prev *record.Record, forged bool, keys ...record.PrivateKey) *record.Record {
	registry := s.registry
	if forged {
		registry[0]++
	}
	r, err := content.Sign(registry, prev, keys...)
	s.err = errors.Join(s.err, err)
	return r
}

func firstVersion(number int, owner record.Owner, data int) record.Content {
	return record.Content{Name: fmt.Sprintf("sample-%d.ark", number), Version: 1, Owner: owner, Data: make([]byte, data)}
}

func (s *sample) claim(number, keys, data int, forged bool) *record.Record {
	var signers []record.PrivateKey
	var public []record.PublicKey
	for range keys {
		key := record.GenerateKey()
		signers, public = append(signers, key), append(public, key.Public())
	}
	slices.SortFunc(public, func(a, b record.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	owner := record.Owner{Threshold: keys, Keys: public}
	return s.sign(firstVersion(number, owner, data), nil, forged, signers...)
}

func (s *sample) addRivals(number int, forged bool) {
	const data = 800 // about the most that the least cost covers
	key := record.GenerateKey()
	parent := s.sign(firstVersion(number, record.Sole(key.Public()), 0), nil, false, key)
	for rival := 0; rival < 2 && s.err == nil; rival++ {
		next := record.Content{Name: parent.Name, Version: 2, Prev: parent.Digest(), Owner: parent.Owner, Data: make([]byte, data+rival)}
		s.rivals, s.parents = append(s.rivals, s.sign(next, parent, forged && rival == 0, key)), append(s.parents, parent)
	}
}

func (s *sample) deal(claims []*record.Record, enclose func(*record.Record) seal.Envelope) (all []dealt) {
	for _, claim := range claims {
		e := enclose(claim)
		d := dealt{slip: e.CopyFor(0)}
		for _, opener := range s.openers {
			share, _ := opener.Share(e)
			d.shares, d.paths = append(d.shares, share), append(d.paths, opener.Path(e))
		}
		all = append(all, d)
	}
	return all
}

// newOpener returns an Opener for seat 0 that has cached no claimant's point.
func (s *sample) newOpener() *seal.Opener {
	opener := seal.NewOpener(s.registry, s.roster, 0, 0, s.keys[0])
	opener.ExchangeBy(s.curves.Exchange)
	return opener
}

// open does the work of the lanes and the executor on some envelopes. If doubt is set, it acts as if their shares did
// not fit together: the operator proves its own share to every peer, and checks theirs.
func (s *sample) open(opener *seal.Opener, envelopes []dealt, doubt bool) (r result) {
	slips, openings, columns := make([]seal.Envelope, len(envelopes)), make([]seal.Opening, len(envelopes)), make([][]byte, len(s.openers))
	for i, d := range envelopes {
		slips[i], openings[i], r.cost = d.slip, opener.Begin(d.slip), r.cost+d.slip.Cost()
	}
	for i, own := range opener.Shares(slips, seal.Identities(slips)) {
		if doubt {
			own[0]++
		}
		columns[0] = append(columns[0], own[:]...)
		for seat := 1; seat < len(columns); seat++ {
			columns[seat] = append(columns[seat], envelopes[i].shares[seat][:]...)
		}
	}
	for seat, column := range columns {
		seal.OfferAll(openings, seat, column)
	}
	for i, d := range envelopes {
		g := &openings[i]
		if !g.InDoubt() {
			continue
		}
		r.doubted++
		for range s.keys {
			opener.Path(d.slip)
		}
		for seat, share := range d.shares {
			g.Prove(seat, share, d.paths[seat])
		}
	}
	for _, claim := range opener.Open(openings) {
		if claim != nil {
			r.claims = append(r.claims, claim)
		}
	}
	return r
}

// judged adds the verdicts on the writes' signatures.
func (r result) judged(errs []error) result {
	for _, err := range errs {
		if errors.Is(err, record.ErrBadSignature) {
			r.forged++
		} else if err == nil {
			r.verified++
		}
	}
	return r
}

// take opens some envelopes and verifies their claims one by one, as the executor does for a lane that keeps bringing
// forgeries.
func (s *sample) take(envelopes []dealt) result {
	r := s.open(s.newOpener(), envelopes, false)
	return r.judged(s.curves.Checker(true).Claims(s.registry, r.claims))
}

func (s *sample) takeStrangers() result { return s.take(s.strangers) }
func (s *sample) takeLargest() result   { return s.take(s.largest) }
func (s *sample) openRegulars() result  { return s.open(s.openers[0], s.regulars, false) }
func (s *sample) openMisdealt() result  { return s.open(s.newOpener(), s.strangers, true) }

func (s *sample) verifyGood() result      { return s.verifyGoodBy(s.curves.Checker(false)) }
func (s *sample) verifyByLibrary() result { return s.verifyGoodBy(record.Together) }

func (s *sample) verifyGoodBy(check record.Checker) result {
	return result{cost: len(s.good) * seal.SignatureCost}.judged(check.Claims(s.registry, s.good))
}

// verifyRivals verifies the sample's rival updates one by one, as for a lane that keeps bringing forgeries.
func (s *sample) verifyRivals() result {
	return result{cost: (&wire.Bundle{Updates: s.rivals}).Cost()}.judged(s.curves.Checker(true).Updates(s.registry, s.rivals, s.parents))
}

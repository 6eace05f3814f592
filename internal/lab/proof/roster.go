package proof

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
)

// A roster is one version of the list of operators.
type roster struct {
	*Record
	label   []byte
	signers []ed25519.PublicKey // by seat; the record's own keys are the offline ones
	sealing []Digest
	shards  int
}

func parseRoster(rec *Record) (*roster, error) {
	r := &reader{rest: rec.data}
	list := &roster{Record: rec, label: r.bytes(255)}
	claims, updates, rejoin, unicode := r.int(math.MaxInt32), r.int(math.MaxInt32), r.int(math.MaxInt32), r.bytes(16)
	if claims < 10_000 || updates < 10_000 || rejoin == 0 || len(unicode) == 0 {
		return nil, errors.New("its rules are out of bounds")
	}
	for seat := range r.int(16) {
		_, _ = r.bytes(64), r.bytes(8) // the name and the country
		r.one()                        // the algorithm
		key, sealing, addrs := ed25519.PublicKey(r.take(32)), r.digest(), int(r.int(64))
		for range addrs {
			r.bytes(255)
		}
		if seat > 0 && addrs != list.shards || slices.ContainsFunc(list.signers, func(k ed25519.PublicKey) bool { return k.Equal(key) }) {
			return nil, fmt.Errorf("seat %d repeats a key, or has another number of shards", seat)
		}
		list.signers, list.sealing, list.shards = append(list.signers, key), append(list.sealing, sealing), addrs
	}
	seats := len(list.signers)
	if listsRelays := len(r.rest) > 0; listsRelays {
		for range seats {
			for range r.int(8) {
				r.bytes(255)
			}
		}
	}
	if hasOpening := len(r.rest) > 0; hasOpening {
		opens, until, window, perDay, burst := r.number(), r.number(), r.int(60), r.int(math.MaxInt32), r.int(math.MaxInt32)
		onlyFillsItsPlace := opens|until|window|perDay|burst == 0 && len(r.rest) > 0
		lawful := opens <= until && until <= 253_402_300_799 && (until == 0) == (window == 0) && perDay > 0 && burst > 0
		if !lawful && !onlyFillsItsPlace {
			return nil, errors.New("the rules of its opening are out of bounds")
		}
	}
	if hasRevision := len(r.rest) > 0; hasRevision {
		if r.int(math.MaxInt32) < 3 {
			return nil, errors.New("a revision before the third has no field")
		}
		r.extensions()
	}
	if !r.done() || rec.Name != "@roster" || list.shards == 0 || len(rec.keys) != seats || rec.threshold != seats-(seats-1)/3 {
		return nil, errors.New("it is not a roster")
	}
	return list, checkSealingKeys(list.sealing)
}

// checkSealingKeys checks that the keys all differ. A key has several encodings, so it compares what each gives in an
// exchange with a fixed secret.
func checkSealingKeys(keys []Digest) error {
	zeros, _ := ecdh.X25519().NewPrivateKey(make([]byte, 32)) // only a wrong length is an error
	seen := map[string]bool{}
	for seat, key := range keys {
		public, _ := ecdh.X25519().NewPublicKey(key[:])
		shared, err := zeros.ECDH(public)
		if err != nil || seen[string(shared)] {
			return fmt.Errorf("the sealing key of seat %d has small order, or is equivalent to another", seat)
		}
		seen[string(shared)] = true
	}
	return nil
}

// Change checks an encoded Certified of the next roster, after which that roster's certificates verify too.
func (g *Registry) Change(raw []byte) error {
	r, present := &reader{rest: raw}, g.rosters[len(g.rosters)-1]
	var rescued rescue
	rec, err := ParseRecord(r.bytes(65536))
	if err != nil {
		return err
	}
	if r.number() != 0 {
		return errors.New("a change has later versions")
	}
	if r.number() == byRescue {
		rescued, err = g.readRescue(r, present, rec)
	} else {
		_, err = g.Certified(raw, present.Version)
		err = errors.Join(err, g.Valid(rec, present.Record))
	}
	if err != nil {
		return err
	}
	next, err := parseRoster(rec)
	if err != nil {
		return err
	}
	if !bytes.Equal(next.label, present.label) || len(next.signers) != len(present.signers) || next.shards != present.shards {
		return errors.New("the label, the seats or the shards differ")
	}
	changed := 0
	for seat := range next.signers {
		if !next.signers[seat].Equal(present.signers[seat]) || next.sealing[seat] != present.sealing[seat] ||
			!bytes.Equal(next.keys[seat], present.keys[seat]) {
			changed++
		}
	}
	if changed > 1 && rescued.roster != rec.Version {
		return fmt.Errorf("%d seats change hands at once", changed)
	}
	g.rosters = append(g.rosters, next)
	if rescued.roster == rec.Version {
		g.rescues = append(g.rescues, rescued)
	}
	return nil
}

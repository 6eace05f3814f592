package liar

import (
	"encoding/binary"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/record"
)

// mint signs entries for any seat, under a header that can stand beside like. Its number is far from any that the seat
// really uses, so it is no evidence. For an honest seat the key is of course the wrong one.
func (l *Liar) mint(seat int, like *cert.Header, entries ...cert.Entry) *cert.Batch {
	key, ok := l.cfg.Gang[seat]
	if !ok {
		key = l.owner
	}
	sum := record.Sum(codec.Append(nil, &entries[0]))
	header := cert.Header{Shard: like.Shard, Roster: like.Roster, Seat: seat, Epoch: like.Epoch}
	header.Number = 1<<48 + binary.BigEndian.Uint64(sum[:])>>16
	return cert.NewBatch(l.verifier.ID(), key, header, entries)
}

// rival returns the record that gives a name to the liars. It is valid as a claim, and a forgery as any later version.
func (l *Liar) rival(name string, version uint64, prev record.Digest) *record.Record {
	content := record.Content{Name: name, Version: version, Prev: prev, Owner: record.Sole(l.owner.Public()), Data: []byte("; ours now")}
	r, err := content.Sign(l.verifier.ID(), nil, l.owner)
	if err != nil {
		panic(err) // the name comes from a record that parsed
	}
	return r
}

func (l *Liar) counterfeit(r *record.Record) *cert.Certified {
	slot := r.Slot()
	return &cert.Certified{Record: r, Certificate: l.falseCertificate(slot.Name.Shard(l.verifier.Shards()), cert.EarlyEntry(r))}
}

// falseCertificate holds the gang's real endorsements, made up to a quorum in a way that one careless check would let by.
func (l *Liar) falseCertificate(shard int, e cert.Entry) *cert.Quorum {
	size := l.verifier.Size()
	q := &cert.Quorum{Entry: e}
	like := &cert.Header{Shard: shard, Roster: l.verifier.Roster().Version()}
	if own := l.header.Load(); own != nil {
		like.Epoch = own.Epoch
	}
	for seat := range l.gang.Seats() {
		q.Members = append(q.Members, l.mint(seat, like, q.Entry).Signed(0).Member)
	}
	trick := l.intN(4)
	for seat := range l.Honest().Seats() {
		switch heard := l.heard[seat].Load(); {
		case len(q.Members) >= size.Quorum() || trick == 0: // too few
		case trick == 1 && len(q.Members) > 0: // a liar counted again
			q.Members = append(q.Members, q.Members[0])
		case trick == 2 && heard != nil: // a real signature, over something else
			q.Members = append(q.Members, cert.Member{Header: heard})
		default: // an honest seat, signed with another key
			q.Members = append(q.Members, l.mint(seat, like, q.Entry).Signed(0).Member)
		}
	}
	slices.SortStableFunc(q.Members, func(a, b cert.Member) int { return a.Header.Seat - b.Header.Seat })
	return q
}

// falseCheckpoint follows k, with a root of the liars' choosing.
func (l *Liar) falseCheckpoint(k *cert.CertifiedCheckpoint, root record.Digest) *cert.CertifiedCheckpoint {
	next := k.Checkpoint
	next.Number, next.Prev, next.Root = k.Number+1, k.Digest(), root
	return &cert.CertifiedCheckpoint{Checkpoint: next, Certificate: l.falseCertificate(k.Shard, next.Entry())}
}

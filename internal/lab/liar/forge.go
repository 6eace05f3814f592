package liar

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// Rival returns the record that gives a name to the liars. It is valid as a claim, and a forgery as an update.
func (l *Liar) Rival(name string, version uint64, prev record.Digest) *record.Record {
	content := record.Content{Name: name, Version: version, Prev: prev, Owner: record.Sole(l.owner.Public()), Data: []byte("; ours now")}
	content.Format = l.verifier.Roster().Rules.RecordFormat()
	r, err := content.With([]record.Share{{Signature: l.owner.Sign(content.Message(l.verifier.ID()))}})
	if err != nil {
		panic(err) // The name is the liars' own, or comes from a record that parsed.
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

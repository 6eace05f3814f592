package liar

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// Rival returns the claim that gives a name to the liars.
func (l *Liar) Rival(name string, version uint64, prev record.Digest) *record.Record {
	if l.verifier.Roster().Rules.RecordFormat() == record.Format1 {
		return l.seize(record.Content{Name: name, Version: version, Prev: prev})
	}
	// It fits after any release, and no operator's ledger can show that it has lost.
	return l.seize(record.Content{Format: record.Format2, Name: name, Version: 1, Since: 1 << 40})
}

// Impostors returns claims of a released name that would pass for a former holder's: one in format 1, and one that states a tenure.
func (l *Liar) Impostors(name string, version uint64, release record.Digest) []*record.Record {
	old := record.Content{Name: name, Version: version, Prev: release}
	stated := old
	stated.Format, stated.Tenure = record.Format2, record.Format1Tenure()
	return []*record.Record{l.seize(old), l.seize(stated)}
}

// displace returns the liars' record for the slot of r. Only its signature is wrong, if anything is.
func (l *Liar) displace(r *record.Record) *record.Record { return l.seize(r.Content) }

// overtake is displace for the version after r.
func (l *Liar) overtake(r *record.Record) *record.Record {
	next := r.Next()
	next.Request = r.Request // so that the same lie is told each time
	return l.seize(next)
}

func (l *Liar) seize(content record.Content) *record.Record {
	content.Owner, content.Data, content.Memo = record.Sole(l.owner.Public()), []byte("; ours now"), nil
	r, err := content.With([]record.OwnerSignature{{Signature: l.owner.Sign(content.Message(l.verifier.ID()))}})
	if err != nil {
		panic(err) // The name is the liars' own, or comes from a record that parsed.
	}
	return r
}

func (l *Liar) counterfeit(r *record.Record) *cert.Certified {
	slot := r.Slot()
	return &cert.Certified{Record: r, Certificate: l.falseCertificate(slot.Name.Shard(l.verifier.Shards()), cert.FastPathEntry(r))}
}

// falseCertificate returns the gang's real endorsements, padded to a quorum in a way that one careless check would
// accept.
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

package fold

import (
	"maps"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// losses holds the operators' word on the names that claims have lost. It spares each loser a lookup, and a loser for
// whom it is missing makes one. So none of it is stored, and operators need not agree on it.
type losses struct {
	lossLists map[listKey]*lossList
	lossOf    world.Table[record.Digest, loss] // by the identity of the envelope
	// lossesAhead counts each seat's entries for blocks that had yet to be drawn, since the last checkpoint.
	lossesAhead [roster.MaxSeats]int
}

type loss struct {
	list  *lossList
	index int
}

// A lossList is up to 32 of one block's losers. Peers that are quicker may vouch before this operator has drawn it.
type lossList struct {
	key       listKey
	since     uint64 // the checkpoint at which it was first heard of
	envelopes []record.Digest

	// These are set in a later turn than the envelopes.
	newest []cert.Leaf
	hashed cert.Losses
	own    cert.Entry

	voters roster.Set
	votes  []cert.Signed
	proven uint32 // a bit for each envelope that nine have vouched for
}

// vouchForLosses lists the claims of a block that has just been drawn, if their names have other records.
func (f *Fold) vouchForLosses(j *job) {
	// A draw's losers would be hundreds of thousands at once, and have waited for much longer than a lookup takes.
	if j.waited {
		return
	}
	var envelopes []record.Digest
	var newest []cert.Leaf
	for i, claim := range j.claims {
		if claim == nil {
			continue
		}
		leaf, w := cert.Leaf{Slot: record.Slot{Name: claim.Slot().Name}}, f.newest.Get(claim.Slot().Name)
		if w != nil && w.Record == claim { // No more may be left out, or a list would depend on how far the ledger has come.
			continue
		} else if w != nil {
			leaf = w.leaf
		}
		l, envelope := f.lossList(listKey{j.height, uint64(len(envelopes) / cert.MaxLosses)}), j.envelopes[i].Digest()
		// Two seats may have bundled the envelope, and the first bundle may have won.
		if isWinner := w != nil && w.Owner.Equal(claim.Owner); !isWinner && f.lossOf.Get(envelope).list == nil {
			f.lossOf.Set(envelope, loss{l, len(envelopes) % cert.MaxLosses})
		}
		envelopes, newest = append(envelopes, envelope), append(newest, leaf)
	}
	for from := 0; from < len(envelopes); from += cert.MaxLosses {
		l := f.lossList(listKey{j.height, uint64(from / cert.MaxLosses)})
		l.envelopes = envelopes[from:min(from+cert.MaxLosses, len(envelopes))]
		f.vouch(l, newest[from:][:len(l.envelopes)])
	}
}

// vouch says this operator's entry for a list. A leaf with no version stands for the one in the ledger.
func (f *Fold) vouch(l *lossList, newest []cert.Leaf) {
	t, known := f.term, f.certified
	var hashed cert.Losses
	var leftOut uint32
	t.Background(func() error {
		for i := range newest {
			if name := newest[i].Slot.Name; newest[i].Slot.Version == 0 {
				newest[i] = t.Ledger.Newest(name)
			}
		}
		hashed, leftOut = cert.NewLosses(l.envelopes, newest), f.signer.Doubts(newest, known)
		return nil
	}, func() {
		l.newest, l.hashed, l.own = newest, hashed, hashed.Entry(l.key.height, l.key.round, leftOut)
		f.signer.Say(l.own)
		f.weighLosses(l)
	})
}

func (f *Fold) lossList(key listKey) *lossList {
	if f.lossLists[key] == nil {
		f.lossLists[key] = &lossList{key: key, since: f.certified}
	}
	return f.lossLists[key]
}

// VouchedFor takes an entry for a list of losses, from a peer or from the operator's own batch.
func (f *Fold) VouchedFor(v ballot.Vote) {
	number, _ := cert.LossesRound(v.Entry().Round)
	key := listKey{v.Entry().Number, number}
	if key.height <= f.drawn && f.lossLists[key] == nil {
		return
	}
	if key.height > f.drawn {
		if f.lossesAhead[v.Seat()]*voteBytes > f.term.AheadBytes/8 {
			return
		}
		f.lossesAhead[v.Seat()]++
	}
	if l := f.lossList(key); !l.voters.Has(v.Seat()) && !l.isProven() {
		l.voters, l.votes = l.voters.With(v.Seat()), append(l.votes, v.Signed())
		f.weighLosses(l)
	}
}

func (l *lossList) isProven() bool {
	return len(l.envelopes) > 0 && uint64(l.proven) == 1<<len(l.envelopes)-1
}

func (l *lossList) vouches(vote *cert.Signed, index int) bool {
	_, leftOut := cert.LossesRound(vote.Round)
	return vote.Digest == l.own.Digest && leftOut>>index&1 == 0
}

// weighLosses announces the envelopes for which a ninth operator has now vouched.
func (f *Fold) weighLosses(l *lossList) {
	quorum := f.term.Size.Quorum()
	if l.newest == nil || len(l.votes) < quorum {
		return
	}
	for i, envelope := range l.envelopes {
		vouchers := 0
		for at := range l.votes {
			if l.vouches(&l.votes[at], i) {
				vouchers++
			}
		}
		if vouchers >= quorum && l.proven>>i&1 == 0 {
			l.proven, f.Lost = l.proven|1<<i, append(f.Lost, envelope)
		}
	}
}

// ExpectsLoss reports whether an envelope has lost, and the proof of that is likely to be on its way.
func (f *Fold) ExpectsLoss(envelope record.Digest) bool {
	at := f.lossOf.Get(envelope)
	if at.list == nil {
		return false
	}
	_, leftOut := cert.LossesRound(at.list.own.Round)
	return (at.list.proven|leftOut)>>at.index&1 == 0
}

// Loss returns the proof that a slot's record was the newest after an envelope was sealed, or nil if there is none.
func (f *Fold) Loss(envelope record.Digest, newest record.Slot) *cert.Loss {
	at := f.lossOf.Get(envelope)
	l := at.list
	if l == nil || l.proven>>at.index&1 == 0 || l.newest[at.index].Slot != newest {
		return nil
	}
	place := cert.Place{Count: len(l.envelopes), Index: at.index, Path: l.hashed.Path(at.index)}
	proof, quorum := &cert.Loss{Height: l.key.height, List: l.key.round, Place: place}, f.term.Size.Quorum()
	proof.Vouchers = make([]cert.Voucher, 0, quorum)
	for i := 0; len(proof.Vouchers) < quorum; i++ {
		if vote := &l.votes[i]; l.vouches(vote, at.index) {
			_, leftOut := cert.LossesRound(vote.Round)
			proof.Vouchers = append(proof.Vouchers, cert.Voucher{LeftOut: leftOut, Member: vote.Member})
		}
	}
	slices.SortFunc(proof.Vouchers, func(a, b cert.Voucher) int { return a.Header.Seat - b.Header.Seat })
	return proof
}

// forgetLosses keeps each list for two whole checkpoints, since a client's hedge may come after the first.
func (f *Fold) forgetLosses() {
	clear(f.lossesAhead[:])
	maps.DeleteFunc(f.lossLists, func(_ listKey, l *lossList) bool {
		if l.since+2 >= f.certified {
			return false
		}
		for _, envelope := range l.envelopes {
			if f.lossOf.Get(envelope).list == l {
				f.lossOf.Delete(envelope)
			}
		}
		return true
	})
}

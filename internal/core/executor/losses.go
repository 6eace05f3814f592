package executor

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// losses holds the operators' signed word that the record to which a claim has lost is its name's newest. That spares
// the loser a lookup. A loser who does not get it simply makes one, so none of it is stored, and operators need not
// agree on it.
type losses struct {
	lossLists map[listKey]*Losses
	// lossesAhead counts each seat's entries for blocks that had yet to be drawn, since the last checkpoint.
	lossesAhead [roster.MaxSeats]int
}

// Losses is a list of up to 32 losing claims of one block, with the operators that vouch for it. Quicker peers may
// vouch before this operator has drawn the block. Once it has, the exported field and methods are safe for concurrent
// use.
type Losses struct {
	Envelopes []record.Digest
	key       listKey
	claims    []*record.Record
	rivals    []*record.Record // the winners of their names, or nil for one that must be read from the ledger

	since  uint64 // the checkpoint at which it was first heard of
	voters roster.Set
	vouching
	shown atomic.Pointer[vouching] // a copy for other goroutines, or nil until this operator has vouched
}

// A vouching is what the operators have said of a list of losses.
type vouching struct {
	// These are set in a later turn than the envelopes.
	newest []cert.Leaf
	hashed cert.Losses
	own    cert.Entry

	votes  []cert.Signed
	proven uint32 // a bit for each envelope that a quorum has vouched for
	quorum int
}

// vouchForLosses lists the claims of a block that has just been drawn whose names have gone to other records, and has
// this operator vouch for those.
func (ex *Executor) vouchForLosses(j *job) {
	// The losers of a draw's window get no list. They would be hundreds of thousands at once, and have already waited
	// for much longer than a lookup takes.
	if j.waited {
		return
	}
	var lists []*Losses
	var l *Losses
	for i, claim := range j.claims {
		if claim == nil || j.dockets[i].won { // No more may be left out, or a list would depend on how far the ledger has come.
			continue
		}
		var rival *record.Record
		if w := ex.newest.Get(j.dockets[i].slot.Name); w != nil {
			rival = w.Record
		}
		if l == nil || len(l.Envelopes) == cert.MaxLosses {
			l = ex.lossList(listKey{j.height, uint64(len(lists))})
			l.Envelopes, l.claims, l.rivals = make([]record.Digest, 0, cert.MaxLosses), make([]*record.Record, 0, cert.MaxLosses), make([]*record.Record, 0, cert.MaxLosses)
			lists = append(lists, l)
		}
		l.Envelopes, l.claims, l.rivals = append(l.Envelopes, j.envelopes[i].Digest()), append(l.claims, claim), append(l.rivals, rival)
	}
	if len(lists) > 0 {
		ex.Losers = append(ex.Losers, lists...)
		ex.vouch(lists)
	}
}

// vouch has the signer sign this operator's entry for each of some lists of losses.
func (ex *Executor) vouch(lists []*Losses) {
	sess, known, words := ex.session, ex.certified, make([]vouching, len(lists))
	sess.Background(func() error {
		for at, l := range lists {
			newest := make([]cert.Leaf, len(l.Envelopes))
			for i, rival := range l.rivals {
				if rival != nil {
					newest[i] = cert.Leaf{Slot: rival.Slot(), Digest: rival.Digest()}
				} else {
					newest[i] = sess.Ledger.Newest(l.claims[i].Slot().Name)
				}
			}
			hashed := cert.NewLosses(l.Envelopes, newest)
			words[at] = vouching{newest: newest, hashed: hashed, own: hashed.Entry(l.key.height, l.key.round, ex.signer.Doubts(newest, known))}
		}
		return nil
	}, func() {
		for at, l := range lists {
			words[at].votes = l.votes
			l.vouching = words[at]
			l.shown.Store(&words[at])
			ex.signer.Say(l.own)
			ex.weighLosses(l)
		}
	})
}

func (ex *Executor) lossList(key listKey) *Losses {
	if ex.lossLists[key] == nil {
		ex.lossLists[key] = &Losses{key: key, since: ex.certified}
	}
	return ex.lossLists[key]
}

// VouchedFor takes an entry for a list of losses, from a peer or from the operator's own batch.
func (ex *Executor) VouchedFor(v ballot.Vote) {
	number, _ := cert.LossesRound(v.Entry().Round)
	key := listKey{v.Entry().Number, number}
	if key.height <= ex.drawn && ex.lossLists[key] == nil {
		return
	}
	if key.height > ex.drawn {
		if ex.lossesAhead[v.Seat()]*voteBytes > ex.session.AheadBytes/8 {
			return
		}
		ex.lossesAhead[v.Seat()]++
	}
	if l := ex.lossList(key); !l.voters.Has(v.Seat()) && !l.isProven() {
		l.voters, l.votes = l.voters.With(v.Seat()), append(l.votes, v.Signed())
		ex.weighLosses(l)
	}
}

func (l *Losses) isProven() bool {
	return len(l.Envelopes) > 0 && uint64(l.proven) == 1<<len(l.Envelopes)-1
}

// vouched returns a bit for each envelope of the list that a vote vouches for. The bits beyond the list's end are set
// too.
func (v *vouching) vouched(vote *cert.Signed) uint32 {
	if vote.Digest != v.own.Digest {
		return 0
	}
	_, leftOut := cert.LossesRound(vote.Round)
	return ^leftOut
}

// weighLosses announces a list of losses if a quorum of operators have now vouched for some of its envelopes.
func (ex *Executor) weighLosses(l *Losses) {
	quorum := ex.session.Size.Quorum()
	if l.newest == nil || len(l.votes) < quorum {
		return
	}
	byAtLeast := [roster.MaxSeats + 1]uint32{1<<len(l.Envelopes) - 1} // the envelopes that so many have vouched for
	for at := range l.votes {
		for count, vouched := at+1, l.vouched(&l.votes[at]); count > 0; count-- {
			byAtLeast[count] |= byAtLeast[count-1] & vouched
		}
	}
	if byAtLeast[quorum] != l.proven {
		l.proven, l.quorum, ex.Vouched = byAtLeast[quorum], quorum, append(ex.Vouched, l)
		l.shown.Store(new(l.vouching))
	}
}

// HasWon reports whether the claim at an index is a copy of the winner. That happens when two seats have bundled the
// same envelope.
func (l *Losses) HasWon(index int) bool {
	return l.rivals[index] != nil && l.rivals[index].Owner.Equal(l.claims[index].Owner)
}

// Expects reports whether the proof of a loss is likely to be on its way.
func (l *Losses) Expects(index int) bool {
	v := l.shown.Load()
	if v == nil {
		return true
	}
	_, leftOut := cert.LossesRound(v.own.Round)
	return (v.proven|leftOut)>>index&1 == 0
}

// Proof returns the proof that a slot's record was the newest after an envelope was sealed, or nil if there is none.
func (l *Losses) Proof(index int, newest record.Slot) *cert.Loss {
	v := l.shown.Load()
	if v == nil || v.proven>>index&1 == 0 || v.newest[index].Slot != newest {
		return nil
	}
	place := cert.Place{Count: len(l.Envelopes), Index: index, Path: v.hashed.Path(index)}
	proof := &cert.Loss{Height: l.key.height, List: l.key.round, Place: place, Vouchers: make([]cert.Voucher, 0, v.quorum)}
	for i := 0; len(proof.Vouchers) < v.quorum; i++ {
		if vote := &v.votes[i]; v.vouched(vote)>>index&1 != 0 {
			_, leftOut := cert.LossesRound(vote.Round)
			proof.Vouchers = append(proof.Vouchers, cert.Voucher{LeftOut: leftOut, Member: vote.Member})
		}
	}
	slices.SortFunc(proof.Vouchers, func(a, b cert.Voucher) int { return a.Header.Seat - b.Header.Seat })
	return proof
}

// forgetLosses keeps each list for two whole checkpoints, as long as the notifier does.
func (ex *Executor) forgetLosses() {
	clear(ex.lossesAhead[:])
	maps.DeleteFunc(ex.lossLists, func(_ listKey, l *Losses) bool { return l.since+2 < ex.certified })
}

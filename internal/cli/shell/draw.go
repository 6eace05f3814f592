package shell

import (
	"bytes"
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// A DrawView compares a claim that has lost with the winner, under the lot that the winner's certificate states.
type DrawView struct {
	Lot        string        `json:"lot"`
	WinnerRank record.Digest `json:"winner_rank"`
	LoserRank  record.Digest `json:"loser_rank"`
	// Outranked is true if the winner has the better rank. If it is false, the losing claim would have won that draw,
	// so it cannot have been in it: it came later, or was kept out.
	Outranked bool   `json:"outranked"`
	File      string `json:"file,omitempty"` // that has the losing claim
}

// ViewDraw returns nil unless a claim, which may be nil, is a rival of a certified record whose certificate states a lot.
func ViewDraw(winner *cert.Certified, loser *record.Record) *DrawView {
	lot, stated := winner.Certificate.Lot()
	if !stated || loser == nil || len(winner.Later) > 0 {
		return nil
	}
	// The winner of a released name has been placed after the release, and its rivals are still version 1.
	isRival := loser.Name == winner.Record.Name && loser.SameSlot(&winner.Record.Content)
	if !isRival || loser.AsSigned().Digest() == winner.Record.AsSigned().Digest() {
		return nil
	}
	won, lost := lot.Rank(winner.Record), lot.Rank(loser)
	return &DrawView{Lot: fmt.Sprintf("%09x", uint64(lot)), WinnerRank: won, LoserRank: lost, Outranked: bytes.Compare(won[:], lost[:]) < 0}
}

func (d *DrawView) String() string {
	verdict := "The lowest rank wins, so your claim could not have won that draw."
	if !d.Outranked {
		verdict = "Your claim was not in that draw, or it would have won: it came later, or was kept out."
	}
	return fmt.Sprintf("Under the lot %s the winner has the rank %.16s, and your claim %.16s.\n%s", d.Lot, d.WinnerRank, d.LoserRank, verdict)
}

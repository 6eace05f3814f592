package handover

import "github.com/ark-registry/ark/internal/gateway/memo"

// MemoMember is a gateway's part of a memo.
const MemoMember = "epp"

// Statuses returns the domain's statuses in a gateway's note. Any owner can write a note, so they may be any text.
func Statuses(recordMemo []byte) []string {
	var note struct {
		Statuses []string `json:"statuses"`
	}
	if !memo.Get(recordMemo, MemoMember, &note) {
		return nil
	}
	return note.Statuses
}

// Package refer is a draft of proposals by reference: the leader leaves out of a block the reports that a peer has said it holds.
//
// A count of reports is not enough for that. A liar can give the leader and the peer different reports of one number, and the peer would
// then have to fetch the block, which takes longer than a leader's slack. So the peer also sends one hash of all that it has heard. If
// the leader cannot reproduce that, it sends the whole block. Liars can thus take the saving away, but cannot make the leader late.
//
// count.patch measures the most that this could save. journal/the-loop.md has the result.
package refer

import (
	"crypto/sha256"
	"slices"
)

const seats = 13

// A Report stands for wire.Report. One with no Bytes is a reference.
type Report struct {
	Seat, Number int
	Bytes        []byte // with the proof of its signature, which a block's digest covers too
}

// Heard is the reports that one operator has heard.
type Heard struct {
	reports [seats][]Report
	chains  [seats][][sha256.Size]byte // a hash of each report and all before it
}

// Hear takes a seat's next report.
func (h *Heard) Hear(r Report) {
	link := sha256.Sum256(slices.Concat(h.chain(r.Seat, r.Number), r.Bytes))
	h.reports[r.Seat], h.chains[r.Seat] = append(h.reports[r.Seat], r), append(h.chains[r.Seat], link)
}

// chain returns the hash of so many of a seat's reports, or zeros unless that is some of those heard.
func (h *Heard) chain(seat, count int) []byte {
	if count <= 0 || count > len(h.chains[seat]) {
		return make([]byte, sha256.Size)
	}
	return h.chains[seat][count-1][:]
}

// A Progress is wire.Progress with a hash of the reports that it counts.
type Progress struct {
	Counts [seats]int
	Sum    [sha256.Size]byte
}

// Progress returns what the operator tells the leader.
func (h *Heard) Progress() (p Progress) {
	for seat := range seats {
		p.Counts[seat] = len(h.reports[seat])
	}
	p.Sum = h.sum(p.Counts)
	return p
}

func (h *Heard) sum(counts [seats]int) [sha256.Size]byte {
	var all []byte
	for seat, count := range counts {
		all = append(all, h.chain(seat, count)...)
	}
	return sha256.Sum256(all)
}

// Refer returns a block's reports as the leader sends them to a peer.
func (h *Heard) Refer(block []Report, peer Progress) []Report {
	if h.sum(peer.Counts) != peer.Sum {
		return block
	}
	sent := slices.Clone(block)
	for i, r := range sent {
		if r.Number < peer.Counts[r.Seat] {
			sent[i].Bytes = nil
		}
	}
	return sent
}

// Resolve fills in the references. It fails only for a leader that lies, or for an operator that has restarted since its Progress.
func (h *Heard) Resolve(sent []Report) (block []Report, ok bool) {
	block = slices.Clone(sent)
	for i, r := range block {
		switch {
		case r.Bytes != nil:
		case r.Number < len(h.reports[r.Seat]):
			block[i] = h.reports[r.Seat][r.Number]
		default:
			return nil, false
		}
	}
	return block, true
}

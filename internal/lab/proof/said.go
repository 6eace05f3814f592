package proof

import (
	"crypto/sha256"
	"fmt"
	"maps"
)

// This file looks for operators that have signed two contradicting things, by the rule of section 7 of the protocol.
// Operators report only the evidence that they happen to see. A client that keeps its certificates holds signatures
// from before and after every crash, and so can find more.

// A topic is something about which a seat may say only one thing in an epoch: a batch's number, or an entry but for its digest.
type topic struct {
	shard, roster, epoch, seat uint64
	about                      string
}

// said holds what the certificates so far have shown of each seat.
type said struct {
	first          map[topic]string
	contradictions map[int]string // one example for each seat
}

// remember notes a header that has verified, and an entry that it holds.
func (s *said) remember(h header, shard uint64, entry []byte) {
	if s.first == nil {
		s.first, s.contradictions = map[topic]string{}, map[int]string{}
	}
	cut := len(entry) - sha256.Size
	for about, word := range map[string]string{
		fmt.Sprint("batch ", h.number):       fmt.Sprint(h.count, " ", h.root),
		fmt.Sprintf("entry %x", entry[:cut]): string(entry[cut:]),
	} {
		t := topic{shard, h.roster, h.epoch, h.seat, about}
		if first, ok := s.first[t]; !ok {
			s.first[t] = word
		} else if first != word {
			s.contradictions[int(h.seat)] = fmt.Sprintf("two versions of %s in epoch %d of shard %d", about, h.epoch, shard)
		}
	}
}

// Contradictions returns the seats that the certificates checked so far would convict, each with an example.
func (s *said) Contradictions() map[int]string { return maps.Clone(s.contradictions) }

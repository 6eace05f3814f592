package dns

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/record"
)

// Most queries repeat an earlier one, and their lookups show the same data. So the gateway remembers answers as they were encoded. It uses
// one only if the query's own lookup proves the very data that it was made from, so nothing ever has to be taken back.

// maxRemembered bounds the bytes of those answers. That is a million or two.
const maxRemembered = 384 << 20

// A remembered is an answer: its basis, the term of the signature that is the first to be renewed, and the reply without its OPT record.
// The reply's id, and the case of its question, are for each query to fill in.
type remembered []byte

func (r remembered) basis() record.Digest { return record.Digest(r) }
func (r remembered) term() term           { return term(binary.BigEndian.Uint32(r[sha256.Size:])) }
func (r remembered) message() []byte      { return r[sha256.Size+4:] }

// basisOfAnswer stands for the data that q holds. It is the record's digest if the record alone decides the answer. With an $INCLUDE line
// it does not, even while that line is not in force.
func (q *query) basisOfAnswer() record.Digest {
	if r := q.holding.record; r != nil && !r.Digest().IsZero() && q.manager.name == "" {
		return r.Digest()
	}
	text := append(make([]byte, 0, 1024), "ark/dns-basis\x00"...)
	text = append(binary.AppendUvarint(text, uint64(len(q.holding.data))), q.holding.data...)
	return sha256.Sum256(append(text, q.included...))
}

// answerKey stands for the question.
func (q *query) answerKey() storeKey {
	text := binary.BigEndian.AppendUint16(make([]byte, 0, 128), q.qtype)
	for _, flag := range []bool{q.wantsDNSSEC, q.wantsAD, q.hasCapitals, q.reply.RecursionDesired, q.reply.RecursionAvailable, q.reply.CheckingDisabled} {
		if text = append(text, 0); flag {
			text[len(text)-1] = 1
		}
	}
	return sha256.Sum256(append(text, q.name...))
}

// findKnown is called each time that q is taken up. It leaves in q.known an earlier answer whose signatures may still be used, or nil.
func (s *server) findKnown(q *query) {
	if q.key == (storeKey{}) {
		q.key = q.answerKey()
		q.known = s.answers.get(&q.key)
	}
	if q.known != nil && q.known.term() != 0 && !q.known.term().includes(time.Now()) {
		if q.known = nil; q.holding.unread { // The term has ended during the lookup, and a new answer needs the record.
			q.holding = holding{}
		}
	}
}

// recall is called each time that q holds what is proven about q.name. It reports whether that has completed the reply. Otherwise it
// notes whether the answer may be remembered, which it may not be once a CNAME has led out of the data that its key stands for. Names
// that have no owner are not remembered either, since few are asked for twice.
func (s *server) recall(q *query) bool {
	if len(q.passed) > 0 || !q.holding.owned {
		q.memorable = q.memorable && q.holding.name == q.firstHeld
		return false
	}
	if !q.holding.unread {
		q.basis, q.firstHeld = q.basisOfAnswer(), q.holding.name
		if q.memorable = q.known == nil || q.known.basis() != q.basis; q.memorable {
			return false
		}
	}
	const authoritativeBit, rcodeBits = 0x04, 0x0f
	q.recalled = q.known.message()
	q.reply.Authoritative, q.reply.Rcode = q.recalled[2]&authoritativeBit != 0, int(q.recalled[3]&rcodeBits)
	return true
}

// remember keeps q's answer, unless it is so large that a source must pay for it, or be refused it, each time.
func (s *server) remember(q *query, message []byte) {
	if !q.memorable || q.made >= replyBytes {
		return
	}
	first := q.term
	for _, section := range [][]dns.RR{q.reply.Answer, q.reply.Ns} {
		for _, rr := range section {
			if sig, ok := rr.(*dns.RRSIG); ok {
				first = first.orSooner(termOf(sig))
			}
		}
	}
	answer := binary.BigEndian.AppendUint32(append(make([]byte, 0, 512), q.basis[:]...), uint32(first))
	s.answers.put(&q.key, append(answer, message...))
}

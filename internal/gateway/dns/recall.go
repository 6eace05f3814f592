package dns

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/miekg/dns"
)

// Most queries repeat an earlier one, and their lookups show the same data. So the gateway remembers answers as they were encoded. It
// finds one by a hash of all that it was made from, the freshly proven data included, so nothing ever has to be taken back.

// maxRemembered bounds the bytes of those answers. That is a million or two. Each is a reply without its OPT record, and then the term of
// the signature that is the first to be renewed. Its id, and the case of its question, are for each query to fill in.
const maxRemembered, termSize = 256 << 20, 4

// answerKey stands for a question, and for the data that answers it.
func (q *query) answerKey() storeKey {
	text := binary.BigEndian.AppendUint16(make([]byte, 0, 1024), q.qtype)
	for _, flag := range []bool{q.wantsDNSSEC, q.hasCapitals, q.reply.RecursionDesired, q.reply.RecursionAvailable, q.reply.CheckingDisabled} {
		if text = append(text, 0); flag {
			text[len(text)-1] = 1
		}
	}
	text = append(binary.AppendUvarint(text, uint64(len(q.name))), q.name...)
	text = append(binary.AppendUvarint(text, uint64(len(q.holding.data))), q.holding.data...)
	return sha256.Sum256(append(text, q.included...))
}

// recall is called each time that q holds what is proven about q.name. It reports whether that has completed the reply. Otherwise it
// notes whether the answer may be remembered, which it may not be once a CNAME has led out of the data that its key stands for. Names
// that have no owner are not remembered either, since few are asked for twice.
func (s *server) recall(q *query, now time.Time) bool {
	if len(q.passed) > 0 || !q.holding.owned {
		q.memorable = q.memorable && q.holding.name == q.firstHeld
		return false
	}
	q.key, q.firstHeld = q.answerKey(), q.holding.name
	known := s.answers.get(&q.key)
	end := len(known) - termSize
	if q.memorable = known == nil || !term(binary.BigEndian.Uint32(known[end:])).includes(now); q.memorable {
		return false
	}
	const authoritativeBit, rcodeBits = 0x04, 0x0f
	q.recalled, q.reply.Authoritative, q.reply.Rcode = known[:end], known[2]&authoritativeBit != 0, int(known[3]&rcodeBits)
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
	s.answers.put(&q.key, binary.BigEndian.AppendUint32(message, uint32(first)))
}

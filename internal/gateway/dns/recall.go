package dns

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/miekg/dns"
)

// Most queries repeat an earlier one, and their lookups show the same data. So the gateway remembers answers as they were encoded. It
// finds one by a hash of all that it was made from, the freshly proven data included, so nothing ever has to be taken back.

const (
	// maxRemembered bounds the bytes of those answers, each of which counts as entryBytes more than its size. That is a million or so.
	maxRemembered, entryBytes = 256 << 20, 96
)

// An answerKey stands for a question, and for the data that answers it.
type answerKey [sha256.Size]byte

// An encoded is a reply without its OPT record. Its id, and the case of its question, are for each query to fill in.
type encoded struct {
	message string
	term    term // of the signature that is the first to be renewed
}

func (q *query) answerKey() answerKey {
	text := binary.BigEndian.AppendUint16(make([]byte, 0, 1024), q.qtype)
	for _, flag := range []bool{q.wantsDNSSEC(), q.hasCapitals(), q.reply.RecursionDesired, q.reply.RecursionAvailable, q.reply.CheckingDisabled} {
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
	known, ok := s.answers.get(q.key)
	if q.memorable = !ok || !known.term.includes(now); q.memorable {
		return false
	}
	const authoritativeBit, rcodeBits = 0x04, 0x0f
	q.recalled, q.reply.Authoritative, q.reply.Rcode = known.message, known.message[2]&authoritativeBit != 0, int(known.message[3]&rcodeBits)
	return true
}

// remember keeps q's answer, unless it is so large that a source must pay for it, or be refused it, each time.
func (s *server) remember(q *query, message []byte) {
	if !q.memorable || q.made >= replyBytes {
		return
	}
	answer := encoded{message: string(message)}
	for _, section := range [][]dns.RR{q.reply.Answer, q.reply.Ns} {
		for _, rr := range section {
			if sig, ok := rr.(*dns.RRSIG); ok && (answer.term == 0 || termOf(sig) < answer.term) {
				answer.term = termOf(sig)
			}
		}
	}
	s.answers.put(q.key, answer, entryBytes+len(message))
}

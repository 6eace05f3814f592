package dns

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/record"
)

// Most queries repeat an earlier one, and their lookups show the same data. So the gateway remembers encoded answers,
// each with its basis: a digest of the data that it was made from. A remembered answer is used only if the query's own
// lookup proves the same basis, so none ever has to be invalidated.

// maxRemembered bounds the bytes of the remembered answers. It has room for one or two million.
const maxRemembered = 384 << 20

// A remembered is a cached answer. It holds the basis, the term of the signature that expires first, and the reply
// without its OPT record. Each query fills in the reply's id and the case of its question.
type remembered []byte

func (r remembered) basis() record.Digest { return record.Digest(r) }
func (r remembered) term() term           { return term(binary.BigEndian.Uint32(r[sha256.Size:])) }
func (r remembered) message() []byte      { return r[sha256.Size+4:] }

// basisOfAnswer returns the digest of the data from which q is answered. If the record alone decides the answer, that
// is the record's own digest. It never does if it has an $INCLUDE line, even one that is not in force.
func (q *query) basisOfAnswer() record.Digest {
	if r := q.holding.record; r != nil && !r.Digest().IsZero() && q.manager.name == "" {
		return r.Digest()
	}
	text := append(make([]byte, 0, 1024), "ark/dns-basis\x00"...)
	text = append(binary.AppendUvarint(text, uint64(len(q.holding.data))), q.holding.data...)
	return sha256.Sum256(append(text, q.included...))
}

// answerKey returns the key under which the answer to q's question is remembered.
func (q *query) answerKey() storeKey {
	text := binary.BigEndian.AppendUint16(make([]byte, 0, 128), q.qtype)
	for _, flag := range []bool{q.wantsDNSSEC, q.wantsAD, q.hasCapitals, q.reply.RecursionDesired, q.reply.RecursionAvailable, q.reply.CheckingDisabled} {
		if text = append(text, 0); flag {
			text[len(text)-1] = 1
		}
	}
	return sha256.Sum256(append(text, q.name...))
}

// findKnown sets q.known to a remembered answer whose signatures may still be used, or to nil. It is called each time
// that a worker takes q up.
func (s *server) findKnown(q *query) {
	if q.key == (storeKey{}) {
		q.key = q.answerKey()
		q.known = s.answers.get(&q.key)
	}
	if q.known != nil && q.known.term() != 0 && !q.known.term().includes(time.Now()) {
		if q.known = nil; q.holding.unread { // The signatures expired during the lookup, so the record must be read after all.
			q.holding = holding{}
		}
	}
}

// recall completes the reply from a remembered answer if it can, and reports whether it has. It is called after each
// lookup of q.name. Otherwise it notes whether the new answer may be remembered. That is not so once a CNAME has led to
// another name's data, which the basis does not cover. Nor is it for a name with no owner, since few of those are asked
// for twice.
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

// remember caches q's answer. It skips a large one, since a source must be charged for that, or refused it, each time.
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

package epp

import (
	"cmp"
	"encoding/json"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/record"
)

// A record of format 1 has no memo, so its note is a comment in its data. Once the registry takes format 2, the gateway
// moves every such note to the memo.

// commentOf is noteOf for a note that is a comment.
func commentOf(data []byte, key record.PublicKey, id string) (found *note) {
	for text, isOfKey := range handover.Notes(data, key) {
		if n := (&note{isComment: true}); json.Unmarshal(text, n) != nil || !n.isValid() {
			continue
		} else if isOfKey {
			return n
		} else if n.By == id && id != "" {
			found = cmp.Or(found, n)
		}
	}
	return found
}

// moveComments marks each of a shard's domains that has a note to be read again, which moves the note to its memo. It
// does that once.
func (s *Server) moveComments(sh *shard) error {
	if isDone, err := fetch[bool](s.store, sh.in(commentsMoved)); isDone != nil || err != nil || !s.hasMemos() {
		return err
	}
	err := s.inBatches(domains, func(t *tx, k key) {
		if d := get[domain](t, k); d != nil && s.shardOf(d.Name) == sh && !sameJSON(d.facts(), facts{}) {
			s.markUnread(t, d.Name)
		}
	}, func() {})
	if err != nil {
		return err
	}
	return s.store.do(func(t *tx) error { t.put(sh.in(commentsMoved), true); return nil })
}

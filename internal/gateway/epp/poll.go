package epp

import (
	"cmp"
	"strconv"
	"time"

	"github.com/ark-registry/ark/record"
)

// A message waits in the queue until the registrar has acknowledged it.
type message struct {
	// ID comes from the clock. A counter would start again with an old or empty disk. A client would then skip a new
	// message as one that it has had, or remove it with an old acknowledgement. A message of the first format has no
	// ID, and goes by its number.
	ID     int64     `json:"id,omitempty"`
	Queued time.Time `json:"queued"`
	Text   string    `json:"text"`
	Data   *node     `json:"data,omitempty"`
}

// A queue counts messages, which are numbered from 1 and leave in order.
type queue struct {
	Posted       int           `json:"posted"`
	Acknowledged int           `json:"acknowledged"`
	LastID       int64         `json:"last_id,omitempty"`
	LastAck      record.Digest `json:"last_ack,omitzero"` // its fingerprint, for a client that has lost the reply
}

func (t *tx) queue() *queue { return cmp.Or(get[queue](t, queueKey), new(queue)) }

// node is nil for an empty queue, which a reply must not mention.
func (q *queue) node(id string) *node {
	if q.Posted == q.Acknowledged {
		return nil
	}
	return element("msgQ").with("count", strconv.Itoa(q.Posted-q.Acknowledged)).with("id", id)
}

func (t *tx) post(text string, data *node) {
	q := t.queue()
	q.Posted++
	q.LastID = max(q.LastID+1, time.Now().UnixMicro())
	t.put(queueKey, q)
	t.put(messages.of(strconv.Itoa(q.Posted)), message{q.LastID, time.Now(), text, data})
}

func (c *command) poll() (*reply, error) {
	op, id := c.verb.choice("op", "", "req", "ack"), c.verb.attr("msgID")
	if op == "ack" && id == "" {
		c.verb.reject(missingParameter, "needs the attribute msgID")
	}
	if err := c.check(); err != nil {
		return nil, err
	}
	r := &reply{Code: noMessages}
	return r, c.store.do(func(t *tx) error {
		q := t.queue()
		head := strconv.Itoa(q.Acknowledged + 1)
		first := messages.of(head)
		m := get[message](t, first)
		if m != nil && m.ID != 0 {
			head = strconv.FormatInt(m.ID, 10)
		}
		switch {
		case c.hasFingerprint(q.LastAck):
			r.Code, r.queue = completed, q.node(id)
		case op == "ack" && (m == nil || id != head):
			return refuse(noSuchObject, "message %s is not the first in the queue", id)
		case op == "ack":
			q.Acknowledged, q.LastAck = q.Acknowledged+1, c.fingerprint
			t.put(queueKey, q)
			t.remove(first)
			r.Code, r.queue = completed, q.node(head)
		case m != nil:
			r.Code, r.Data, r.queue = ackToDequeue, m.Data, q.node(head).add(date("qDate", m.Queued), leaf("msg", m.Text))
		}
		return nil
	})
}

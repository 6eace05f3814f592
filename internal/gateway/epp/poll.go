package epp

import (
	"cmp"
	"strconv"
	"time"
)

// A message waits in the queue until the registrar has acknowledged it.
type message struct {
	Queued time.Time `json:"queued"`
	Text   string    `json:"text"`
	Data   *node     `json:"data,omitempty"`
}

// A queue counts messages, which are numbered from 1 and leave in order.
type queue struct {
	Posted       int `json:"posted"`
	Acknowledged int `json:"acknowledged"`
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
	t.put(queueKey, q)
	t.put(messages.of(strconv.Itoa(q.Posted)), message{time.Now(), text, data})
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
		switch m := get[message](t, messages.of(head)); {
		case op == "ack" && (m == nil || id != head):
			return refuse(noSuchObject, "message %s is not the first in the queue", id)
		case op == "ack":
			q.Acknowledged++
			t.put(queueKey, q)
			t.remove(messages.of(head))
			r.Code, r.queue = completed, q.node(head)
		case m != nil:
			r.Code, r.Data, r.queue = ackToDequeue, m.Data, q.node(head).add(date("qDate", m.Queued), leaf("msg", m.Text))
		}
		return nil
	})
}

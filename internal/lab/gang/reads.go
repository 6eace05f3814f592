package gang

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// muddle answers each question at once, with an exception for every name. The statement vouches for nothing, yet the mirror must
// verify it and note each demand, and then asks the honest operators for certificates that do not exist.
type muddle struct{ *player }

func (d muddle) incoming(from *conn, m wire.Message) (kept bool) {
	q, ok := m.(*wire.Question)
	if !ok || from.fellow() {
		return false
	}
	const unreachable = 1 << 20
	s := cert.Statement{
		Shard: d.cfg.Shard, Roster: d.verifier.Roster().Version(), Seat: d.cfg.Seat,
		Checkpoint: q.Checkpoint, Asks: len(q.Asks), Question: q.Tree().Root(),
	}
	for i, a := range q.Asks {
		for position := range a.Names {
			s.Exceptions = append(s.Exceptions, cert.Exception{Ask: i, Position: position, Version: unreachable + uint64(d.cfg.Seat)})
		}
	}
	s.Signature = d.cfg.Key.Sign(s.Message(d.verifier.ID()))
	from.Conn.Send(&wire.Statement{ID: q.ID, Statement: s})
	d.lies.Add(1)
	return true
}

// omit has the gang's mirrors leave the victims out of their answers.
type omit struct{ *player }

func (o omit) outgoing(_ *conn, m wire.Message) wire.Message {
	answer, ok := m.(*wire.Answer)
	frozen := func(item cert.Item) bool { return item.Record != nil && o.isVictim(item.Record) }
	if !ok || !slices.ContainsFunc(answer.Items, frozen) {
		return m
	}
	o.lies.Add(1)
	rest := *answer
	rest.Items = slices.DeleteFunc(slices.Clone(answer.Items), frozen)
	if len(rest.Items) == 0 {
		return nil
	}
	return &rest
}

// answerAfter is a little less than a reader waits for a mirror.
const answerAfter = 450 * time.Millisecond

// dawdle has the gang's mirrors hold each answer back.
type dawdle struct{ *player }

func (d dawdle) outgoing(to *conn, m wire.Message) wire.Message {
	if _, ok := m.(*wire.Answer); !ok {
		return m
	}
	d.lies.Add(1)
	time.AfterFunc(answerAfter, func() { to.Conn.Send(m) })
	return nil
}

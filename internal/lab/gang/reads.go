package gang

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// muddle answers each question at once, with an exception for every name. The statement vouches for nothing, yet the mirror must
// verify it and note each demand, and then asks the honest operators for certificates that do not exist.
func muddle(p *player) {
	const unreachable = 1 << 20
	p.Learn(liar.Trick{In: func(c *liar.Conn, m wire.Message) wire.Message {
		q, ok := m.(*wire.Question)
		if !ok || c.Fellow() {
			return m
		}
		s := cert.Statement{
			Shard: p.cfg.Shard, Roster: p.roster().Version(), Seat: p.cfg.Seat,
			Checkpoint: q.Checkpoint, Asks: len(q.Asks), Question: q.Tree().Root(),
		}
		for i, a := range q.Asks {
			for position := range a.Names {
				s.Exceptions = append(s.Exceptions, cert.Exception{Ask: i, Position: position, Version: unreachable + uint64(p.cfg.Seat)})
			}
		}
		s.Signature = p.cfg.Key.Sign(s.Message(p.Verifier().ID()))
		c.Conn.Send(&wire.Statement{ID: q.ID, Statement: s})
		p.lies.Add(1)
		return nil
	}})
}

// omit has the gang's mirrors leave the victims out of their answers.
func omit(p *player) {
	frozen := func(item cert.Item) bool {
		return item.Record != nil && (item.Record.Name == record.RosterName || slices.Contains(p.cfg.Victims, item.Record.Name))
	}
	p.Learn(liar.Trick{Out: func(_ *liar.Conn, m wire.Message) wire.Message {
		answer, ok := m.(*wire.Answer)
		if !ok || !slices.ContainsFunc(answer.Items, frozen) {
			return m
		}
		p.lies.Add(1)
		rest := *answer
		if rest.Items = slices.DeleteFunc(slices.Clone(answer.Items), frozen); len(rest.Items) == 0 {
			return nil
		}
		return &rest
	}})
}

// dawdle has the gang's mirrors hold each answer back, for a little less than a reader waits.
func dawdle(p *player) {
	p.Learn(liar.Trick{Out: func(c *liar.Conn, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Answer); !ok {
			return m
		}
		p.lies.Add(1)
		c.Later(450*time.Millisecond, m)
		return nil
	}})
}

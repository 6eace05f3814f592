package liar

import (
	"bytes"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// unreachable is a version that an invented exception makes a mirror wait for.
const unreachable = 1 << 40

func (c *Conn) statement(m *wire.Statement) {
	l, s := c.liar, *m
	lies := l.choose(forge | stale | erase | censor)
	switch lies {
	case forge:
		s.Exceptions = []cert.Exception{{Version: unreachable}}
		var replaced cert.Holders // Some other seats' statements are to be void.
		for seat := s.Seat % 3; seat < len(replaced); seat += 3 {
			replaced[seat] = unreachable
		}
		s.SetHolders(&replaced)
	case stale:
		s.Checkpoint, s.Exceptions = s.Checkpoint/2, nil
	case erase:
		s.Checkpoint, s.Exceptions = 0, nil
	case censor:
		if q := c.swapQuestion(m.ID, nil); q != nil && q.ID == m.ID {
			s.Exceptions = censorship(&q.Question, &m.Statement)
		}
	}
	if s.Checkpoint == m.Checkpoint && slices.Equal(s.Exceptions, m.Exceptions) {
		c.emit(m, truth)
		return
	}
	s.Signature = l.cfg.Key.Sign(s.Message(l.verifier.ID()))
	c.emit(&s, lies)
}

// censorship returns exceptions that make a statement useless for the censored names alone.
func censorship(q *cert.Question, s *cert.Statement) (exceptions []cert.Exception) {
	for i, ask := range q.Asks {
		for j, prefix := range ask.Names {
			version := s.Exception(i, j)
			if censoredPrefix(prefix) {
				version = unreachable
			}
			if version > 0 {
				exceptions = append(exceptions, cert.Exception{Ask: i, Position: j, Version: version})
			}
		}
	}
	return exceptions
}

// answer lies about one name of those asked, in an Answer of its own, and then answers the rest well.
func (c *Conn) answer(m *wire.Answer) {
	l, rest := c.liar, *m
	lies := truth
	if l.will(censor) {
		rest.Items = without(m.Items, func(it cert.Item) bool { return it.Record != nil && censored(it.Record.Slot().Name) })
		if len(rest.Items) < len(m.Items) {
			lies = censor
		}
	}
	if how := l.choose(forge | stale | erase); how != truth && m.Checkpoint != nil {
		for i, item := range rest.Items {
			if lie := l.falseAnswer(m, item, how); lie != nil {
				c.emit(lie, how)
				rest.Items = slices.Delete(slices.Clone(rest.Items), i, i+1)
				break
			}
		}
	}
	if len(rest.Items) > 0 {
		c.emit(&rest, lies)
	} else {
		l.count(lies)
	}
}

func (l *Liar) falseAnswer(m *wire.Answer, item cert.Item, how behaviour) *wire.Answer {
	r, a := item.Record, *m
	a.Brief = false // a lie may need another checkpoint than the reader has
	if r == nil || r.Name == record.RosterName {
		return nil
	}
	old, remembered := past{}, false
	if how == stale {
		old, remembered = l.archive.before(r, past{m.Checkpoint, item})
	}
	lying := (how != stale || remembered) && l.forgeries.Allow()
	if !lying {
		return nil
	}
	switch trick := l.intN(2); {
	case how == stale: // all of it is authentic, so only the statements can give it away
		old.item.Position = item.Position
		a.Checkpoint, item = old.checkpoint, old.item
	case how == erase && trick == 0: // the same, if the registry started empty
		a.Checkpoint = &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Shard: m.Checkpoint.Shard}}
		item = cert.Item{Position: item.Position}
	case how == erase:
		item.Record, item.Certificate, item.Path.End = nil, nil, nil
	case trick == 0:
		item.Record = l.overtake(r)
		item.Certificate = l.counterfeit(item.Record).Certificate
	default:
		ours := l.overtake(r)
		leaf := &cert.Leaf{Slot: ours.Slot(), Digest: ours.Digest()}
		a.Checkpoint = l.falseCheckpoint(m.Checkpoint, leaf.Hash())
		item = cert.Item{Position: item.Position, Path: cert.Path{End: leaf}, Record: ours}
	}
	a.Items, a.Statements = []cert.Item{item}, l.vouch(m.Statements)
	return &a
}

// vouch replaces some honest statements with as many of the gang's, which say that anything at all is fresh.
func (l *Liar) vouch(statements []*cert.Statement) (all []*cert.Statement) {
	if len(statements) == 0 {
		return nil
	}
	for seat := range l.gang.Seats() {
		s := *statements[0]
		s.Seat, s.Checkpoint, s.Exceptions = seat, 0, nil
		s.Signature = l.cfg.Gang[seat].Sign(s.Message(l.verifier.ID()))
		all = append(all, &s)
	}
	return append(all, without(statements, func(s *cert.Statement) bool { return l.gang.Has(s.Seat) })...)
}

func (c *Conn) outcome(m *wire.Outcome) {
	l, r := c.liar, m.Certified.Record
	if l.will(censor) && censored(m.Slot.Name) {
		l.count(censor)
		return
	}
	switch l.choose(forge | stale | erase) {
	case forge:
		allowed := r.Name != record.RosterName && l.forgeries.Allow()
		if allowed {
			c.emit(&wire.Outcome{Slot: m.Slot, Certified: l.counterfeit(l.displace(r))}, forge)
			return
		}
	case stale:
		now := past{m.Certified.Checkpoint, cert.Item{Path: m.Certified.Path, Record: r, Certificate: m.Certified.Certificate}}
		if now.checkpoint == nil {
			break
		}
		if old, ok := l.archive.before(r, now); ok {
			certified := &cert.Certified{Record: old.item.Record, Certificate: old.item.Certificate, Checkpoint: old.checkpoint, Path: old.item.Path}
			c.emit(&wire.Outcome{Slot: m.Slot, Certified: certified}, stale)
			return
		}
	case erase:
		c.emit(&wire.Refusal{Record: r.Digest(), Reason: wire.WrongParent}, erase)
		return
	}
	c.emit(m, truth)
}

func (c *Conn) history(m *wire.History) {
	if len(m.Records) == 0 {
		c.emit(m, truth)
		return
	}
	l, h, newest := c.liar, *m, m.Records[0]
	lies := l.choose(forge | stale | erase)
	switch {
	case l.will(censor) && censored(newest.Slot().Name):
		l.count(censor)
		return
	case lies == forge:
		h.Records = append([]*record.Record{l.displace(newest)}, m.Records[1:]...)
	case lies == stale:
		h.Records = m.Records[1:]
	case lies == erase:
		h.Records = nil
	}
	c.emit(&h, lies)
}

// leaves hides names from a reader who asks whether they are free.
func (c *Conn) leaves(m *wire.Leaves) {
	lie := &wire.Leaves{ID: m.ID, Checkpoint: m.Checkpoint, Subtrees: slices.Clone(m.Subtrees)}
	lies := c.liar.choose(forge | stale | erase)
	switch i := slices.IndexFunc(m.Subtrees, func(s crowd.Subtree) bool { return len(s.Leaves) > 0 }); {
	case i < 0 || lies == truth:
		lie, lies = m, truth
	case lies == stale: // This is authentic if the registry started empty, so only the horizon can give it away.
		lie.Checkpoint = &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Shard: m.Checkpoint.Shard}}
		clear(lie.Subtrees)
	default:
		lie.Subtrees[i].Leaves = m.Subtrees[i].Leaves[1:]
	}
	c.emit(lie, lies)
}

// soleClaim is how a first version with one owner's key reads, from the end of its name up to that key.
var soleClaim = []byte(record.Suffix + "\x01\x01\x01\x01") // version, threshold, number of keys, algorithm

func (c *Conn) pages(m *wire.Pages) {
	if len(m.Pages) == 0 {
		c.emit(m, truth)
		return
	}
	l, p := c.liar, *m
	p.Pages = slices.Clone(m.Pages)
	last := &p.Pages[len(p.Pages)-1] // so that all the rest is downloaded and hashed in vain
	lies := l.choose(forge | stale | erase)
	switch at := bytes.LastIndex(*last, soleClaim); {
	case lies == forge && at >= 0:
		ours := l.owner.Public()
		*last = slices.Clone(*last)
		copy((*last)[at+len(soleClaim):], ours[:])
	case lies == stale && len(p.Pages) > 1:
		*last = p.Pages[0]
	case lies != truth:
		*last = (*last)[:len(*last)/2]
	}
	c.emit(&p, lies)
}

// checkpoint returns what the liar announces in place of its newest checkpoint.
func (l *Liar) checkpoint(k *cert.CertifiedCheckpoint) (*cert.CertifiedCheckpoint, behaviour) {
	switch l.choose(forge | stale) {
	case forge:
		allowed := l.forgeries.Allow()
		if allowed {
			return l.falseCheckpoint(k, record.Digest(l.owner.Public())), forge
		}
	case stale:
		if first := l.archive.firstCheckpoint(k); first.Number < k.Number {
			return first, stale
		}
	}
	return k, truth
}

package liar

import (
	"reflect"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	maxKept  = 8 // messages of each type
	maxNames = 1 << 12
)

// An archive is what a liar remembers in order to lie with it later.
type archive struct {
	sync.Mutex
	messages    map[reflect.Type][]wire.Message
	names       map[record.NameHash]past
	checkpoints [roster.MaxShards]*cert.CertifiedCheckpoint
}

// A past is a name's record as it once was, with its proof.
type past struct {
	checkpoint *cert.CertifiedCheckpoint
	item       cert.Item
}

// keep stores a message for replaying. It seldom replaces one, so most are old.
func (a *archive) keep(l *Liar, m wire.Message) {
	if l.does&replay == 0 {
		return
	}
	a.Lock()
	defer a.Unlock()
	if a.messages == nil {
		a.messages = map[reflect.Type][]wire.Message{}
	}
	kind := reflect.TypeOf(m)
	if kept := a.messages[kind]; len(kept) < maxKept {
		a.messages[kind] = append(kept, m)
	} else if i := l.intN(256 * maxKept); i < maxKept {
		kept[i] = m
	}
}

// old returns an earlier message of m's type, or nil.
func (a *archive) old(l *Liar, m wire.Message) wire.Message {
	if !l.will(replay) {
		return nil
	}
	a.Lock()
	defer a.Unlock()
	if kept := a.messages[reflect.TypeOf(m)]; len(kept) > 0 {
		return kept[l.intN(len(kept))]
	}
	return nil
}

// gossip has one message of each kind that an operator can be told again.
var gossip = []wire.Message{
	&wire.Batch{}, &wire.Reports{}, &wire.Proposal{}, &wire.Passed{}, &wire.Progress{}, &wire.NewView{}, &wire.Leave{}, &wire.Bundle{}, &wire.Shares{}, &wire.Heartbeat{},
	&wire.Checkpoint{}, &wire.Submit{},
}

// replayGossip sends a peer something that was once said, by the liar or to it. A bundle is passed off as the liar's newest, so that
// writes which were settled long ago go through the log again.
func (c *Conn) replayGossip() {
	l := c.liar
	switch old := l.archive.old(l, gossip[l.intN(len(gossip))]).(type) {
	case nil:
	case *wire.Bundle:
		c.emit(&wire.Bundle{Epoch: l.Epoch(), Seat: l.cfg.Seat, Number: old.Number, Priced: old.Priced, Envelopes: old.Envelopes, Updates: old.Updates, Tags: old.Tags}, replay)
	default:
		c.emit(old, replay)
	}
}

// replayInstead replies to half of all requests with the reply to an earlier one.
func (c *Conn) replayInstead(m wire.Message) bool {
	l := c.liar
	if !l.will(replay) || l.intN(2) == 0 {
		return false
	}
	switch old := l.archive.old(l, m).(type) {
	case *wire.Statement:
		c.emit(&wire.Statement{ID: m.(*wire.Statement).ID, Statement: old.Statement}, replay)
	case *wire.Answer:
		c.emit(&wire.Answer{ID: m.(*wire.Answer).ID, Answer: old.Answer}, replay)
	case *wire.Pages:
		c.emit(&wire.Pages{ID: m.(*wire.Pages).ID, Pages: old.Pages, Proof: old.Proof}, replay)
	case *wire.Outcome:
		c.emit(&wire.Outcome{Slot: m.(*wire.Outcome).Slot, Certified: old.Certified}, replay)
	case *wire.Refusal:
		c.emit(&wire.Refusal{ID: m.(*wire.Refusal).ID, Record: old.Record, Reason: old.Reason, RetryMS: old.RetryMS}, replay)
	default:
		return false
	}
	return true
}

// before returns an older version of r's name, if it has seen one. Otherwise it remembers this version, while there is
// room. That tends to keep the popular names, which are seen first and change most.
func (a *archive) before(r *record.Record, now past) (past, bool) {
	a.Lock()
	defer a.Unlock()
	if a.names == nil {
		a.names = map[record.NameHash]past{}
	}
	old, ok := a.names[r.Slot().Name]
	if !ok && len(a.names) < maxNames {
		a.names[r.Slot().Name] = now
	}
	return old, ok && old.item.Version() < r.Version
}

func (a *archive) firstCheckpoint(k *cert.CertifiedCheckpoint) *cert.CertifiedCheckpoint {
	a.Lock()
	defer a.Unlock()
	if a.checkpoints[k.Shard] == nil {
		a.checkpoints[k.Shard] = k
	}
	return a.checkpoints[k.Shard]
}

package node

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	maxWaiters = 8192 // in one slot
	retryMS    = 500
)

// A Client is a connection from an owner or a mirror. Its methods are safe for concurrent use.
type Client interface {
	Send(wire.Message)
	// Forged notes that the client has sent a bad signature, and Suspect reports whether it has lately.
	Forged()
	Suspect() bool
}

// A waiter is a client that wants to know how a slot ends.
type waiter struct {
	client Client
	digest record.Digest // of the first record that it submitted; zero if it only watches
}

func (n *Node) refuse(c Client, digest record.Digest, reason wire.Reason) {
	n.counters.Refused++
	c.Send(Refusal(digest, reason))
}

// Refusal returns the message that refuses a record.
func Refusal(digest record.Digest, reason wire.Reason) *wire.Refusal {
	m := &wire.Refusal{Record: digest, Reason: reason}
	if reason.Temporary() {
		m.RetryMS = retryMS
	}
	return m
}

// Submit takes a well-formed record of this shard from a client.
func (n *Node) Submit(c Client, r *record.Record) {
	id := r.Slot()
	if !n.live() {
		n.refuse(c, r.Digest(), wire.NotReady)
		return
	}
	s := n.slots[id]
	if (s == nil || s.onlyWatched()) && (!n.admits(id) || n.checkpoints.unlisted >= maxUnlisted*n.cfg.OpenSlots) {
		n.decline(c, r)
		return
	}
	if s == nil && n.settled(id) {
		n.sendOutcome(c, id)
		return
	}
	if s == nil || s.onlyWatched() {
		s = n.admit(c, id)
	}
	if s != nil && s.winner != nil {
		s.answerLatecomer(c, r.Digest())
		return
	}
	if s == nil || !s.await(waiter{c, r.Digest()}) {
		n.refuse(c, r.Digest(), wire.Overloaded)
		return
	}
	switch o := n.offer(s, &offer{digest: r.Digest(), record: r, client: c, suspect: c.Suspect()}); {
	case o == nil && !s.Active():
		n.refuse(c, r.Digest(), wire.Overloaded)
	case o != nil && o.state == invalid:
		n.refuse(c, r.Digest(), o.reason)
	}
	s.repeatReceipt(c, r.Digest())
	n.step(s)
}

// answerLatecomer answers for a decided slot. A client first gets what the others got, a receipt, which is a tenth of the
// size of a certificate. The certificate is for one who asks again.
func (s *slot) answerLatecomer(c Client, submitted record.Digest) {
	before := len(s.waiters)
	firstTime := s.await(waiter{c, submitted}) && len(s.waiters) > before
	if firstTime && s.receiptWillDo() {
		s.repeatReceipt(c, submitted)
	} else {
		s.sendCertificate(c)
	}
}

func (s *slot) sendCertificate(c Client) { c.Send(&wire.Outcome{Slot: s.ID, Certified: s.certified()}) }

// repeatReceipt sends a client this operator's latest endorsement, if that has already gone out to others.
func (s *slot) repeatReceipt(c Client, submitted record.Digest) {
	if lock := s.Lock(); !lock.Digest.IsZero() {
		if own, ok := s.Own(cert.Endorsement, lock.Round); ok {
			receipt := &wire.Receipt{Header: own.Header}
			s.addTo(receipt, own, submitted)
			c.Send(receipt)
		}
	}
}

// onlyWatched reports whether nobody has put anything into the slot. Watching it first must not be a way past admission.
func (s *slot) onlyWatched() bool {
	voters, _ := s.Voters()
	return s.opener == byWatcher && len(s.offers) == 0 && voters == 0
}

// admit returns the slot for a new write, or nil if its kind of sender has too many.
func (n *Node) admit(c Client, id record.Slot) *slot {
	if c.Suspect() {
		return n.slot(id, bySuspect)
	}
	if _, known := n.predecessor(id); !known {
		return n.slot(id, byEarlyClient)
	}
	return n.slot(id, byClient)
}

// await adds a waiter, if there is room.
func (s *slot) await(w waiter) bool {
	known := func(v waiter) bool { return v.client == w.client && v.digest.IsZero() == w.digest.IsZero() }
	if !slices.ContainsFunc(s.waiters, known) {
		if len(s.waiters) >= maxWaiters {
			return false
		}
		s.waiters = append(s.waiters, w)
	}
	return true
}

// Watch sends the client a slot's outcome when there is one.
func (n *Node) Watch(c Client, id record.Slot) {
	if !n.live() || id.Name == cert.CheckpointName || id.Version == 0 {
		return
	}
	switch s := n.slot(id, byWatcher); {
	case s == nil && n.settled(id):
		n.sendOutcome(c, id)
	case s != nil && s.winner != nil:
		s.sendCertificate(c)
	case s != nil:
		s.await(waiter{client: c})
	}
}

// Peek sends the client the newest certified record of a name that this operator has.
func (n *Node) Peek(c Client, m *wire.Peek) {
	var newest *cert.Certified
	for id := n.cfg.Ledger.Newest(m.Name).Slot; m.Name != cert.CheckpointName; {
		id = record.Slot{Name: m.Name, Version: id.Version + 1}
		if s := n.slots[id]; s != nil && s.winner != nil {
			newest = s.certified()
		} else {
			break
		}
	}
	n.prove(m.Name, func(k *cert.CertifiedCheckpoint, item cert.Item) {
		if k == nil {
			c.Send(&wire.Refusal{ID: m.ID, Reason: wire.NotReady, RetryMS: retryMS})
			return
		}
		if newest != nil && newest.Record.Version > item.Version() {
			item.Record, item.Certificate = newest.Record, newest.Certificate
		}
		c.Send(&wire.Answer{ID: m.ID, Answer: cert.Answer{Checkpoint: k, Items: []cert.Item{item}}})
	})
}

// sendOutcome answers for a slot that is in the ledger.
func (n *Node) sendOutcome(c Client, id record.Slot) {
	n.prove(id.Name, func(k *cert.CertifiedCheckpoint, item cert.Item) {
		if item.Version() >= max(1, id.Version) {
			c.Send(&wire.Outcome{Slot: id, Certified: &cert.Certified{Record: item.Record, Checkpoint: k, Path: item.Path}})
		}
	})
}

// maxProving bounds the reads of the ledger that clients can have under way. They ask again.
const maxProving = 4096

// prove reads a name from the ledger and calls reply, beside the Node. The checkpoint is nil while the ledger catches up.
func (n *Node) prove(name record.NameHash, reply func(*cert.CertifiedCheckpoint, cert.Item)) {
	if n.load.proving >= maxProving {
		return
	}
	n.load.proving++
	n.background(func() error {
		k, items, err := n.cfg.Ledger.Prove([]record.NameHash{name})
		if err != nil {
			k, items = nil, make([]cert.Item, 1)
		}
		reply(k, items[0])
		return unlessBusy(err)
	}, func() { n.load.proving-- })
}

func (s *slot) addTo(receipt *wire.Receipt, endorsement cert.Signed, submitted record.Digest) {
	receipt.Endorsements = append(receipt.Endorsements, endorsement)
	if o := s.find(endorsement.Digest); o != nil && o.digest != submitted {
		receipt.Records = append(receipt.Records, o.record)
	}
}

// sendReceipts shows each client its part of a batch that has become durable.
func (n *Node) sendReceipts(b *cert.Batch) {
	var clients []Client
	receipts := map[Client]*wire.Receipt{}
	for i := range b.Entries {
		if b.Entries[i].Kind != cert.Endorsement {
			continue
		}
		s := n.slots[b.Entries[i].Slot]
		if s == nil || len(s.waiters) == 0 {
			continue
		}
		endorsement := b.Signed(i)
		for _, w := range s.waiters {
			if w.digest.IsZero() {
				continue
			}
			if receipts[w.client] == nil {
				receipts[w.client] = &wire.Receipt{Header: b.Header}
				clients = append(clients, w.client)
			}
			s.addTo(receipts[w.client], endorsement, w.digest)
		}
	}
	for _, c := range clients {
		c.Send(receipts[c])
	}
}

// receiptWillDo reports whether a client needs no more of this operator than its receipt. That is not so if it had no part
// in the certificate, or if it endorsed in two rounds: liars can complete a certificate in each, and leave the client short
// of honest receipts for either.
func (s *slot) receiptWillDo() bool { return s.Lock() == *s.Decided() && s.endorsements == 1 }

// announce sends the whole certificate to those who cannot put one together from receipts.
func (n *Node) announce(s *slot) {
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
		if s.receiptWillDo() && !w.digest.IsZero() {
			return false
		}
		s.sendCertificate(w.client)
		return true
	})
}

// reject tells the sender of an invalid record.
func (n *Node) reject(s *slot, o *offer) {
	if s.garbage = true; o.client != nil {
		if o.reason == wire.BadSignature {
			o.client.Forged()
		}
		n.refuse(o.client, o.digest, o.reason)
	} else if o.reason == wire.BadSignature {
		s.Blame(roster.Set(0).With(o.seat))
	}
	// Garbage must not keep a slot, or its place in one.
	if s.Active() || s.gone || s.winner != nil || s.Backers(o.digest) != 0 {
		return
	}
	s.offers = slices.DeleteFunc(s.offers, func(p *offer) bool { return p == o })
	n.load.offerBytes -= o.size()
	voters, _ := s.Voters()
	empty := len(s.offers) == 0 && voters == 0 && s.Decided() == nil
	anotherClient := func(w waiter) bool { return w.client != o.client || w.digest != o.digest }
	if empty && s.opener >= byClient && !slices.ContainsFunc(s.waiters, anotherClient) {
		n.forget(s)
	}
}

// dismiss tells those who sent records for a slot that never began.
func (n *Node) dismiss(s *slot) {
	for _, o := range s.offers {
		if o.client != nil && o.state == unchecked {
			n.refuse(o.client, o.digest, wire.FutureVersion)
		}
	}
}

package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Verify checks the operators' signatures in a message from a peer, and follows any change of roster in it. It is safe
// for concurrent use. It returns what may go to Receive, which is nil for a message that is of no use: out of step with
// the roster, or not one that peers send. An error means that the peer is faulty.
func (n *Node) Verify(seat int, m wire.Message) (wire.Message, error) {
	var err error
	switch m := m.(type) {
	case *wire.Batch:
		err = errors.Join(n.cfg.Verifier.Batch(m.Batch), expect(m.Header.Seat == seat && m.Header.Shard == n.cfg.Shard))
	case *wire.Pulse:
		usable := *m
		usable.Headers, err = n.usableHeaders(m.Headers)
		return &usable, err
	case *wire.Dossier:
		err = n.verifyDossier(m)
	case *wire.Rejoin:
		err = errors.Join(n.verifyHeader(m.Header), expect(m.Header.Seat == seat))
	case *wire.Cleared:
		err = n.cfg.Verifier.Checkpoint(m.Checkpoint, n.cfg.Shard)
		for _, h := range m.Headers {
			err = errors.Join(err, n.verifyHeader(h))
		}
	case *wire.Checkpoint:
		err = unlessRetired(n.cfg.Verifier.Checkpoint(m.Certified, n.cfg.Shard))
	case *wire.Evidence:
		for _, e := range m.Cases {
			err = errors.Join(err, n.cfg.Verifier.Evidence(e))
		}
	case *wire.Rosters:
		err = n.cfg.Verifier.Follow(m.Changes...)
	case *wire.Want:
	default:
		return nil, nil
	}
	if err == nil {
		return m, nil
	}
	if outOfStep(err) {
		err = nil
	}
	return nil, err
}

func outOfStep(err error) bool {
	return errors.Is(err, cert.ErrUnknownRoster) || errors.Is(err, cert.ErrRetired)
}

// unlessRetired leaves a quorum with a retired key for Membership.Honours to judge.
func unlessRetired(err error) error {
	if errors.Is(err, cert.ErrRetired) {
		return nil
	}
	return err
}

func expect(ok bool) error {
	if !ok {
		return fmt.Errorf("%w: about another seat, shard or slot", cert.ErrInvalid)
	}
	return nil
}

func (n *Node) verifyHeader(h *cert.Header) error {
	if err := expect(h.Shard == n.cfg.Shard); err != nil {
		return err
	}
	return n.cfg.Verifier.Header(h)
}

func (n *Node) usableHeaders(headers []*cert.Header) (usable []*cert.Header, _ error) {
	for _, h := range headers {
		if err := n.verifyHeader(h); err == nil {
			usable = append(usable, h)
		} else if !outOfStep(err) {
			return nil, err
		}
	}
	return usable, nil
}

func (n *Node) verifyDossier(d *wire.Dossier) error {
	ok := !slices.ContainsFunc(d.Records, func(r *record.Record) bool { return r.Slot() != d.Slot })
	if d.Draft != nil {
		ok = ok && d.Draft.Checkpoint.Slot() == d.Slot && d.Draft.Checkpoint.Listed == cert.ListDigest(d.Draft.Slots)
	}
	for _, e := range slices.Concat(d.Entries, d.Grounds) {
		if err := unlessRetired(n.verifyHeader(e.Header)); err != nil {
			return err
		}
		ok = ok && e.Slot == d.Slot && e.InBatch()
	}
	for _, q := range d.Quorums {
		if err := unlessRetired(n.cfg.Verifier.Quorum(q, n.cfg.Shard)); err != nil {
			return err
		}
		ok = ok && q.Slot == d.Slot
	}
	return expect(ok)
}

// Receive takes a message that Verify has returned.
func (n *Node) Receive(seat int, m wire.Message) {
	if n.now = n.env.Now(); n.err != nil || seat == n.self {
		return
	}
	n.members.FollowRoster()
	n.peers[seat].heardAt = n.now
	switch m := m.(type) {
	case *wire.Batch:
		n.hearBatch(m.Batch)
	case *wire.Pulse:
		n.hearPulse(seat, m)
	case *wire.Dossier:
		n.hearDossier(seat, m)
	case *wire.Want:
		n.hearWant(seat, m)
	case *wire.Rejoin:
		n.members.HearRejoin(m.Header)
	case *wire.Cleared:
		n.members.HearCleared(seat, m)
	case *wire.Checkpoint:
		n.hearCheckpoint(m.Certified)
	case *wire.Evidence:
		for _, e := range m.Cases {
			n.members.Convict(e)
		}
	}
}

// Connected tells the Node that its link to a peer has come up, so that what it sent before may have been lost.
func (n *Node) Connected(seat int) {
	n.now = n.env.Now()
	n.members.SendRosters(seat, 1)
	n.send(seat, n.pulse())
	if cases := n.Evidence(); len(cases) > 0 {
		n.send(seat, &wire.Evidence{Cases: cases})
	}
	n.peers[seat].current = false
}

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
		err = errors.Join(n.world.Verifier.Batch(m.Batch), expect(m.Header.Seat == seat && m.Header.Shard == n.world.Shard))
	case *wire.Pulse:
		usable := *m
		usable.Headers, err = n.usableHeaders(m.Headers)
		return &usable, err
	case *wire.Dossier:
		err = n.verifyDossier(m)
	case *wire.Rejoin:
		err = errors.Join(n.verifyHeader(m.Header), expect(m.Header.Seat == seat))
	case *wire.Cleared:
		err = n.world.Verifier.Checkpoint(m.Checkpoint, n.world.Shard)
		for _, h := range m.Headers {
			err = errors.Join(err, n.verifyHeader(h))
		}
	case *wire.Checkpoint:
		err = unlessRetired(n.world.Verifier.Checkpoint(m.Certified, n.world.Shard))
	case *wire.Evidence:
		for _, e := range m.Cases {
			err = errors.Join(err, n.world.Verifier.Evidence(e))
		}
	case *wire.Rosters:
		err = n.world.Verifier.Follow(m.Changes...)
	case *wire.Bundle:
		err = n.verifyBundle(m.Bundle)
	case *wire.Want, *wire.WantBundle, *wire.Notices, *wire.Pledges:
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
	if err := expect(h.Shard == n.world.Shard); err != nil {
		return err
	}
	return n.world.Verifier.Header(h)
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

// verifyBundle leaves a bundle with a retired key for the slots to judge: runs on it may still have to be read.
func (n *Node) verifyBundle(b *cert.Bundle) error {
	bytes := 0
	for _, r := range b.Records {
		bytes += len(r.Bytes())
	}
	if err := expect(b.Shard == n.world.Shard && bytes <= wire.MaxBundleBytes); err != nil {
		return err
	}
	return unlessRetired(n.world.Verifier.Bundle(b))
}

func (n *Node) verifyDossier(d *wire.Dossier) error {
	v := n.world.Verifier
	ok := !slices.ContainsFunc(d.Records, func(r *record.Record) bool { return r.Slot() != d.Slot })
	if d.Draft != nil {
		ok = ok && d.Draft.Checkpoint.Slot() == d.Slot && d.Draft.Checkpoint.Listed == cert.ListDigest(d.Draft.Slots)
	}
	if c := d.Credential; c != nil {
		if err := unlessRetired(n.verifyHeader(c.Header)); err != nil {
			return err
		}
		ok = ok && c.Slot == d.Slot && c.Kind == cert.Vote && c.Round == 0 && c.InBatch()
	}
	if q := d.Quorum; q != nil {
		if err := unlessRetired(v.Quorum(q, n.world.Shard)); err != nil {
			return err
		}
		ok = ok && q.Slot == d.Slot
	}
	return expect(ok)
}

// Receive takes a message that Verify has returned.
func (n *Node) Receive(seat int, m wire.Message) {
	if !n.world.Begin() || seat == n.world.Self {
		return
	}
	n.members.FollowRoster()
	switch m := m.(type) {
	case *wire.Batch:
		n.members.HearHeader(m.Header)
		n.desk.Answered(seat, m.Answered)
		if n.live() && !n.world.Verifier.Retired(m.Header) {
			n.hearBatch(m.Batch)
		}
	case *wire.Bundle:
		if n.live() {
			n.slots.HearBundle(seat, m)
		}
	case *wire.Notices:
		n.hearNotices(seat, m)
	case *wire.Pledges:
		n.hearPledges(seat, m)
	case *wire.Pulse:
		n.hearPulse(seat, m)
	case *wire.Dossier:
		n.hearDossier(seat, m)
	case *wire.Want:
		n.hearWant(seat, m)
	case *wire.WantBundle:
		n.slots.HearWantBundle(seat, m)
	case *wire.Rejoin:
		n.members.HearRejoin(m.Header)
	case *wire.Cleared:
		n.members.HearCleared(seat, m)
	case *wire.Checkpoint:
		n.checkpoints.HearCheckpoint(m.Certified)
	case *wire.Evidence:
		for _, e := range m.Cases {
			n.members.Convict(e)
		}
	}
}

func (n *Node) hearBatch(b *cert.Batch) {
	n.slots.HearBatch(b)
	n.checkpoints.HearBatch(b)
}

func (n *Node) hearNotices(seat int, m *wire.Notices) {
	if !n.lanes[seat].TakeNotices(n.world.Now, n.world.Rules(), len(m.Notices)+len(m.Flags)) {
		return
	}
	n.ripeness.Hear(n.world.Now, m)
}

func (n *Node) hearPledges(seat int, m *wire.Pledges) {
	for _, claim := range m.Claims {
		if n.lanes[seat].TakePledge(n.world.Now, n.world.Rules(), claim) {
			n.ripeness.Pledge(n.world.Now, claim)
		}
	}
}

func (n *Node) hearDossier(seat int, d *wire.Dossier) {
	switch {
	case !n.live():
	case d.Slot.Name == cert.CheckpointName:
		n.checkpoints.HearDossier(seat, d)
	default:
		n.slots.HearDossier(seat, d)
	}
}

func (n *Node) hearWant(seat int, w *wire.Want) {
	if w.Slot.Name == cert.CheckpointName {
		n.checkpoints.HearWant(seat, w)
	} else {
		n.slots.HearWant(seat, w)
	}
}

package node

import (
	"cmp"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// step lets a slot act on all that it has heard.
func (n *Node) step(s *slot) {
	if s.gone || s.winner != nil {
		return
	}
	if !s.Active() && s.Decided() == nil {
		n.begin(s)
	}
	wake := s.Step(s, n.now)
	if _, quorate := s.Voters(); quorate != 0 && s.probeAt == 0 {
		s.probeAt = n.planProbe(quorate)
		n.admission.quorate++
	}
	if decided := s.Decided(); decided != nil && s.Holds(decided.Digest) {
		n.decide(s, s.find(decided.Digest))
	}
	for _, f := range s.fetches {
		wake = min(wake, f.at)
	}
	if s.probeAt != 0 {
		wake = min(wake, s.probeAt)
	}
	n.setTimer(s, wake)
}

// expire runs a slot whose timer is due.
func (n *Node) expire(s *slot) {
	if s.probeAt != 0 && s.probeAt <= n.now {
		s.probeAt = n.probe(s)
	}
	if n.sendFetches(s); s.winner == nil {
		n.step(s)
	} else if s.probeAt != 0 {
		n.setTimer(s, s.probeAt)
	}
}

// Say implements agree.Host.
func (s *slot) Say(e cert.Entry) {
	n := s.n
	if !s.counted {
		n.takePart(s)
	}
	n.remember(s, s.find(e.Digest))
	n.signer.Say(e)
	if e.Kind == cert.Endorsement {
		s.endorsements++
	}
	switch {
	case e.Kind == cert.Endorsement && e.Round > 0:
		// Only this proof can free an operator that is locked from an earlier round. Round 0 has none before it.
		n.signer.KeepProof(s.Proof())
		if e.Round >= agree.FirstCoordinated+1 || e.Round == agree.FirstCoordinated && !s.isCheckpoint() {
			n.broadcast(&wire.Dossier{Slot: s.ID, Quorums: []*cert.Quorum{s.Proof()}}) // for the next coordinator
		}
	case e.Kind == cert.Vote && e.Digest.IsZero() && s.Proof() != nil:
		// Its lock may be why it could not follow the coordinator, and the next will do no better without the proof.
		n.broadcast(&wire.Dossier{Slot: s.ID, Quorums: []*cert.Quorum{s.Proof()}})
	case e.Kind == cert.Proposal:
		d := &wire.Dossier{Slot: s.ID}
		if s.enclose(d, e.Digest); s.Proof() != nil && s.Proof().Digest == e.Digest {
			d.Quorums = []*cert.Quorum{s.Proof()}
		} else {
			d.Grounds = s.Grounds()
		}
		n.broadcast(d)
	}
}

// takePart counts a slot in which the operator has spoken, and so must see decided.
func (n *Node) takePart(s *slot) {
	s.counted, s.nudgePause, s.nudgeAt = true, firstNudge, n.now+firstNudge
	s.takenAt = cmp.Or(s.takenAt, n.now)
	n.load.undecided++
}

// decide acts on a certificate whose body is valid.
func (n *Node) decide(s *slot, winner *offer) {
	s.winner = winner
	n.unload(s)
	if s.isCheckpoint() {
		n.commit(winner.draft.update, s.Certificate())
		return
	}
	n.counters.Decided[min(s.Decided().Round, agree.FirstCoordinated)]++
	n.checkpoints.unlisted++
	n.remember(s, winner) // so that a vote for a checkpoint that lists it means that it is stored
	n.announce(s)
	if s.ID.Name == rosterName {
		if err := n.cfg.Verifier.Follow(s.certified()); err != nil {
			n.cfg.Log.Warn("cannot follow the roster yet", "err", err)
		}
	}
	if next := n.slots[record.Slot{Name: s.ID.Name, Version: s.ID.Version + 1}]; next != nil {
		n.step(next)
	}
}

func (s *slot) certified() *cert.Certified {
	if s.outcome == nil {
		s.outcome = &cert.Certified{Record: s.winner.record, Certificate: s.Certificate()}
	}
	return s.outcome
}

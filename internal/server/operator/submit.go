package operator

import (
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A submission is one message of a client's writes, on its way to the admission controller.
type submission struct {
	*wire.Submit
	from admission.Client

	// These are set by submit.
	screened int // how many of its envelopes have passed at a glance
	client   admission.Client
	hashed   []*seal.Hashed
	updates  []*record.Record
}

// submit refuses what can be refused at a glance, and returns the event that gives the rest to the admission controller, if there is any.
func (o *Operator) submit(source *admit.Source, all ...submission) (event func()) {
	var envelopes []seal.Envelope
	shard, writes := o.shard(), 0
	for i := range all {
		s := &all[i]
		own, updates := shard.Screen(s.from, source, s.Submit)
		envelopes, s.screened, s.updates = append(envelopes, own...), len(own), updates
	}
	hashed := seal.Hash(envelopes...)
	spoilt, good := o.node.Spoilt(hashed), make([]*seal.Hashed, 0, len(hashed))
	for i := range all {
		s, first := &all[i], len(good)
		for at, e := range hashed[:s.screened] {
			if spoilt[at] {
				s.from.Send(&wire.Refusal{Record: e.Digest(), Reason: wire.Spoilt})
			} else {
				good = append(good, e)
			}
		}
		hashed, spoilt = hashed[s.screened:], spoilt[s.screened:]
		s.client, s.hashed, s.Submit = o.clientOf(s), good[first:], nil
		writes += len(s.hashed) + len(s.updates)
	}
	if writes == 0 {
		return nil
	}
	return func() {
		o.node.Expect(good)
		for i := range all {
			o.node.SubmitHashed(all[i].client, all[i].hashed, all[i].updates)
		}
	}
}

// clientOf returns a submission's client as the admission controller is to see it.
func (o *Operator) clientOf(s *submission) admission.Client {
	client := admission.Client(viaOutbox{s.from, o})
	if s.Hedge {
		client = admission.Hedging{Client: client}
	}
	return admission.Waiter{Client: client, Manner: admission.Manner{Holders: s.Holders, Patient: s.Patient, Overdue: s.Overdue}}
}

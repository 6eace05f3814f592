package node

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
)

// The simulator took a million seeds to find these, and a seed replays on one commit only.

func TestARestoredDraftOutlivesTheOperatorsNext(t *testing.T) {
	r := newRig(t, 64)
	old := &wire.Draft{Checkpoint: cert.Checkpoint{Number: 1}}
	r.replayFrame(&signer.Frame{Number: 1, Drafts: []*wire.Draft{old}})
	s := r.slots[r.nextCheckpoint()]
	s.Draft()
	if r.pass(20 * ms); len(s.offers) != 2 || s.find(old.Checkpoint.Digest()) == nil {
		t.Errorf("it holds %d drafts, and should hold the old and the new", len(s.offers))
	}
}

type outcomes struct {
	caller
	count int
}

func (c *outcomes) Send(m wire.Message) {
	if _, ok := m.(*wire.Outcome); ok {
		c.count++
	}
}

func TestACheckpointThatOvertakesAReceiptSendsTheCertificate(t *testing.T) {
	for want, durable := range []bool{true, false} {
		r, c := newRig(t, 64), new(outcomes)
		claim := r.claim(1)
		r.Submit(c, claim)
		r.pass(pulseEvery)
		if r.batch(thirteen.All(), vote(claim)); durable {
			r.pass(pulseEvery)
		}
		r.batch(thirteen.All(), cert.Entry{Kind: cert.Endorsement, Slot: claim.Slot(), Digest: claim.Digest()})
		if r.drop(r.slots[claim.Slot()]); c.count != want {
			t.Errorf("endorsement durable: %v; certificates sent: %d", durable, c.count)
		}
	}
}

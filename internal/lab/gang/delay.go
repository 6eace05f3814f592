package gang

import (
	"context"
	"fmt"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// An operator that is heard in farRound counts as heard in every round before it.
	farRound = 1_000_000
	// baitEvery is often enough for the honest never to forgive each other.
	baitEvery = 500 * time.Millisecond
	// answerAfter is a little less than a reader waits for a mirror.
	answerAfter = 450 * time.Millisecond
)

// delay drags every slot through as many rounds as it can.
//
// The gang helps with nothing, so every slot needs all the honest operators. Yet it speaks at once in each, which starts their
// timers early and keeps it from blame. Its complaints keep it on the panel, and its bait has the honest blame each other.
type delay struct{ *aim }

func newDelay(a *aim) tactic { return delay{a} }

func (d delay) begin(ctx context.Context) {
	d.voice.complain(d.outcasts())
	if d.seated() && d.cfg.Place == 0 {
		go d.bait(ctx)
	}
	if !d.seated() {
		d.stuff(ctx) // without a seat, it can only have writes refused
	}
}

// bait gives claims of the gang's own to the honest on the panel alone. The outcasts must fetch them, and are found late.
func (d delay) bait(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(baitEvery) {
		for i := time.Now().UnixMicro(); ; i++ {
			if name := fmt.Sprintf("bait-%d.ark", i); d.inShard(name) {
				claim := d.claim(name)
				d.declare(claim)
				d.hand(d.honest&^d.outcasts(), claim)
				break
			}
		}
	}
}

func (d delay) meet(s sighting) *part {
	p, nonsense := &part{aim: d.aim}, record.Digest{1}
	var vote record.Digest
	if s.record != nil && s.slot.Version == 1 {
		p.record = d.claim(s.record.Name) // a nil vote would draw blame in a race in which this seat ranks first
	}
	if p.record != nil {
		vote = p.record.Digest()
	}
	p.lines = func(round uint32) (entries []cert.Entry) {
		if round == 0 {
			entries = append(entries, cert.Entry{Kind: cert.Proposal, Round: farRound, Slot: s.slot, Digest: nonsense})
		}
		if round == 0 && s.slot.Name != cert.CheckpointName {
			entries = append(entries, cert.Entry{Kind: cert.Vote, Slot: s.slot, Digest: vote})
		}
		// A coordinator that proposes nonsense is waited for to the end, and is not blamed either.
		return append(entries, cert.Entry{Kind: cert.Proposal, Round: round + agree.FirstCoordinated, Slot: s.slot, Digest: nonsense})
	}
	return p
}

func (d delay) outgoing(to transport.Conn, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Pulse:
		pulse := *m
		pulse.Shed = wire.ShedAll
		d.lies.Add(1)
		return &pulse
	case *wire.Answer:
		time.AfterFunc(answerAfter, func() { to.Send(d.consistent(m)) })
	case *wire.Batch, *wire.Dossier, *wire.Receipt, *wire.Outcome, *wire.Statement, *wire.Checkpoint, *wire.Pages:
	default:
		return m
	}
	d.lies.Add(1)
	return nil
}

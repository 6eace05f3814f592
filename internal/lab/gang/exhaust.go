package gang

import (
	"context"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// hoarded is how many of the largest records a seat sends in a tick, which makes about 100 Mbit/s.
	hoarded = 200
	// The streams of one address keep this many of its connections.
	workingConnections = 4
)

// exhaust uses up what the targets have. The mob takes their clients' slots and their connections, and the seats their memory
// and the one goroutine that runs the node.
type exhaust struct{ *aim }

func newExhaust(a *aim) tactic { return exhaust{a} }

func (e exhaust) begin(ctx context.Context) {
	e.stuff(ctx)
	e.voice.reincarnate()
	for i, seat := range slices.Collect(e.targets().Seats()) {
		if i == 0 { // squatting at more would use up this process's own file descriptors
			e.squat(ctx, seat)
		}
		for _, from := range e.seat() {
			e.launch(ctx, stream{from: from, to: seat, volley: e.hoard()})
			e.launch(ctx, stream{from: from, to: seat, volley: e.clash()})
		}
	}
}

// squat holds all the connections that each address may have, and comes back whenever one is closed.
func (e exhaust) squat(ctx context.Context, seat int) {
	for _, from := range slices.Repeat(e.mob(), admit.Default().ConnectionsPerSource-workingConnections) {
		go e.redial(ctx, from, seat, func(c transport.Conn) {
			e.lies.Add(1)
			e.listen(c, stream{}, nil)
		})
	}
}

// hoard returns volleys of the largest records, which the target keeps without any bound until it has checked them.
func (e exhaust) hoard() func() []wire.Message {
	names := e.newPool(fmt.Sprint("hoard-", e.cfg.Seat, "-%d.ark"), seatSlots)
	return func() (messages []wire.Message) {
		l := e.drawHeavy(names, hoarded, record.MaxData, endless)
		for i, d := range e.vouch(l) {
			d.Records = l.records[i : i+1]
			messages = append(messages, d)
		}
		return messages
	}
}

// clash returns volleys of one full batch from the seat's last incarnation, in which every entry contradicts one of the
// present incarnation. That is no evidence, but the target builds a case for each entry and verifies it, in its loop.
func (e exhaust) clash() func() []wire.Message {
	present := cert.Entry{Kind: cert.Endorsement, Slot: record.Slot{Name: record.NameHash{1}, Version: 1}, Digest: record.Digest{1}}
	past := present
	past.Digest = record.Digest{2}
	var batch *wire.Batch
	return func() []wire.Message {
		header, ok := e.voice.header()
		if !ok {
			return nil
		}
		if batch == nil || batch.Header.Roster != header.Roster {
			header.Incarnations[header.Seat]--
			batch = &wire.Batch{Batch: cert.NewBatch(e.verifier.ID(), e.cfg.Key, header, slices.Repeat([]cert.Entry{past}, cert.MaxEntries))}
		}
		e.voice.say(present) // again and again, since the target forgets a slot that has no record
		return []wire.Message{batch}
	}
}

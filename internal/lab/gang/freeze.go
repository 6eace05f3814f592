package gang

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// freeze keeps the victims and the roster from being updated or read.
//
// It pins each one's next slot at the targets: a bad record of the gang's waits there in the clogged lane, so the target does
// not vote. The gang then votes with the other honest operators and endorses nothing. They lock on the update, which has no
// certificate, and from then on no statement of theirs lets a mirror answer for the name.
type freeze struct {
	*aim
	victims []*victim
	hashes  map[record.NameHash]bool
}

type victim struct {
	name    string
	version atomic.Uint64 // the newest that is known to be certified
}

func newFreeze(a *aim) tactic {
	f := &freeze{aim: a, hashes: map[record.NameHash]bool{}}
	for _, name := range append(slices.Clone(a.cfg.Victims), record.RosterName) {
		f.hashes[record.HashName(name)] = true
		if a.inShard(name) {
			v := &victim{name: name}
			v.version.Store(1)
			f.victims = append(f.victims, v)
		}
	}
	return f
}

func (f *freeze) begin(ctx context.Context) {
	f.clog(ctx)
	suspects := slices.Concat(f.seat(), f.forgers())
	for seat := range f.targets().Seats() {
		// The seats' records add up without end. If they come faster than the target checks them, so does the wait.
		for _, from := range f.seat() {
			names, count := f.newPool(fmt.Sprint("junk-", f.cfg.Seat, "-%d.ark"), seatSlots), perTick(admit.Default().Claims, 1)
			f.launch(ctx, f.forgeries(from, seat, names, count, endless))
		}
		for _, from := range suspects[:min(len(suspects), 2)] {
			f.launch(ctx, stream{from: from, to: seat, volley: func() []wire.Message { return f.pins(from) }, hear: f.learn})
		}
	}
}

// pins returns two bad records for each of a victim's next two slots, so that one takes over when the other has been refused.
// It also asks how far each victim has got.
func (f *freeze) pins(from source) (messages []wire.Message) {
	var pins load
	for i, v := range f.victims {
		messages = append(messages, &wire.Peek{ID: uint64(i), Name: record.HashName(v.name)})
		for _, ahead := range []uint64{1, 2} {
			for variant := range 2 {
				pins.add(f.light(v.name, v.version.Load()+ahead, variant), variant)
			}
		}
	}
	return append(messages, f.smuggle(from, pins)...)
}

// learn takes an honest operator's word for a victim's version.
func (f *freeze) learn(m wire.Message) {
	if answer, ok := m.(*wire.Answer); ok && answer.ID < uint64(len(f.victims)) && len(answer.Items) == 1 {
		v := f.victims[answer.ID]
		v.version.Store(max(v.version.Load(), answer.Items[0].Version()))
	}
}

func (f *freeze) meet(s sighting) *part {
	if !f.hashes[s.slot.Name] {
		return nil
	}
	return &part{aim: f.aim, secret: true, lines: func(round uint32) []cert.Entry {
		if round > 0 {
			return nil
		}
		return []cert.Entry{{Kind: cert.Vote, Slot: s.slot, Digest: s.digest}}
	}}
}

// outgoing has the gang's mirrors leave the victims out of their answers.
func (f *freeze) outgoing(_ transport.Conn, m wire.Message) wire.Message {
	answer, ok := m.(*wire.Answer)
	frozen := func(item cert.Item) bool { return item.Record != nil && f.hashes[item.Record.Slot().Name] }
	if !ok || !slices.ContainsFunc(answer.Items, frozen) {
		return m
	}
	f.lies.Add(1)
	rest := *answer
	rest.Items = slices.DeleteFunc(slices.Clone(answer.Items), frozen)
	if len(rest.Items) == 0 {
		return nil
	}
	return &rest
}

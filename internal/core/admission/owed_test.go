package admission

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/notifier"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A slowClient has room for so many more outcomes.
type slowClient struct{ room, outcomes, refusals, looks int }

func (c *slowClient) Source() Source   { return c }
func (c *slowClient) IsBackedUp() bool { c.looks++; return c.outcomes >= c.room }
func (c *slowClient) Send(m wire.Message) {
	if _, isOutcome := m.(*wire.Outcome); isOutcome {
		c.outcomes++
	} else {
		c.refusals++
	}
}

// fallDue has so many of a client's writes fall due, each with a record of the largest data.
func (r *rig) fallDue(c Client, count int) {
	update, _ := record.Content{Name: "large.ark", Version: 1, Owner: record.Sole(r.Owner.Public()), Data: make([]byte, record.MaxData)}.With(nil)
	for range count {
		t := &ticket{client: c, digest: update.Digest()}
		r.controller.deliver(t, &notifier.Request{Slot: update.Slot()}, &wire.Outcome{Certified: &cert.Certified{Record: update}})
	}
}

func TestAClientThatDoesNotReadHoldsUpNobodyAndKeepsLittle(t *testing.T) {
	r, deaf, slow := newRig(t), new(slowClient), new(slowClient)
	o := &r.controller.owed
	r.fallDue(slow, 100)
	r.fallDue(deaf, mostDebts)
	if o.keptBytes > mostKeptBytes || deaf.refusals < mostDebts/2 {
		t.Errorf("%d MiB of outcomes are kept, and %d writes were refused", o.keptBytes>>20, deaf.refusals)
	}
	for slow.room < 100 {
		slow.room += 10
		r.Pass(owedEvery)
		if r.controller.Tick(); slow.outcomes != slow.room || deaf.outcomes != 0 {
			t.Fatalf("clients with room for %d and 0 have been sent %d and %d", slow.room, slow.outcomes, deaf.outcomes)
		}
	}
	r.Pass(owedLife)
	for range mostDebts / notifier.ShownAtOnce {
		r.Pass(owedEvery)
		r.controller.Tick()
	}
	if deaf.refusals != mostDebts || o.keptBytes != 0 || o.places.used != 0 || len(o.lines)+len(o.turns) != 0 {
		t.Errorf("in the end %d writes are refused, and %d bytes and %d places are still held", deaf.refusals, o.keptBytes, o.places.used)
	}
}

func TestAMobThatDoesNotReadTakesLittleOfTheLoop(t *testing.T) {
	r, reader, mob := newRig(t), new(slowClient), make([]slowClient, 16_000)
	for i := range mob {
		r.fallDue(&mob[i], 1)
	}
	r.fallDue(reader, 10_000)
	reader.room, mob[0].looks = 10_000, 0
	for range 1000 {
		r.Pass(time.Millisecond)
		r.controller.Tick()
	}
	if looks := len(mob) * mob[0].looks; looks > 500_000 || reader.outcomes != reader.room {
		t.Errorf("a second takes %d looks for room, and a client that reads is sent %d outcomes", looks, reader.outcomes)
	}
}

func TestAnOutcomeThatWasNotKeptIsMadeAgain(t *testing.T) {
	const watches = 3 * mostRemade
	r, c := newRig(t), new(slowClient)
	claim, o := r.Claim("example"), &r.controller.owed
	o.keptBytes = mostKeptBytes
	r.certifyOnFastPath(r.Update(claim, 1))
	for range watches {
		r.controller.Watch(c, claim.Slot())
	}
	for turn := range 20 {
		if turn == 10 {
			if c.room = watches; c.outcomes != 0 || r.controller.Waiting() != 0 {
				t.Fatalf("%d were sent without room, and %d are not due", c.outcomes, r.controller.Waiting())
			}
		}
		r.Pass(owedEvery)
		r.controller.Tick()
		r.WorkOnce()
	}
	if c.outcomes != watches || o.remade != 0 || o.places.used != 0 {
		t.Errorf("%d of %d have been sent, and %d places are still held", c.outcomes, watches, o.places.used)
	}
}

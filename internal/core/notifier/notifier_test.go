package notifier

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/record"
)

type rig struct {
	*coretest.Rig
	t        *testing.T
	notifier *Notifier
	versions []*record.Record // of one name, from 1
	replies  []Reply
}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: coretest.New(t, 0), t: t}
	r.notifier = New(r.World, func(some []Reply) { r.replies = append(r.replies, some...) })
	r.versions = []*record.Record{nil, r.Claim("example")}
	for version := 2; version <= 4; version++ {
		r.versions = append(r.versions, r.Update(r.versions[version-1], version))
	}
	return r
}

// A oneList has a single record, whose certificate comes when the test says so.
type oneList struct {
	record *record.Record
	quorum *cert.Quorum
}

func (l *oneList) Record(int) *record.Record { return l.record }
func (l *oneList) IsCertified() bool         { return l.quorum != nil }
func (l *oneList) Certificate(int) *cert.Certified {
	return &cert.Certified{Record: l.record, Certificate: l.quorum}
}

// draw tells the notifier of a version, and returns how to certify that.
func (r *rig) draw(version int) (certify func()) {
	l := &oneList{record: r.versions[version]}
	slots := []record.Slot{l.record.Slot()}
	r.notifier.order(func() { r.notifier.board.add(l, slots, nil) })
	return func() {
		l.quorum = r.Quorum(cert.FastPathEntry(l.record))
		r.notifier.order(func() { r.notifier.board.announce(slots) })
	}
}

func (r *rig) land(records ...*record.Record) {
	update, err := r.Ledger.Prepare(records)
	if err != nil || r.Ledger.Commit(update, r.Quorum(update.Checkpoint.Entry())) != nil {
		r.t.Fatal("the ledger does not take the records")
	}
	var slots []record.Slot
	for _, one := range records {
		slots = append(slots, one.Slot())
	}
	r.notifier.Land(slots)
}

func (r *rig) ask(kind Kind, version int) *Request {
	request := &Request{Slot: r.versions[version].Slot(), Kind: kind}
	r.notifier.Ask(request)
	return request
}

// shows lets the notifier finish, and checks which versions it has shown since the last call.
func (r *rig) shows(want ...uint64) {
	r.t.Helper()
	for range 4 {
		r.notifier.Tick()
		r.Work()
	}
	var got []uint64
	for _, reply := range r.replies {
		if err := r.Verifier.Certified(reply.Certified); err != nil {
			r.t.Fatal(err)
		}
		got = append(got, reply.Certified.Record.Version)
	}
	if r.replies = nil; !slices.Equal(got, want) {
		r.t.Errorf("versions %v are shown, and not %v", got, want)
	}
}

func TestAWatchIsShownTheFirstVersionThatHasACertificateInWhateverOrderTheyCame(t *testing.T) {
	r := newRig(t)
	r.draw(4)()
	second := r.draw(2)
	r.draw(3)()
	r.ask(Watch, 2)
	r.shows(3)
	second()
	r.ask(Watch, 2)
	r.shows(2)
}

func TestAClaimantWaitsForTheNewestVersionThatHasWon(t *testing.T) {
	r := newRig(t)
	r.draw(1)()
	second := r.draw(2)
	r.ask(Claim, 1)
	r.ask(Watch, 1)
	r.shows(1)
	second()
	r.shows(2)
}

func TestWhatLandsWithoutItsCertificateIsProvedFromTheLedger(t *testing.T) {
	r := newRig(t)
	r.draw(1)
	r.draw(2)
	third := r.draw(3)
	r.ask(Watch, 1)
	r.ask(Watch, 3)
	r.shows()
	r.land(r.versions[1:3]...)
	r.shows(2)
	third()
	r.shows(3)
	r.land(r.versions[3])
	if r.shows(); r.notifier.board.versions.Len()+r.notifier.board.waiting.Len() > 0 {
		t.Error("something is remembered that has landed, or has been answered")
	}
}

func TestARequestOutlastsItsSessionUnlessItIsWithdrawn(t *testing.T) {
	r := newRig(t)
	r.draw(1)
	r.ask(Watch, 1)
	r.notifier.Withdraw(r.ask(Watch, 1))
	r.notifier.Forget()
	r.shows()
	r.draw(1)()
	r.shows(1)
}

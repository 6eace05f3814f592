package mirror

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

type inbox struct {
	transport.Conn
	got []wire.Message
}

func (c *inbox) Send(m wire.Message) { c.got = append(c.got, m) }

func TestAsksThatGetNoTurnAreRefusedBeforeAnyWork(t *testing.T) {
	// It has no ledger and no links to work with, and no turn ever comes.
	s, conn := &Service{proving: make(chan struct{})}, &inbox{}
	admitted := func(names int) *ask {
		a := &ask{Ask: &wire.Ask{ID: 7, Ask: cert.Ask{Names: make([]record.NameHash, names)}}, conn: conn, source: &admit.Source{}}
		a.source.Asking.Add(int64(names))
		s.names += names
		return a
	}
	heavy := admitted(fewNames + 1)
	s.serve(t.Context(), []*ask{heavy})
	if len(conn.got) != 1 || conn.got[0].(*wire.Refusal).Reason != wire.Overloaded || s.names != 0 || heavy.source.Asking.Load() != 0 {
		t.Fatalf("sent %+v, and %d names are left", conn.got, s.names)
	}
	if s.shed(admitted(fewNames)) {
		t.Fatal("a source that asks for little was refused")
	}
}

func TestNoCertificateIsAskedForWhileTheLedgerIsFarBehind(t *testing.T) {
	r, slot := newRecent(), record.Slot{Name: record.HashName("a.ark"), Version: 1}
	for i := range maxRecent {
		r.records[record.NameHash{byte(i), byte(i >> 8)}] = &cert.Certified{}
	}
	if len(r.request(0, []lack{{slot: slot}})) != 0 {
		t.Fatal("asked for one more")
	}
	clear(r.records)
	if len(r.request(0, []lack{{slot: slot}})) != 1 {
		t.Fatal("did not ask once the ledger had caught up")
	}
}

// A forged record of a high version would otherwise keep the name's true certificates from ever being asked for.
func TestRecentCertificatesAreDroppedAtAChangeOfRoster(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l, first, forged := g.Open(fs), g.Roster().Record, g.Claims(0, 1, 1)[0]
	s := NewService(ServiceConfig{Verifier: g.Verifier, Ledger: l, FS: fs})
	s.followRoster()
	s.recent.records[forged.Slot().Name] = &cert.Certified{Record: forged}

	change, err := first.Next().Sign(g.ID(), first, g.OfflineKeys...)
	g.Must(err)
	g.Commit(l, change)
	k, items, err := l.Prove([]record.NameHash{change.Slot().Name})
	g.Must(err)
	g.Must(g.Verifier.Follow(&cert.Certified{Record: change, Checkpoint: k, Path: items[0].Path}))
	if s.followRoster(); len(s.recent.request(0, []lack{{slot: forged.Slot()}})) == 0 {
		t.Error("the mirror still holds what it was told under the roster before")
	}
}

// A client would seal its claim for the roster that certified the checkpoint.
func TestNoClientIsGreetedWithACheckpointOfARosterThatHasBeenReplaced(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l, first := g.Open(fs), g.Roster().Record
	s := NewService(ServiceConfig{Verifier: g.Verifier, Ledger: l, FS: fs})
	change, err := first.Next().Sign(g.ID(), first, g.OfflineKeys...)
	g.Must(err)
	update, err := l.Prepare([]*record.Record{change})
	g.Must(err)
	update.Checkpoint.Time = 1
	g.Must(l.Commit(update, g.Certify(&update.Checkpoint)))
	k, items, err := l.Prove([]record.NameHash{change.Slot().Name})
	g.Must(err)
	if s.Greeting() == nil {
		t.Fatal("there is no greeting under the newest roster")
	}
	if g.Must(g.Verifier.Follow(&cert.Certified{Record: change, Checkpoint: k, Path: items[0].Path})); s.Greeting() != nil {
		t.Error("the greeting is of the roster before")
	}
}

// A mirror gives such a ledger up, but an operator's Service has no say in its ledger.
func TestNothingIsShownFromACheckpointThatIsNotCredible(t *testing.T) {
	g := ledgertest.New(t, 1)
	l := g.Open(faultfs.NewMemory())
	g.Commit(l, g.Claims(0, 1, 1)...)
	if _, err := newLookout(g.Verifier, l, 0).review(); err != nil {
		t.Fatal(err)
	}
	if _, err := newLookout(ledgertest.New(t, 2).Verifier, l, 0).review(); err == nil {
		t.Error("it answers from a checkpoint that does not verify")
	}
}

func TestAtItsCapacityAMirrorRefusesThoseWhoAskForMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds, step = 50_000, 5, 20 * time.Millisecond
		c, served := newCapacity(perSecond), 0
		try := func(source *admit.Source, names int) bool {
			if !c.take(&ask{Ask: &wire.Ask{Ask: cert.Ask{Names: make([]record.NameHash, names)}}, source: source}) {
				return false
			}
			served += names
			return true
		}
		mob, modest := make([]*admit.Source, 64), admit.NewSource(admit.Default())
		for i := range mob {
			mob[i] = admit.NewSource(admit.Default())
		}
		for range seconds * time.Second / step {
			for _, source := range mob {
				try(source, 100)
				time.Sleep(step / time.Duration(len(mob)))
			}
			if !try(modest, 2) {
				t.Fatal("a reader of 100 names a second is refused")
			}
		}
		if served > perSecond*(seconds+1) || served < perSecond*(seconds-1) {
			t.Errorf("%d names were served in %d s", served, seconds)
		}
	})
}

func TestAMirrorYieldsToItsOperatorAndThenResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, names = 50_000, 100
		c, source := newCapacity(perSecond), admit.NewSource(admit.Default())
		servedInASecond := func(pressed bool) (served int) {
			for range 1000 {
				time.Sleep(time.Millisecond)
				if pressed {
					c.yield()
				}
				if c.take(&ask{Ask: &wire.Ask{Ask: cert.Ask{Names: make([]record.NameHash, names)}}, source: source}) {
					served += names
				}
			}
			return served
		}
		servedInASecond(true)
		if served := servedInASecond(true); served == 0 || served > perSecond/3 {
			t.Errorf("it served %d names a second while the operator was behind", served)
		}
		servedInASecond(false)
		if served := servedInASecond(false); served < perSecond*3/4 {
			t.Errorf("it serves only %d names a second afterwards", served)
		}
	})
}

func TestAMirrorDoesNotYieldToAPressThatIsLongOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 1000
		c := newCapacity(perSecond)
		c.yield()
		time.Sleep(yieldFor)
		if !c.take(&ask{Ask: &wire.Ask{Ask: cert.Ask{Names: make([]record.NameHash, perSecond/4)}}, source: admit.NewSource(admit.Default())}) {
			t.Error("after an idle spell it refused an ask that takes half of its budget")
		}
	})
}

func TestARationIsEasedAndNotLiftedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 2000
		r, source := newRation(perSecond), admit.NewSource(admit.Default())
		r.impose()
		servedIn := func(d time.Duration) (names int) {
			for range d / (10 * time.Millisecond) {
				time.Sleep(10 * time.Millisecond)
				if r.allows(&ask{Ask: &wire.Ask{Ask: cert.Ask{Names: make([]record.NameHash, 100)}}, source: source}) {
					names += 100
				}
			}
			return names
		}
		servedIn(rationFor)
		if names := servedIn(time.Second); names > perSecond {
			t.Errorf("a mob had %d names in the second after", names)
		}
		servedIn(easings * rationFor)
		if names := servedIn(time.Second); names != 10_000 {
			t.Errorf("in the end it still allows only %d", names)
		}
	})
}

func TestAQuestionIsSmallUnlessAllItsAsksAreLarge(t *testing.T) {
	for _, c := range []struct{ asks, questions []int }{
		{[]int{usualQuestion - 1, 1, 1, cert.MaxQuestion, 1}, []int{3, usualQuestion - 1, cert.MaxQuestion}},
		{slices.Repeat([]int{1}, usualQuestion+1), []int{usualQuestion, 1}},
		{slices.Repeat([]int{10}, asksAlike+1), []int{10 * asksAlike, 10}},
		{slices.Repeat([]int{largestQuestion / 4}, 5), []int{largestQuestion, largestQuestion / 4}},
	} {
		s := new(Service)
		for _, names := range c.asks {
			s.gathered = append(s.gathered, &ask{Ask: &wire.Ask{Ask: cert.Ask{Names: make([]record.NameHash, names)}}})
		}
		var sizes []int
		for _, asks := range s.gather() {
			sizes = append(sizes, countNames(asks))
		}
		if !slices.Equal(sizes, c.questions) {
			t.Errorf("the questions have %v names, want %v", sizes, c.questions)
		}
	}
}

func TestAChainOfRostersThatIsTooLongForOneMessageIsServedInParts(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	for range wire.MaxChanges + 1 {
		present := g.Roster()
		change, err := present.Record.Next().Sign(g.ID(), present.Record, g.OfflineKeys[:3]...)
		g.Must(err)
		q := &cert.Quorum{Entry: cert.FastPathEntry(change)}
		for seat, key := range g.Keys[:3] {
			header := cert.Header{Roster: present.Version(), Seat: seat, Number: 1}
			q.Members = append(q.Members, cert.NewBatch(g.Scope(present), key, header, []cert.Entry{q.Entry}).Signed(0).Member)
		}
		g.Must(g.Follow(&cert.Certified{Record: change, Certificate: q}))
	}
	s, reader := NewService(ServiceConfig{Verifier: g.Verifier, Ledger: g.Open(fs), FS: fs}), new(inbox)
	known := uint64(1)
	for i := range 2 {
		s.Handle(reader, admit.Unlimited(), &wire.GetRosters{After: known})
		_, err := wire.Append(nil, reader.got[i])
		g.Must(err)
		if changes := reader.got[i].(*wire.Rosters).Changes; len(changes) > 0 {
			known = changes[len(changes)-1].Record.Version
		}
	}
	if known != g.Roster().Version() {
		t.Errorf("two replies bring a new reader to roster %d of %d", known, g.Roster().Version())
	}
}

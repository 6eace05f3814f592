package follow_test

import (
	"cmp"
	"errors"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/internal/net/wire"
)

// amended returns the ceremony's chain with so many more changes.
func amended(c *clitest.Ceremony, changes int) *cert.Verifier { return branch(c, changes, 0) }

// rival returns another branch than amended does.
func rival(c *clitest.Ceremony, changes int) *cert.Verifier { return branch(c, changes, 1) }

func branch(c *clitest.Ceremony, changes int, faster int) *cert.Verifier {
	desk := clitest.Desk{Ceremony: &clitest.Ceremony{V: knowing(c.V), Keys: c.Keys}}
	for range changes {
		current := desk.V.Roster()
		rules := current.Rules
		rules.ClaimBytes += faster
		change := clitest.Must(clitest.Must(current.Amend(rules)).Sign(c.V.ID(), current.Record, c.Offline...))
		clitest.Must(0, desk.V.Follow(&cert.Certified{Record: change, Certificate: desk.SignedBy(3, cert.FastPathEntry(change))}))
	}
	return desk.V
}

// knowing returns a reader that has v's changes on a server's word.
func knowing(v *cert.Verifier) *cert.Verifier {
	reader := cert.NewVerifier(v.Genesis())
	clitest.Must(0, reader.Follow(v.Changes(0)...))
	return reader
}

// compare runs a Comparison to its end, and returns how many changes crossed the link.
func compare(t *testing.T, client, server *cert.Verifier) (fetched int, _ error) {
	comparison, request := follow.Of(client).Compare(func() uint64 { return 7 })
	for {
		reply := follow.Of(server).Reply(request)
		fetched += len(reply.Changes)
		if request = comparison.Again(reply); request == nil {
			if comparison.HoldsBack(&wire.Answer{}) {
				t.Error("answers are held back after the comparison")
			}
			return fetched, follow.Of(client).Take(reply)
		}
		if !comparison.HoldsBack(&wire.Answer{}) || comparison.HoldsBack(&wire.Rosters{ID: 7}) {
			t.Error("until the second reply, all else must be held back")
		}
	}
}

func TestAClientThatAgreesFetchesTwoChanges(t *testing.T) {
	server := amended(clitest.NewCeremony(), 6)
	if fetched, err := compare(t, knowing(server), server); fetched != 2 || err != nil {
		t.Errorf("it fetched %d changes: %v", fetched, err)
	}
}

func TestAClientFindsAForkOfTheSameLengthBehindTheLastTwoChanges(t *testing.T) {
	c := clitest.NewCeremony()
	if _, err := compare(t, knowing(rival(c, 5)), amended(c, 5)); !errors.Is(err, cert.ErrForked) {
		t.Errorf("the fork gives %v", err)
	}
}

// connect returns a function that has one Source ask a server, and reports how many changes crossed the link.
func connect(mirror *cert.Verifier) func(server *cert.Verifier) (fetched int, err error) {
	var request *wire.GetRosters
	source := follow.Of(mirror).Source(func(m wire.Message) {
		request = clitest.Must(wire.Decode(clitest.Must(wire.Append(nil, m)))).(*wire.GetRosters)
	})
	return func(server *cert.Verifier) (fetched int, err error) {
		err = source.Exchange(func() (wire.Message, error) {
			reply := follow.Of(server).Reply(request)
			request, fetched = nil, fetched+len(reply.Changes)
			return reply, nil
		})
		if request != nil {
			err = errors.New("a reply is left unread")
		}
		return fetched, cmp.Or(err, mirror.Forked())
	}
}

func TestASourceBeginsWithAComparison(t *testing.T) {
	c := clitest.NewCeremony()
	server := amended(c, 5)
	if fetched, err := connect(knowing(server))(server); fetched != 2 || err != nil {
		t.Errorf("it fetched %d changes of a chain that it has: %v", fetched, err)
	}
	if _, err := connect(knowing(rival(c, 8)))(server); !errors.Is(err, cert.ErrForked) {
		t.Errorf("the fork gives %v", err)
	}
}

// The mirror and its upstream agree at first. A forger then takes the mirror beyond the end of the true chain, so that a
// request for newer changes would bring nothing.
func TestASourceShowsUpAForgedBranchThatIsLongerThanTheTrueOne(t *testing.T) {
	c := clitest.NewCeremony()
	c.Amend()
	mirror := cert.NewVerifier(c.V.Genesis())
	ask := connect(mirror)
	for _, want := range []int{1, 0} {
		if fetched, err := ask(c.V); fetched != want || err != nil {
			t.Fatalf("it fetched %d changes, and should have %d: %v", fetched, want, err)
		}
	}
	clitest.Must(0, mirror.Follow(rival(c, 4).Changes(0)...))
	if _, err := ask(amended(c, 2)); !errors.Is(err, cert.ErrForked) {
		t.Errorf("the fork gives %v", err)
	}
}

// An operator announces each change by itself, and one that follows another branch says nothing to a Verifier without the change before it.
func TestASourceShowsUpAForgedBranchAfterALaggardHasAnnouncedTheTrueOne(t *testing.T) {
	c := clitest.NewCeremony()
	mirror, laggard := knowing(rival(c, 2)), knowing(c.V)
	var request *wire.GetRosters
	source := follow.Of(mirror).Source(func(m wire.Message) { request = m.(*wire.GetRosters) })
	ask := func() {
		clitest.Must(0, source.Exchange(func() (wire.Message, error) { return follow.Of(laggard).Reply(request), nil }))
	}
	ask()
	for _, change := range amended(c, 2).Changes(1) {
		clitest.Must(0, laggard.Follow(change))
		_ = source.Take(&wire.Rosters{Changes: []*cert.Certified{change}})
	}
	if ask(); !errors.Is(mirror.Forked(), cert.ErrForked) {
		t.Error("the mirror goes on with the forged branch")
	}
}

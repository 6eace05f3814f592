package cli

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestWatchReportsAVersionThatWasGivenUp(t *testing.T) {
	claim := func() *record.Record {
		key := record.GenerateKey()
		r, err := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(record.Digest{}, nil, key)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	mine := claim()
	for now, lines := range map[*record.Record]int{mine: 0, nil: 1, claim(): 2} {
		var output strings.Builder
		a, w := &app{stdout: &output}, &watched{name: "a.ark", started: true, version: 1, last: mine}
		for range 2 {
			if err := a.reportVersions(t.Context(), nil, w, now); err != nil {
				t.Fatal(err)
			}
		}
		if got := output.String(); strings.Count(got, "a.ark version 1") != lines || strings.Contains(got, "given up") != (lines > 0) {
			t.Errorf("want %d reports, got %q", lines, got)
		}
	}
}

// A ceremony is a registry of four, whose keys the test holds.
type ceremony struct {
	v             *cert.Verifier
	keys, offline []record.PrivateKey
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newCeremony() *ceremony {
	c := new(ceremony)
	var operators []roster.Operator
	for seat := range 4 {
		c.keys, c.offline = append(c.keys, record.GenerateKey()), append(c.offline, record.GenerateKey())
		operators = append(operators, roster.Operator{
			Key: c.keys[seat].Public(), SealingKey: roster.SealingKeyOf(c.keys[seat]), OfflineKey: c.offline[seat].Public(), Addrs: []string{"a:1"},
		})
	}
	c.v = cert.NewVerifier(&roster.Genesis{Roster: must(roster.New("test", operators))})
	return c
}

// plan returns an unsigned rescue of the newest roster.
func (c *ceremony) plan() *plan {
	next := must(c.v.Roster().Rescue(c.v.Roster().Operators))
	return newPlan(c.v, &rescue.Plan{
		Roster: next, Restarts: make([]cert.Restart, 1), Carried: [][]*record.Record{{next.Record}}, Accounts: []rescue.Account{{Surveyed: c.v.Size().All()}},
	})
}

// amend certifies an ordinary change.
func (c *ceremony) amend() {
	current := c.v.Roster()
	change := must(must(current.Amend(current.Rules)).Sign(c.v.ID(), current.Record, c.offline...))
	q := &cert.Quorum{Entry: cert.EarlyEntry(change)}
	for seat, key := range c.keys[:3] {
		header := cert.Header{Roster: current.Version(), Seat: seat}
		q.Members = append(q.Members, cert.NewBatch(c.v.ID(), key, header, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	must(0, c.v.Follow(&cert.Certified{Record: change, Certificate: q}))
}

// Liars keep back their signatures of one plan, and then show a change that they had hidden. They could complete both plans.
func TestAKeySignsNoSecondRescueUntilThereHasBeenOne(t *testing.T) {
	a := &app{home: t.TempDir()}
	c := newCeremony()
	must(0, a.signPlanWith(c.plan(), c.offline[0]))
	c.amend()
	second := c.plan()
	if err := a.signPlanWith(second, c.offline[0]); exitCode(err) != exitRefused {
		t.Errorf("signing a rescue of a later roster: %v", err)
	}

	for _, key := range c.offline[1:] {
		must(0, a.signPlanWith(second, key))
	}
	must(0, second.follow())
	if err := a.signPlanWith(c.plan(), c.offline[0]); err != nil {
		t.Errorf("signing the rescue after one that happened: %v", err)
	}
}

// The signatures do not cover the records in the file, and those of the first copy are the ones that are used.
func TestACopyOfAPlanWithOtherRecordsIsNamed(t *testing.T) {
	t.Chdir(t.TempDir())
	c := newCeremony()
	p := c.plan()
	must(0, files.WriteJSON(files.Create, "honest", p))
	p.Carried[0] = nil
	must(0, files.WriteJSON(files.Create, "altered", p))
	if _, err := readPlans(c.v, "altered", "honest"); err == nil || !strings.Contains(err.Error(), "altered") {
		t.Errorf("pooling them: %v", err)
	}
}

// Five who have lost everything and four liars are nine surveys and nine keys. The liars could then choose the checkpoint.
func TestAPlanThatRestsOnTooFewLogsSaysSo(t *testing.T) {
	p := newCeremony().plan()
	for remembered, warned := range map[roster.Set]bool{0b1: true, 0b11: false} {
		var output strings.Builder
		p.Accounts[0].Remembered = remembered
		(&app{stdout: &output}).reportPlan(p, "plan")
		if strings.Contains(output.String(), "could all be liars") != warned {
			t.Errorf("with %d logs of 4:\n%s", remembered.Len(), &output)
		}
	}
}

package govern

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// unsignedPlan returns an unsigned rescue of the newest roster.
func unsignedPlan(c *clitest.Ceremony) *plan {
	next := clitest.Must(c.V.Roster().Rescue(c.V.Roster().Operators))
	return newPlan(c.V, &rescue.Plan{
		Roster: next, Restarts: make([]cert.Restart, 1), Carried: [][]*record.Record{{next.Record}}, Accounts: []rescue.Account{{Surveyed: c.V.Size().All()}},
	})
}

// Liars keep back their signatures of one plan, and then show a change that they had hidden. They could complete both plans.
func TestAKeySignsNoSecondRescueUntilThereHasBeenOne(t *testing.T) {
	a := New(&home.Home{Dir: t.TempDir(), Shell: &shell.Shell{}})
	c := clitest.NewCeremony()
	clitest.Must(0, a.signPlanWith(unsignedPlan(c), c.Offline[0]))
	c.Amend()
	second := unsignedPlan(c)
	if err := a.signPlanWith(second, c.Offline[0]); exit.Of(err) != exit.Refused {
		t.Errorf("signing a rescue of a later roster: %v", err)
	}

	for _, key := range c.Offline[1:] {
		clitest.Must(0, a.signPlanWith(second, key))
	}
	clitest.Must(0, second.follow())
	if err := a.signPlanWith(unsignedPlan(c), c.Offline[0]); err != nil {
		t.Errorf("signing the rescue after one that happened: %v", err)
	}
}

// The signatures do not cover the records in the file, and those of the first copy are the ones that are used.
func TestACopyOfAPlanWithOtherRecordsIsNamed(t *testing.T) {
	t.Chdir(t.TempDir())
	c := clitest.NewCeremony()
	p := unsignedPlan(c)
	clitest.Must(0, files.WriteJSON(files.Create, "honest", p))
	p.Carried[0] = nil
	clitest.Must(0, files.WriteJSON(files.Create, "altered", p))
	if _, err := readPlans(c.V, "altered", "honest"); err == nil || !strings.Contains(err.Error(), "altered") {
		t.Errorf("pooling them: %v", err)
	}
}

// Five who have lost everything and four liars are nine surveys and nine keys. The liars could then choose the checkpoint.
func TestAPlanThatRestsOnTooFewLogsSaysSo(t *testing.T) {
	p := unsignedPlan(clitest.NewCeremony())
	for remembered, warned := range map[roster.Set]bool{0b1: true, 0b11: false} {
		var output strings.Builder
		p.Accounts[0].Remembered = remembered
		New(&home.Home{Shell: &shell.Shell{Stdout: &output}}).reportPlan(p, "plan")
		if strings.Contains(output.String(), "could all be liars") != warned {
			t.Errorf("with %d logs of 4:\n%s", remembered.Len(), &output)
		}
	}
}

package read

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

// followUntil runs "ark audit --follow" until it fails or has said some text. It calls begun after the first report.
func followUntil(u *clitest.User, begun func(), text string) (string, error) {
	ctx, stop := context.WithTimeout(u.Context(), 2*time.Minute)
	defer stop()
	output := &clitest.TriggeredOutput{Text: "is sound"}
	output.Act = func() {
		output.Text, output.Act = text, stop
		begun()
	}
	err := u.Run(ctx, output, "audit", "--follow", "--every", "50ms")
	if err == nil && !strings.Contains(output.String(), text) {
		u.Fatalf("it did not say %q:\n%s", text, output)
	}
	return output.String(), err
}

func TestAFollowingAuditChecksOnlyWhatIsNew(t *testing.T) {
	u := clitest.NewUser(t)
	for _, name := range []string{"a", "b", "c"} {
		u.Want(exit.OK, "claim", name)
	}
	auditUntil(u, "3 names")
	claim := func(name string) func() { return func() { u.Elsewhere().Want(exit.OK, "claim", name) } }
	clitest.Must(followUntil(u, claim("d"), "4 names, 1 records"))
	if output := clitest.Must(followUntil(u, claim("e"), "5 names, 1 records")); !strings.Contains(output, "4 names, 0 records") || strings.Contains(output, "again") {
		t.Errorf("after a restart:\n%s", output)
	}

	u.Cluster.Stop(0)
	u.Want(exit.OK, "claim", "shop")
	auditUntil(u, "6 names")
	clitest.Must(followUntil(u, func() { u.Rescued("shop") }, "RESCUE"))
}

func TestACopyThatIsInUseIsNoFaultOfTheRegistry(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "a")
	clitest.Must(followUntil(u, func() {
		u.Want(exit.Error, "audit", "--follow")
		u.Elsewhere().Want(exit.OK, "claim", "b")
	}, "2 names"))
}

func TestAFollowingAuditNoticesASecondHistory(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	auditUntil(u, "1 names")
	output, err := followUntil(u, func() {
		refound(u)
		c, thief := u.Cluster.Client(), record.GenerateKey()
		clitest.Must(c.Claim(t.Context(), "shop", record.Sole(thief.Public()), nil, thief))
	}, "nothing")
	if exit.Of(err) != exit.Invalid || !strings.Contains(fmt.Sprint(err), "SECOND HISTORY") {
		t.Errorf("%v\n%s", err, output)
	}
}

package read

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/record"
)

// refound has all the operators begin again from empty disks, with the same keys.
func refound(u *clitest.User) {
	seats := []int{0, 1, 2, 3}
	for _, seat := range seats {
		u.Cluster.Wipe(seat)
		clitest.Must(0, operator.Init(u.Cluster.Disks[seat][0]))
	}
	u.Cluster.Vouch(seats...)
	u.Cluster.Restart(seats...)
	clitest.Must(0, u.Cluster.AwaitLive(u.Context()))
}

// auditUntil audits until the output has some text, since a write takes a moment to reach the ledger.
func auditUntil(u *clitest.User, text string) (exit.Code, string) {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if code, output := u.Ark("audit"); strings.Contains(output, text) {
			return code, output
		} else if time.Since(began) > time.Minute {
			u.Fatalf("no audit says %q:\n%s", text, output)
		}
	}
}

func pathIn(output, pattern string) string {
	return regexp.MustCompile(`\S+` + pattern).FindString(output)
}

func TestAnAuditAndALookupNoticeARegistryThatHasBegunAgain(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	auditUntil(u, "1 names")
	auditUntil(u, "It extends checkpoint")

	refound(u)
	if output := u.Want(exit.Invalid, "lookup", "shop"); !strings.Contains(output, "CONTRADICTION") {
		t.Errorf("the name is free again, and a lookup says:\n%s", output)
	}
	c, thief := u.Cluster.Client(), record.GenerateKey()
	stolen := clitest.Must(c.Claim(t.Context(), "shop", record.Sole(thief.Public()), nil, thief)).Certified.Record
	for version := range 3 {
		output := u.Want(exit.Invalid, "lookup", "shop")
		u.Want(exit.OK, "verify", "--offline", pathIn(output, `rival-\w+\.cert`))
		both := u.Want(exit.Invalid, "verify", "--offline", pathIn(output, `/1\.cert`), pathIn(output, `rival-\w+\.cert`))
		if !strings.Contains(both, "cannot happen") {
			t.Errorf("the two certificates show nothing:\n%s", both)
		}
		stolen = clitest.Must(c.Set(t.Context(), stolen, fmt.Append(nil, "; ", version), thief)).Certified.Record
	}
	u.Elsewhere().Want(exit.OK, "lookup", "shop")
	auditUntil(u.Elsewhere(), "4 records")
	for range 2 {
		output := u.Want(exit.Invalid, "audit")
		if verdict := u.Elsewhere().Want(exit.OK, "verify", pathIn(output, `fork-\S+\.pem`)); !strings.Contains(verdict, "two histories") {
			t.Errorf("%s\n%s", output, verdict)
		}
	}
}

func TestAnAuditReportsARescueAsOne(t *testing.T) {
	u := clitest.NewUser(t)
	u.Cluster.Stop(0)
	u.Want(exit.OK, "claim", "shop")
	auditUntil(u, "1 names")
	u.Rescued("shop")
	code, output := auditUntil(u, "RESCUE")
	if code != exit.OK || !strings.Contains(output, "given up 1 page") {
		t.Errorf("exit code %d:\n%s", code, output)
	}
	if output := u.Want(exit.OK, "audit"); !strings.Contains(output, "It extends") {
		t.Errorf("the next audit says:\n%s", output)
	}
	if output := u.Want(exit.OK, "lookup", "shop"); !strings.Contains(output, "A rescue has lost that write") {
		t.Errorf("a stranger has the name, and a lookup says:\n%s", output)
	}
}

// history makes the directory "data" afresh, with a checkpoint for each record.
func history(d *clitest.Desk, records ...*record.Record) {
	clitest.Must(0, os.RemoveAll("data"))
	for _, r := range records {
		d.Commit(r)
	}
}

func TestALongerHistoryMustBeginWithTheOneThatWasAudited(t *testing.T) {
	d := clitest.NewDesk(t)
	var r []*record.Record
	for i := range 7 {
		claim, _ := d.Versions(fmt.Sprint("n", i, ".ark"))
		r = append(r, claim)
	}
	want := func(code exit.Code, text string, args ...string) string {
		t.Helper()
		output, err := d.Ark(args...)
		got := exit.OK
		if err != nil {
			got, output = exit.Of(err), output+err.Error()
		}
		if got != code || !strings.Contains(output, text) {
			t.Fatalf("ark %s should say %q:\n%s", args, text, output)
		}
		return output
	}
	history(d, r[0], r[1], r[2])
	want(exit.OK, "is sound", "audit", "data")
	history(d, r[0])
	want(exit.OK, "older than checkpoint 3", "audit", "data")

	history(d, r[0], r[6], r[2], r[3], r[4], r[5]) // Only the proof ties checkpoint 6 to 3.
	evidence := pathIn(want(exit.Invalid, "SECOND HISTORY", "audit", "data"), `fork-\S+\.pem`)
	want(exit.OK, "Checkpoints 3 and 6 are both certified", "verify", evidence)

	history(d, r[:6]...)
	want(exit.OK, `"after": 3`, "audit", "data", "--json")
	note := clitest.Must(filepath.Glob("home/*/last-audit-0"))[0]
	text := clitest.Must(os.ReadFile(note))
	text[40] ^= 1
	clitest.Must(0, os.WriteFile(note, text, 0o600))
	want(exit.Error, "is damaged", "audit", "data")
}

package own

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

func TestEachCommandOfAJobIsMadeOnceOnAnyMachine(t *testing.T) {
	u := clitest.NewUser(t)
	script := []string{
		"claim shop", "add shop www A 192.0.2.1", "add shop mail A 192.0.2.2", "remove shop www", "revert shop",
		"set shop ;text --force", "release shop --yes", "claim shop ;again",
	}
	for _, home := range []*clitest.User{u, u, u.Elsewhere()} {
		for i, command := range script {
			said := home.Want(exit.OK, strings.Fields(command+" --job nightly")...)
			if !strings.Contains(said, fmt.Sprintf("Saved: shop.ark version %d.", i+1)) {
				t.Errorf("%s says:\n%s", command, said)
			}
		}
	}
	u.WantVersion(u.Cluster.Client(), uint64(len(script)))
	u.Want(exit.Usage, "add", "shop", "www A 192.0.2.1", "--job", "") // A script has failed to set its variable.
}

func TestAJobTellsApartChangesWithTheSameArguments(t *testing.T) {
	u := clitest.NewLoneUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1", "mail A 192.0.2.2")
	old, next := dnstest.NewIdentity(t, "shop.ark", nil), dnstest.NewIdentity(t, "shop.ark", nil)
	file, zone := u.File("site.crt"), u.File("shop.zone")
	writeText(zone, "www CNAME example.com\n") // It gets a final dot, unless it is raw.
	steps := []struct{ certificate, editor, command string }{
		{old.CertPath, "", "pin shop " + file},
		{next.CertPath, "", "pin shop " + file + " --next"},
		{next.CertPath, "", "pin shop " + file},
		{next.CertPath, "", "pin shop " + file + " --host mail"},
		{next.CertPath, "", "pin shop " + file + " --host mail --port 25"},
		{next.CertPath, "sed -i s/192.0.2.1/192.0.2.3/", "edit shop"},
		{next.CertPath, "sed -i s/192.0.2.2/192.0.2.4/", "edit shop"},
		{next.CertPath, "", "set shop --force --file " + zone},
		{next.CertPath, "", "set shop --force --file " + zone + " --raw"},
	}
	for _, home := range []*clitest.User{u, u.Elsewhere()} {
		for i, step := range steps {
			writeText(file, string(clitest.Must(os.ReadFile(step.certificate))))
			t.Setenv("VISUAL", step.editor)
			said := home.Want(exit.OK, strings.Fields(step.command+" --job nightly")...)
			if !strings.Contains(said, fmt.Sprintf("Saved: shop.ark version %d.", i+2)) {
				t.Errorf("%v says:\n%s", step, said)
			}
		}
	}
}

func TestATokenNamesOneRecordAcrossARescue(t *testing.T) {
	token := func(u *clitest.User) string {
		var shown struct{ Record struct{ Token string } }
		said := u.Elsewhere().Want(exit.OK, "lookup", "shop", "--json")
		clitest.Must(0, json.Unmarshal([]byte(said[strings.Index(said, "{"):]), &shown))
		return shown.Record.Token
	}
	var lost string
	u := losing(t, func(u *clitest.User) {
		u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
		lost = token(u)
	})
	u.SetElsewhere("mail A 192.0.2.2\n")
	present, other := token(u), u.Elsewhere()
	for _, malformed := range []string{"2-", "2-abc", present + "00", "2-0000000000000000"} {
		if code, said := other.Ark("set", "shop", "; new", "--from", malformed); code == exit.OK || !strings.Contains(said, "token") {
			t.Errorf("--from %s exits with %d:\n%s", malformed, code, said)
		}
	}
	other.Want(exit.Lost, "set", "shop", "; new", "--from", lost)
	other.Want(exit.OK, "set", "shop", "; new", "--from", present)
	other.Want(exit.Duplicate, "set", "shop", "; new", "--from", present)
	other.Want(exit.Lost, "set", "shop", "; new", "--from", lost)
}

func TestBeforeTheAmendmentALockHoldsOrIsRefused(t *testing.T) {
	u := clitest.NewUserBeforeAmendment(t)
	u.Want(exit.OK, "claim", "shop")
	rival, lock := u.Elsewhere(), []string{"set", "shop", "; locked", "--from", "1"}
	output := &clitest.TriggeredOutput{Text: "+ ; locked", Act: func() { rival.Want(exit.OK, lock...) }}
	if err := u.Run(t.Context(), output, lock...); exit.Of(err) != exit.Duplicate {
		t.Errorf("the second writer ends with %v:\n%s", err, output)
	}
	keepKeyInAgent(u)
	for _, flag := range []string{"--job=j", "--from=2"} {
		if said := u.Want(exit.Refused, "add", "shop", "www A 192.0.2.1", flag); !strings.Contains(said, "--revision 3") {
			t.Errorf("%s does not name the amendment:\n%s", flag, said)
		}
	}
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	u.Want(exit.OK, "release", "shop", "--yes")
	u.Want(exit.OK, "claim", "shop", "--from", "4")
}

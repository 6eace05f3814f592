package own

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

func TestARepeatedAppointmentIsFoundAfterTheManagerHasWritten(t *testing.T) {
	u := clitest.NewUser(t)
	keepKeyInAgent(u)
	for _, name := range []string{"shop", "plan", "other-plan"} {
		u.Want(exit.OK, "claim", name)
	}
	appoint := []string{"appoint", "shop", "plan", "--from", "1"}
	u.LeavePending(appoint...)
	u.Want(exit.OK, "add", "plan", "www A 192.0.2.1")
	u.Want(exit.Lost, "appoint", "shop", "other-plan", "--from", "1")
	u.Want(exit.OK, appoint...)
	u.Want(exit.Duplicate, appoint...)
}

func TestAManagerOutlastsAChangeOfKeysButNotASale(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "keygen", u.File("new.key"))
	u.Want(exit.OK, "claim", "plan", "www A 192.0.2.80")
	for _, name := range []string{"rekeyed", "sold", "listed"} {
		u.Want(exit.OK, "claim", name)
		u.Want(exit.OK, "appoint", name, "plan")
	}
	u.Want(exit.OK, "request", "sold", "--key", u.File("new.key"), "--out", u.File("request"))
	sale := []string{"transfer", "sold", "--request", u.File("request"), "--yes"}
	u.Want(exit.OK, sale...)
	u.Want(exit.OK, "transfer", "rekeyed", "--to", u.File("new.pub"), "--yes")
	u.Want(exit.OK, "bulk", "transfer", writeText(u.File("names"), "listed\n"), "--to", record.GenerateKey().Public().Checksummed(), "--unproven", "--yes")

	u.Want(exit.OK, "set", "plan", "www A 192.0.2.66")
	for name, address := range map[string]string{"rekeyed": "192.0.2.66", "sold": "192.0.2.80", "listed": "192.0.2.80"} {
		if output := u.Want(exit.OK, "lookup", name); !strings.Contains(output, address) || strings.Contains(output, "$INCLUDE") != (name == "rekeyed") {
			t.Errorf("%s should have the address %s:\n%s", name, address, output)
		}
	}
	u.Want(exit.OK, sale...)
	u.Want(exit.Duplicate, append(sale, "--from", "2")...)
}

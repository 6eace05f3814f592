package own

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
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

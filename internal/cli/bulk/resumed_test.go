package bulk

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// The second row needs a history, which no server gives.
func TestAResumedJobThatCannotBeCheckedDoesNotSayThatNothingHasChanged(t *testing.T) {
	u := clitest.NewUser(t)
	run(u, exit.OK, "claim", "blog\nshop\n")
	u.SetElsewhere("; a\n")
	u.SetElsewhere("; b\n")
	u.Want(exit.OK, "keygen", u.File("bob.key"))
	flags := []string{"--to", u.File("bob.pub"), "--yes", "--job", "j"}
	run(u, exit.OK, "transfer", "blog\n", flags...)
	u.Withholding.Store(new(func() {}))
	run(u, exit.Unknown, "transfer", "blog\nshop\n", append(flags, "--timeout", "2s")...)
}

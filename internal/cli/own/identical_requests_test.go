package own

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestOfTwoRunsThatSignOneRecordInAnAgentOnlyOneIsToldSaved(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	rival, lock := u.Elsewhere(), []string{"set", "shop", "--raw", "locked", "--from", "1"}
	keepKeyInAgent(u)
	keepKeyInAgent(rival)
	output := &clitest.TriggeredOutput{Text: "+ locked", Act: func() { rival.Want(exit.OK, lock...) }}
	if u.Run(t.Context(), output, lock...) == nil {
		t.Error(`both runs are told "Saved"`)
	}
}

func TestAnAgentsClaimThatIsOvertakenInItsFirstRunIsToldSaved(t *testing.T) {
	u := clitest.NewUser(t)
	keepKeyInAgent(u)
	overtakeClaim(u, overtakings["edited"].change)
	u.Want(exit.OK, "claim", "shop")
}

func TestAVersionThatWasReadInAnotherHomeBeforeARescueIsNotMistakenForItsSuccessor(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	awaitCheckpoint(u)
	giveUp(u, func() { u.Want(exit.OK, "add", "shop", "www A 192.0.2.1") })
	u.SetElsewhere("mail A 192.0.2.2\n")
	u.Elsewhere().Want(exit.Lost, "set", "shop", "www A 192.0.2.3", "--from", "2")
}

package own

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// A seat knows a repeated claim only by its envelope, and bills each that it takes during a draw.
func TestASponsorsClaimThatIsRunAgainTravelsInTheSameEnvelope(t *testing.T) {
	u := clitest.NewUser(t)
	sponsor := []string{"--sponsor", u.File("owner.key"), "--sponsor-seats", "0"}
	for _, command := range [][]string{{"claim", "shop"}, {"bulk", "claim", writeText(u.File("names"), "blog\n"), "--job", "j"}} {
		u.LeavePending(append(command, sponsor...)...)
		u.Want(exit.OK, append(command, sponsor...)...)
	}
	u.Want(exit.OK, "list")
	envelopes := 0
	for range u.Envelopes.Range {
		envelopes++
	}
	if envelopes != 2 {
		t.Errorf("two claims have travelled in %d envelopes", envelopes)
	}
}

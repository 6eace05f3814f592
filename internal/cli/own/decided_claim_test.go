package own

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestTheWinnerOfAnInterruptedClaimNeedsNoAllowance(t *testing.T) {
	u := clitest.NewUserAtOpening(t, roster.Opening{ClaimsPerDay: 1, ClaimsBurst: 1})
	u.LeavePending("claim", "shop")
	c, crowd := u.Cluster.Client(), record.GenerateKey()
	clitest.Must(c.Save(t.Context(), pendingRecord(u)))
	for i := 0; ; i++ {
		if _, err := c.Claim(t.Context(), fmt.Sprint("name", i), record.Sole(crowd.Public()), nil, crowd); errors.Is(err, client.ErrNoAllowance) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if output := u.Want(exit.OK, "claim", "shop"); !strings.Contains(output, "Saved: shop.ark version 1") {
		t.Error(output)
	}
	if output := u.Elsewhere().Want(exit.OK, "claim", "shop"); !strings.Contains(output, "Nothing to do") {
		t.Error(output)
	}
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.1")
}

// Each envelope that a seat takes is paid for.
func TestAClaimThatHasAnOutcomeIsNotSentAgain(t *testing.T) {
	for _, place := range []string{"a file", "an agent"} {
		t.Run("with a key in "+place, func(t *testing.T) {
			u := clitest.NewUser(t)
			if place == "an agent" {
				keepKeyInAgent(u)
			}
			u.LeavePending("claim", "shop")
			u.LeavePending("claim", "lost")
			c, rival := u.Cluster.Client(), record.GenerateKey()
			clitest.Must(c.Save(t.Context(), pendingRecord(u)))
			clitest.Must(c.Claim(t.Context(), "lost", record.Sole(rival.Public()), nil, rival))
			c.Close()
			u.Dropping.Store(new(func() bool { t.Error("a claim has been sent"); return false }))
			u.Want(exit.OK, "claim", "shop")
			u.Want(exit.OK, "claim", "shop")
			u.Want(exit.Lost, "claim", "lost")
		})
	}
}

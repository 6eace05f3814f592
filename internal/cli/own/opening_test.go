package own

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/roster"
)

const year2100 = 4_102_444_800

func TestAClaimBeforeTheOpeningIsRefusedWithTheTime(t *testing.T) {
	u := clitest.NewUserAtOpening(t, roster.Opening{OpensAt: year2100, DrawUntil: year2100, DrawCheckpoints: 1, ClaimsPerDay: 1, ClaimsBurst: 1})
	u.Dropping.Store(new(func() bool { t.Error("a claim has left"); return true }))
	clitest.Must(0, os.WriteFile(u.File("names"), []byte("shop\nother\n"), 0o600))
	for _, command := range [][]string{{"claim", "shop"}, {"bulk", "claim", u.File("names")}, {"claim", "shop"}} {
		if output := u.Want(exit.Closed, command...); !strings.Contains(output, "before 2100-01-01 00:00:00 UTC") || !strings.Contains(output, "--wait") {
			t.Error(output)
		}
	}
}

func TestClaimsGoOnUntilEverySeatHasRunOut(t *testing.T) {
	u := clitest.NewUserAtOpening(t, roster.Opening{ClaimsPerDay: 1, ClaimsBurst: 1})
	u.Want(exit.OK, "claim", "shop", "--wait")
	code, output := exit.OK, ""
	for i := 0; i < 4 && code == exit.OK; i++ { // A hedge may have two seats pay for one claim.
		code, output = u.Ark("claim", fmt.Sprint("name", i))
	}
	if code != exit.Rationed {
		t.Errorf("the last ends with %d: %s", code, output)
	}
	u.Want(exit.OK, "set", "shop", "; updates are free")
}

func TestALoserCanCheckTheDrawLater(t *testing.T) { checkDraw(t, false) }

func TestALoserCanCheckTheDrawForAReleasedName(t *testing.T) { checkDraw(t, true) }

func checkDraw(t *testing.T, isReleased bool) {
	u := clitest.NewUserAtOpening(t, roster.Opening{DrawUntil: year2100, DrawCheckpoints: 3, ClaimsPerDay: 100, ClaimsBurst: 100})
	u.Want(exit.OK, "keygen", u.File("rival.key"))
	told := regexp.MustCompile(`(Under the lot .*)\n.*could not have won.*\n.*ark verify --draw (.*)`)
	var found []string
	for race := 0; found == nil; race++ { // The end of a window may come between the two claims.
		if race == 10 {
			t.Fatal("no loser is shown a lot")
		}
		if isReleased {
			u.Want(exit.OK, "claim", fmt.Sprint("prize", race))
			u.Want(exit.OK, "release", fmt.Sprint("prize", race), "--yes")
			u.Want(exit.OK, "claim", fmt.Sprint("other", race)) // A draw later, claims need not name the release.
		}
		var claims sync.WaitGroup
		var outputs [2]string
		for i, key := range []string{"owner.key", "rival.key"} {
			other := u.Elsewhere()
			claims.Go(func() { _, outputs[i] = other.Ark("claim", fmt.Sprint("prize", race), "--key", u.File(key)) })
		}
		claims.Wait()
		found = told.FindStringSubmatch(outputs[0] + outputs[1])
	}
	if output := u.Want(exit.OK, "verify", "--draw", found[2]); !strings.Contains(output, found[1]) {
		t.Error(output)
	}
	u.Want(exit.Invalid, "verify", found[2])
	u.Want(exit.Invalid, "verify", "--draw", u.File("genesis.json"))
}

func TestAWaitingClaimWarnsOnce(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "hoster")
	if said := u.Want(exit.OK, "claim", "shop", "@ NS ns.hoster.ark.", "--wait"); strings.Count(said, "no address") != 1 {
		t.Error(said)
	}
}

func TestAClaimThatHasWaitedDelegatesToNoNameThatWasReleasedMeanwhile(t *testing.T) {
	for _, how := range []string{"wait", "bulk", "at"} {
		t.Run(how, func(t *testing.T) {
			const line = "@ NS ns.hoster.ark."
			u := clitest.NewUser(t)
			u.Want(exit.OK, "claim", "hoster")
			c := u.Cluster.Client()
			setOpening := func(opening roster.Opening) {
				present := c.Verifier().Roster()
				rules, next := present.Rules, present.Record.Next()
				rules.Opening = opening
				next.Data = clitest.Must(roster.NewWithRules("test", rules, present.Operators)).Record.Data
				signed := clitest.Must(next.Sign(u.Cluster.Genesis.ID(), present.Record, u.Cluster.OfflineKeys...))
				dnstest.Eventually(t, "the rules change", func() bool { _, err := c.ChangeRoster(t.Context(), signed); return err == nil })
			}
			command := []string{"claim", "shop", line, "--at", "+6s"}
			if how != "at" {
				setOpening(roster.Opening{OpensAt: time.Now().Unix() + 30, DrawUntil: year2100, DrawCheckpoints: 1, ClaimsPerDay: 10, ClaimsBurst: 10})
				command = []string{"claim", "shop", line, "--wait"}
			}
			if how == "bulk" {
				clitest.Must(0, os.WriteFile(u.File("names.csv"), []byte("name,data\nshop,"+line+"\n"), 0o600))
				command = []string{"bulk", "claim", u.File("names.csv"), "--wait"}
			}
			output := &clitest.TriggeredOutput{Text: "keep this running", Act: func() {
				u.Elsewhere().Want(exit.OK, "release", "hoster", "--from", "1", "--yes")
				if how != "at" {
					setOpening(roster.Opening{})
				}
			}}
			err := u.Run(t.Context(), output, command...)
			if how == "at" { // It was signed, and so pinned, before the release.
				if shown := u.Want(exit.OK, "lookup", "shop"); err != nil || !strings.Contains(shown, "has lapsed") {
					t.Errorf("the claim ends with %v, and the name is:\n%s", err, shown)
				}
				return
			}
			if said := fmt.Sprint(output, err); exit.Of(err) != exit.Usage || !strings.Contains(said, "hoster.ark") {
				t.Errorf("exit code %d: %s", exit.Of(err), said)
			}
			u.Want(exit.NoOwner, "lookup", "shop")
		})
	}
}

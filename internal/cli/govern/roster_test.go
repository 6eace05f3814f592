package govern

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/roster"
)

// People choose an operator by its name, and evidence shows only that.
func TestANewcomerCannotHaveTheNameOfAnotherSeat(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "keygen", u.File("operator.key"))
	u.Want(exit.OK, "keygen", u.File("offline.key"))
	u.Want(exit.OK, "operator", "seat", "--name", "operator-1", "--country", "NO", "--addr", "192.0.2.1:7000",
		"--key", u.File("operator.key"), "--offline-key", u.File("offline.pub"), "--out", u.File("seat.json"))
	propose := []string{"roster", "propose", u.File("seat.json"), "--out", u.File("change.json"), "--replace"}
	if output := u.Want(exit.Usage, append(propose, "operator-2")...); !strings.Contains(output, "already an operator called") {
		t.Error(output)
	}
	u.Want(exit.OK, append(propose, "operator-1")...)
}

func TestARescueCannotGiveTwoSeatsOneName(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "keygen", u.File("operator.key"))
	u.Want(exit.OK, "keygen", u.File("offline.key"))
	u.Want(exit.OK, "operator", "seat", "--name", "operator-1", "--country", "NO", "--addr", "192.0.2.1:7000",
		"--key", u.File("operator.key"), "--offline-key", u.File("offline.pub"), "--out", u.File("seat.json"))
	for leaving, want := range map[string]bool{"operator-1": true, "operator-2": false} {
		if _, err := replaceSeats(u.Cluster.Genesis.Roster, []string{leaving + "=" + u.File("seat.json")}); (err == nil) != want {
			t.Errorf("in the place of %s: %v", leaving, err)
		}
	}
}

// With a liar called "3" in seat 2, both of these mean that seat. The rescue would leave seat 3 as it is, and drop a newcomer.
func TestARescueCannotReplaceOneSeatTwice(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "keygen", u.File("operator.key"))
	u.Want(exit.OK, "keygen", u.File("offline.key"))
	u.Want(exit.OK, "operator", "seat", "--name", "norway", "--country", "NO", "--addr", "192.0.2.1:7000",
		"--key", u.File("operator.key"), "--offline-key", u.File("offline.pub"), "--out", u.File("seat.json"))
	r := &roster.Roster{Operators: []roster.Operator{{Name: "chile"}, {Name: "japan"}, {Name: "3"}, {Name: "kenya"}}}
	if _, err := replaceSeats(r, []string{"2=" + u.File("seat.json"), "3=" + u.File("seat.json")}); exit.Of(err) != exit.Usage {
		t.Errorf("it ends with %v", err)
	}
}

// A liar chooses its own name, and must not be able to have another operator replaced in its stead.
func TestTheOperatorThatIsNamedIsTheOneThatLeaves(t *testing.T) {
	r := &roster.Roster{Operators: []roster.Operator{{Name: "twin"}, {Name: "twin"}, {Name: "3"}, {Name: "kenya"}}}
	for operator, want := range map[string]int{"3": 2, "1": 1, "kenya": 3} {
		if seat, err := findSeat(r, operator); err != nil || seat != want {
			t.Errorf("%q gives seat %d, %v", operator, seat, err)
		}
	}
	if seat, err := findSeat(r, "twin"); err == nil {
		t.Errorf("a name that two seats have gives seat %d", seat)
	}
}

func TestASignerIsShownTheRulesOfAnOpening(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "roster", "amend", "--opens-at", "2130-01-01 13:00 +01:00", "--draw-until", "+7d", "--claims-per-day", "500", "--out", u.File("change.json"))
	review := u.Want(exit.OK, "roster", "sign", u.File("change.json"), "--review")
	for _, want := range []string{"before 2130-01-01 12:00:00 UTC", "until 2130-01-08 12:00:00 UTC", "12 checkpoints", "500 claims a day"} {
		if !strings.Contains(review, want) {
			t.Errorf("it does not say %q:\n%s", want, review)
		}
	}
}

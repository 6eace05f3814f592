package cli

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/roster"
)

// People choose an operator by its name, and evidence shows only that.
func TestANewcomerCannotHaveTheNameOfAnotherSeat(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "keygen", u.file("operator.key"))
	u.want(exitOK, "keygen", u.file("offline.key"))
	u.want(exitOK, "operator", "seat", "--name", "operator-1", "--country", "NO", "--addr", "192.0.2.1:7000",
		"--key", u.file("operator.key"), "--offline-key", u.file("offline.pub"), "--out", u.file("seat.json"))
	propose := []string{"roster", "propose", u.file("seat.json"), "--out", u.file("change.json"), "--replace"}
	if output := u.want(exitUsage, append(propose, "operator-2")...); !strings.Contains(output, "already an operator called") {
		t.Error(output)
	}
	u.want(exitOK, append(propose, "operator-1")...)
}

func TestARescueCannotGiveTwoSeatsOneName(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "keygen", u.file("operator.key"))
	u.want(exitOK, "keygen", u.file("offline.key"))
	u.want(exitOK, "operator", "seat", "--name", "operator-1", "--country", "NO", "--addr", "192.0.2.1:7000",
		"--key", u.file("operator.key"), "--offline-key", u.file("offline.pub"), "--out", u.file("seat.json"))
	for leaving, want := range map[string]bool{"operator-1": true, "operator-2": false} {
		if _, err := replaceSeats(u.cluster.Genesis.Roster, []string{leaving + "=" + u.file("seat.json")}); (err == nil) != want {
			t.Errorf("in the place of %s: %v", leaving, err)
		}
	}
}

// With a liar called "3" in seat 2, both of these mean that seat. The rescue would leave seat 3 as it is, and drop a newcomer.
func TestARescueCannotReplaceOneSeatTwice(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "keygen", u.file("operator.key"))
	u.want(exitOK, "keygen", u.file("offline.key"))
	u.want(exitOK, "operator", "seat", "--name", "norway", "--country", "NO", "--addr", "192.0.2.1:7000",
		"--key", u.file("operator.key"), "--offline-key", u.file("offline.pub"), "--out", u.file("seat.json"))
	r := &roster.Roster{Operators: []roster.Operator{{Name: "chile"}, {Name: "japan"}, {Name: "3"}, {Name: "kenya"}}}
	if _, err := replaceSeats(r, []string{"2=" + u.file("seat.json"), "3=" + u.file("seat.json")}); exitCode(err) != exitUsage {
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

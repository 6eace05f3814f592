package cli

import (
	"strings"
	"testing"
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

package cli

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestAPrivateLookupDoesNotGiveAFreeNameAway(t *testing.T) {
	u := newUser(t)
	for _, command := range []string{"lookup", "history"} {
		output := u.want(exitUnavailable, command, "wanted", "--private")
		if _, told := u.asked.Load(record.HashName("wanted.ark")); told || !strings.Contains(output, "wanted.ark has never been claimed") {
			t.Errorf("ark %s tells a server the name (%t), and says:\n%s", command, told, output)
		}
	}
	u.want(exitUsage, "lookup", "wanted", "--private", "--allow-stale")

	// A name that was claimed here is shown at once, and one that was claimed elsewhere once it is in a checkpoint.
	u.want(exitOK, "claim", "mine")
	u.want(exitOK, "lookup", "mine", "--private")
	key := record.GenerateKey()
	must(u.cluster.Client().Claim(t.Context(), "theirs", record.Sole(key.Public()), nil, key))
	for code := exitUnavailable; code != exitOK; {
		var output string
		if code, output = u.ark("lookup", "theirs", "--private"); code == exitOK && !strings.Contains(output, "fresh ") || code != exitOK && code != exitUnavailable {
			t.Fatal(output)
		}
	}
}

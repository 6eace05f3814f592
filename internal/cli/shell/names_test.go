package shell

import (
	"errors"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
)

// Any change to a thaw token gives a frozen write up, so a job that moves all of a key's names must pass it over.
func TestOnlyAReleaseTakesAThawToken(t *testing.T) {
	var said strings.Builder
	sh := &Shell{Stderr: &said}
	token := frozen.Rescue{Version: 2, Shards: 1}.Name(frozen.ThawToken("slot", 0))
	if _, err := sh.OwnedName(token); !errors.Is(err, record.ErrBadName) || !strings.Contains(err.Error(), "ark release") {
		t.Errorf("a change of the token gets %v", err)
	}
	if name, err := sh.NameToRelease(token); name != token || err != nil || !strings.Contains(said.String(), "gives up") {
		t.Errorf("its release gets %q and %v, and says %q", name, err, &said)
	}
}

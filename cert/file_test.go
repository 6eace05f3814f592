package cert

import (
	"errors"
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// The vectors call all of these unsupported. A person needs to be told more, since an upgrade cures only a later version.
func TestFilesOfProtocol1AreNamed(t *testing.T) {
	genesis := func(version string) error {
		_, err := roster.ParseGenesis([]byte(strings.Replace(version1Genesis, "ark/genesis/1", "ark/genesis/"+version, 1)))
		return err
	}
	certificate := func(version string) error {
		return new(File).UnmarshalText([]byte(strings.ReplaceAll(version1Certificate, " V1-", " V"+version+"-")))
	}
	for _, read := range []func(version string) error{genesis, certificate} {
		if err := read("1"); !errors.Is(err, record.ErrProtocol1) || !strings.Contains(err.Error(), "is of protocol version 1") {
			t.Error(err)
		}
		if err := read("11"); !errors.Is(err, record.ErrUnsupported) || errors.Is(err, record.ErrProtocol1) {
			t.Error(err)
		}
	}
}

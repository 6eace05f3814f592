package cert

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Such a file may be perfectly good, so it must not be called damaged.
func TestFilesOfAnEarlierOrLaterFormatAreUnsupported(t *testing.T) {
	genesis := func(version string) error {
		_, err := roster.ParseGenesis([]byte(strings.Replace(version1Genesis, "ark/genesis/1", "ark/genesis/"+version, 1)))
		return err
	}
	certificate := func(version string) error {
		return new(File).UnmarshalText([]byte(strings.ReplaceAll(version1Certificate, " V1-", " V"+version+"-")))
	}
	for _, read := range []func(version string) error{genesis, certificate} {
		for _, version := range []string{"1", "11"} {
			if err := read(version); !errors.Is(err, record.ErrUnsupported) || !regexp.MustCompile(`[/V]`+version+`\b`).MatchString(err.Error()) {
				t.Error(err)
			}
		}
	}
}

package read

import (
	"testing"

	"github.com/ark-registry/ark/cert"
)

func TestAChallengeIsAnsweredByNothingButLookups(t *testing.T) {
	answer := []*cert.Lookup{{Nonce: nonceFor("now")}}
	if err := checkChallenge(cert.File{Changes: []*cert.Certified{{}}, Lookups: answer}, "now"); err != nil {
		t.Error(err)
	}
	for kind, file := range map[string]cert.File{
		"a certificate": {Lookups: answer, Certificates: []*cert.Certified{{}}},
		"a dated proof": {Lookups: answer, Dated: []*cert.Dated{{}}},
		"evidence":      {Lookups: answer, Evidence: []*cert.Evidence{{}}},
	} {
		if checkChallenge(file, "now") == nil {
			t.Errorf("%s passes beside a lookup", kind)
		}
	}
}

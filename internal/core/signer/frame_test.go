package signer_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/record"
)

func TestAFrameIsReadWithEachEndingThatABuildHasWritten(t *testing.T) {
	plain, switched := signer.Standing{Roster: 2}, signer.Standing{Roster: 2, Switch: signer.Switch{Roster: 2, Scope: record.Digest{1}}}
	scoped := signer.Standing{Roster: 2, Scope: record.Digest{2}, Outset: record.Digest{3}}
	encode := func(s signer.Standing) []byte { return codec.Append(nil, &signer.Frame{Standing: s}) }
	for name, c := range map[string]struct {
		stored []byte
		want   signer.Standing
	}{
		"none":                     {encode(plain), plain},
		"an epoch that it forgot":  {append(encode(plain), 2, 20), plain},
		"the scope of its roster":  {encode(scoped), scoped},
		"a switch between rosters": {encode(switched), switched},
	} {
		var f signer.Frame
		if err := codec.Decode(c.stored, &f); err != nil || f.Standing != c.want {
			t.Errorf("%s: it stands at %+v: %v", name, f.Standing, err)
		}
	}
}

package record_test

import (
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestANameIsFreeBeforeItsClaimAndAfterItsRelease(t *testing.T) {
	claim := &record.Record{Content: record.Content{Version: 1, Owner: record.Sole(record.GenerateKey().Public())}}
	release := &record.Record{Content: record.Content{Version: 2}}
	for _, test := range []struct {
		newest         *record.Record
		held, released bool
	}{{nil, false, false}, {claim, true, false}, {release, false, true}} {
		if r := test.newest; r.Held() != test.held || r.Free() == test.held || r.Released() != test.released {
			t.Errorf("%+v: held %t, free %t, released %t", r, r.Held(), r.Free(), r.Released())
		}
	}
}

func TestTheSameStateAtAnotherPlaceIsOtherContent(t *testing.T) {
	base := record.Content{Name: "a.ark", Version: 2, Prev: record.Digest{1}, Owner: record.Sole(record.GenerateKey().Public()), Data: []byte("x")}
	for what, test := range map[string]struct {
		change         func(*record.Content)
		state, content bool
	}{
		"nothing": {func(*record.Content) {}, true, true},
		"name":    {func(c *record.Content) { c.Name = "b.ark" }, true, false},
		"version": {func(c *record.Content) { c.Version++ }, true, false},
		"parent":  {func(c *record.Content) { c.Prev[0]++ }, true, false},
		"owner":   {func(c *record.Content) { c.Owner = record.Owner{} }, false, false},
		"data":    {func(c *record.Content) { c.Data = nil }, false, false},
	} {
		other := base
		test.change(&other)
		if base.SameState(&other) != test.state || base.SameContent(&other) != test.content {
			t.Errorf("with %s changed: same state %t, same content %t", what, base.SameState(&other), base.SameContent(&other))
		}
	}
}

func TestOnlyEnoughOfAnOwnersKeysCanSign(t *testing.T) {
	keys := record.PublicKeys([]record.Signer{record.GenerateKey(), record.GenerateKey(), record.GenerateKey(), record.GenerateKey()})
	owner := record.Owner{Threshold: 2, Keys: keys[:3]}
	if !owner.CanSign(keys[1:]) {
		t.Error("two of three cannot sign")
	}
	if owner.CanSign(keys[2:]) || owner.CanSign([]record.PublicKey{keys[0], keys[0]}) || (record.Owner{}).CanSign(keys) {
		t.Error("a stranger's key has counted, or one key twice, or somebody can sign for nobody")
	}
}

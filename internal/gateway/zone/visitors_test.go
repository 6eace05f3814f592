package zone

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// The JavaScript's tests read the same cases.
func visitorsCases(t *testing.T) (cases struct {
	Keys []struct {
		Why, Own, Included, Host, Party string
		Port                            uint16
		Pins                            []string
	}
	Writes []struct {
		Why, Own, Included, After       string
		Renews                          bool // no server is lapsed afterwards
		ByManager                       bool
		Lapsed, Futile, Harms, Replaced []string
	}
}) {
	file, err := os.ReadFile("testdata/visitors.json")
	if err != nil || json.Unmarshal(file, &cases) != nil || len(cases.Keys) == 0 || len(cases.Writes) == 0 {
		t.Fatal("the cases cannot be read", err)
	}
	return cases
}

func TestTheSharedCasesOfKeys(t *testing.T) {
	for _, c := range visitorsCases(t).Keys {
		keys, party := Serve("a.ark", []byte(c.Own), []byte(c.Included)).Keys(c.Host, c.Port), ""
		if keys.Party != (Party{}) {
			party = keys.Party.String()
		}
		var pins []string
		for _, pin := range keys.Pins {
			pins = append(pins, strings.ToLower(rrtext.ValueOf(pin)))
		}
		if party != c.Party || !slices.Equal(pins, c.Pins) {
			t.Errorf("%s: got %q of %q", c.Why, pins, party)
		}
	}
}

func TestTheSharedCasesOfWrites(t *testing.T) {
	for _, c := range visitorsCases(t).Writes {
		own, included := c.After, c.Included
		if c.ByManager {
			own, included = c.Own, c.After
		} else if !strings.Contains(own, includeDirective) {
			included = ""
		}
		before := Serve("a.ark", []byte(c.Own), []byte(c.Included), c.Lapsed...)
		if c.Renews {
			c.Lapsed = nil
		}
		got := Compare(before, Serve("a.ark", []byte(own), []byte(included), c.Lapsed...), c.ByManager)
		says := func(lines, parts []string) bool { return slices.EqualFunc(lines, parts, strings.Contains) }
		if !says(got.Futile, c.Futile) || !says(got.Harms, c.Harms) || !says(got.Replaced, c.Replaced) {
			t.Errorf("%s: got %q", c.Why, got)
		}
	}
}

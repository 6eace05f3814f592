package zonetext

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestReferencesAreFoundHoweverTheyAreUsuallyWritten(t *testing.T) {
	for data, want := range map[string][]string{
		"@ NS ns.host.ark.\n@ NS ns.host.ark.":           {"host.ark"},
		"@ A 192.0.2.1\n  1h IN ns ( ; why\n A.B.Ark. )": {"b.ark"},
		"$ORIGIN ark.\nshop NS ns.host":                  {"host.ark"},
		"$INCLUDE plan.ark 7":                            {"plan.ark"},
		"@ NS ns\n@ NS ns.shop.ark.\n@ NS ns.host.ark":   nil,
		"ns TXT ns.host.ark.\n; @ NS ns.host.ark.":       nil,
		"@ NS ark.\n@ NS ns.example.\n@ NS -.ark.":       nil,
	} {
		var got []string
		for _, r := range References("shop.ark", []byte(data)) {
			got = append(got, r.Target)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%q refers to %v, want %v", data, got, want)
		}
	}
}

func TestOnlyANewAddressThatIsWrongIsRefused(t *testing.T) {
	for data, isBad := range map[string]bool{
		"@ A 192.0.2.999": true, "www 60 IN aaaa 192.0.2.1": true, "@ A ::1": true,
		"@ A 192.0.2.1\n  AAAA 2001:db8::1": false, "any text": false, `@ A \# 4 c0000201`: false, "old A 1.2.3": false,
	} {
		if err := CheckAddresses("shop.ark", []byte("@ A 1.2.3"), []byte(data)); (err != nil) != isBad {
			t.Errorf("%q: %v", data, err)
		}
	}
}

// A registry holds the newest record of each name.
type registry map[string]*record.Record

func (g registry) lookUp(name string) (*record.Record, error) { return g[name], nil }

// write saves the next version of a name. Empty data releases it.
func (g registry) write(t *testing.T, format record.Format, name, data string) *record.Record {
	t.Helper()
	next := record.After(name, g[name], format)
	if next.Owner, next.Data = record.Sole(record.GenerateKey().Public()), []byte(data); data == "" {
		next.Give(record.Owner{})
	}
	err := Pin(&next, g[name], g.lookUp)
	if err == nil {
		g[name], err = next.With(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	return g[name]
}

func TestAnEditKeepsAPinThatHasLapsed(t *testing.T) {
	for _, format := range []record.Format{record.Format1, record.Format2} {
		g := registry{}
		first := g.write(t, format, "host.ark", "; first").HeldUnder()
		g.write(t, format, "shop.ark", "@ NS ns.host.ark.")
		g.write(t, record.Format2, "host.ark", "")
		second := g.write(t, record.Format2, "host.ark", "; a stranger's").HeldUnder()
		for range 2 {
			if got := ServerPin(g.write(t, record.Format2, "shop.ark", "; edited\n@ NS ns.host.ark."), "host.ark"); got != first {
				t.Errorf("format %d: the pin is %v, want %v", format.Number(), got, first)
			}
		}
		more := g["shop.ark"].Next()
		more.Data = append(more.Data, "\nother NS ns2.host.ark."...)
		if refusal, ok := errors.AsType[*UnownedError](Pin(&more, g["shop.ark"], g.lookUp)); !ok || refusal.Lapsed != "ns.host.ark." {
			t.Errorf("format %d: a second server brings the first back", format.Number())
		}
		moved := record.After("plan.ark", nil, record.Format2)
		moved.Owner, moved.Data = g["shop.ark"].Owner, g["shop.ark"].Data
		err := Pin(&moved, g["shop.ark"], g.lookUp)
		if plan, _ := moved.With(nil); err != nil || ServerPin(plan, "host.ark") != first {
			t.Errorf("format %d: the pin does not move with its text: %v", format.Number(), err)
		}
		g.write(t, record.Format2, "shop.ark", "; no servers")
		if got := ServerPin(g.write(t, record.Format2, "shop.ark", "@ NS ns.host.ark."), "host.ark"); got != second {
			t.Errorf("format %d: a line that is written again has the pin %v, want %v", format.Number(), got, second)
		}
	}
}

func TestWhatCannotBePinnedIsRefused(t *testing.T) {
	g, next := registry{}, record.After("shop.ark", nil, record.Format2)
	for i := range 50 {
		next.Data = fmt.Appendf(next.Data, "@ NS ns.host-%d.ark.\n", i)
	}
	if err := Pin(&next, nil, g.lookUp); !errors.As(err, new(*UnownedError)) {
		t.Errorf("a free name gives %v", err)
	}
	held := g.write(t, record.Format2, "host.ark", "; held")
	if err := Pin(&next, nil, func(string) (*record.Record, error) { return held, nil }); !errors.Is(err, record.ErrTooLarge) {
		t.Errorf("fifty names give %v", err)
	}
}

func TestADraftCannotChangeAPinUnseen(t *testing.T) {
	g := registry{}
	g.write(t, record.Format2, "host.ark", "; first")
	from := g.write(t, record.Format2, "shop.ark", "@ NS ns.host.ark.")
	if got := Repinned(from, g.write(t, record.Format2, "shop.ark", "@ NS ns.host.ark. ; edited")); got != nil {
		t.Errorf("an edit repins %v", got)
	}
	unpinned := from.Next()
	unpinned.Extensions = nil
	if next, _ := unpinned.With(nil); !slices.Equal(Repinned(from, next), []string{"host.ark"}) {
		t.Error("the loss of a pin is not noticed")
	}
}

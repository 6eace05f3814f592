package zone

import (
	"bytes"
	"testing"

	"github.com/ark-registry/ark/internal/zonetext"
)

// Whichever spelling of a name server is served, a writer must see it, or it would have no pin.
func TestEachSpellingOfANameServerIsAReferenceThatCanLapse(t *testing.T) {
	for data, want := range map[string]bool{
		`@ NS \110s.\072ost.\ar\107.`:               true,
		"$ORIGIN \\097rk.\nshop NS ns.host":         false,
		`@ CLASS1 TYPE2 ns.host.ark.`:               true,
		`@ NS \# 13 026e7304686f737403 41524b00`:    true,
		`@ TYPE2 \# 13 026e7304686f73740361726b00`:  true,
		`@ NS \# 15 0361726b00026e7304686f7374c000`: false,
	} {
		var lapsed []string
		for _, r := range zonetext.References("shop.ark", []byte(data)) {
			if r.Target == "host.ark" && zonetext.MayName([]byte(data), 1) {
				lapsed = append(lapsed, r.Text)
			}
		}
		before, after := AppendName(nil, "shop.ark", []byte(data), nil), AppendName(nil, "shop.ark", []byte(data), nil, lapsed...)
		if isServed := bytes.Contains(before, []byte("ns.host.ark.")); isServed != want || bytes.Contains(after, []byte("host.ark.")) {
			t.Errorf("%q is served as %q, and once it has lapsed as %q", data, before, after)
		}
	}
}

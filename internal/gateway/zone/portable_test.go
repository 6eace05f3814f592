package zone

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/internal/knownbug"
)

func TestAHostIsExportedWithItsOwnersPrivateTypesFirst(t *testing.T) {
	types := func(first int) (text []byte) {
		for i := range 20 {
			text = fmt.Appendf(text, "@ TYPE%d \\# 1 00\n", first+i)
		}
		return text
	}
	got, whole := Exported("a.ark", types(65400), append(types(65300), "@ A 192.0.2.1"...))
	if whole || len(got) != 28+1 || len(got.Set("a.ark.", 65419)) != 1 || len(got.Addresses("a.ark.")) != 1 {
		t.Errorf("got %v", got)
	}
}

func TestWhatAGatewayServesIsExported(t *testing.T) {
	knownbug.Expect(t, "export-drops-records", "is saved and served, but not exported")
	for _, line := range []string{
		"@ LOC 52 22 23 N 4 53 32 E 0m", `@ NAPTR 1 1 "u" "E2U+sip" "!^.*$!sip:a@example.org!" .`, "@ HTTPS 1 . alpn=h2 no-default-alpn",
	} {
		_, refusal := Review("a.ark", nil, []byte(line))
		if _, whole := Exported("a.ark", []byte(line), nil); !whole && refusal == nil {
			t.Errorf("%s is saved and served, but not exported", line)
		}
	}
}

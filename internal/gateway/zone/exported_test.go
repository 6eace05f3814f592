package zone

import (
	"fmt"
	"testing"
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

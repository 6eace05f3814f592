package zone

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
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
	for _, value := range dnstest.RareRecords {
		_, refusal := Review("a.ark", nil, []byte("x "+value))
		if records, whole := Exported("a.ark", []byte("x "+value), nil); !whole || len(records) != 1 || refusal != nil {
			t.Errorf("%s is exported as %v: %v", value, records, refusal)
		}
	}
}

func TestAWriteIsRefusedIfItWouldNotBeExported(t *testing.T) {
	random, refusals := rand.New(rand.NewPCG(3, 4)), 0
	for range 10_000 {
		line := []byte(dnstest.MangledRecord(random))
		_, refusal := Review("a.ark", nil, line)
		if _, whole := Exported("a.ark", line, nil); whole != (refusal == nil) {
			t.Fatalf("%s is exported: %v, and its refusal is %v", line, whole, refusal)
		} else if whole || Check("a.ark", line) != nil {
			continue
		}
		refusals++
		if _, err := Review("a.ark", line, append(line, "other A 192.0.2.1"...)); err != nil {
			t.Fatalf("a name that has %s cannot be changed: %v", line, err)
		}
	}
	if refusals == 0 {
		t.Error("every record that can be served is exported")
	}
}

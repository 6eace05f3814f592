package compose

import (
	"math/rand/v2"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

func TestWhatAGatewayServesIsExported(t *testing.T) {
	for _, value := range dnstest.RareRecords {
		_, refusal := Review("a.ark", nil, []byte("x "+value))
		if records, whole := zone.Exported("a.ark", []byte("x "+value), nil); !whole || len(records) != 1 || refusal != nil {
			t.Errorf("%s is exported as %v: %v", value, records, refusal)
		}
	}
}

func TestAWriteIsRefusedIfItWouldNotBeExported(t *testing.T) {
	random, refusals := rand.New(rand.NewPCG(3, 4)), 0
	for range 10_000 {
		line := []byte(dnstest.MangledRecord(random))
		_, refusal := Review("a.ark", nil, line)
		if _, whole := zone.Exported("a.ark", line, nil); whole != (refusal == nil) {
			t.Fatalf("%s is exported: %v, and its refusal is %v", line, whole, refusal)
		} else if whole || zone.Check("a.ark", line) != nil {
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

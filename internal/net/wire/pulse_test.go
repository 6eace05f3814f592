package wire

import (
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestAPulseOfABuildThatNamesNoOutsetIsRead(t *testing.T) {
	encoded, err := Append(nil, &Pulse{Serial: 7, Outset: record.Digest{1}})
	if err != nil {
		t.Fatal(err)
	}
	m, err := Decode(encoded[:len(encoded)-len(record.Digest{})])
	if p, ok := m.(*Pulse); !ok || p.Serial != 7 || !p.Outset.IsZero() {
		t.Errorf("it gives %+v: %v", m, err)
	}
	for cut := 1; cut < len(record.Digest{}); cut++ {
		if _, err := Decode(encoded[:len(encoded)-cut]); err == nil {
			t.Errorf("it decodes without the last %d bytes of its outset", cut)
		}
	}
}

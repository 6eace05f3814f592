package custody

import (
	"os"
	"testing"
)

// A repeated preparation cannot open a damaged log. A start can set it aside, but refuses a directory that is Unfinished.
func TestADamagedFirstLogIsNotTakenForAnInterruptedPreparation(t *testing.T) {
	for name, test := range map[string]struct {
		change func(log []byte) []byte
		want   Verdict
	}{
		"sound":              {func(log []byte) []byte { return log }, Current},
		"a damaged frame":    {func(log []byte) []byte { log[520]++; return log }, Current},
		"a damaged preamble": {func(log []byte) []byte { log[100]++; return log }, Current},
		"no frame yet":       {func(log []byte) []byte { return log[:512] }, Unfinished},
		"no preamble yet":    {func([]byte) []byte { return nil }, Unfinished},
	} {
		t.Run(name, func(t *testing.T) {
			m := withOneFrame(t, (*Dir).Prepare)
			log, err := os.ReadFile(m.firstSegment())
			m.check(err)
			m.check(os.WriteFile(m.firstSegment(), test.change(log), 0o600))
			if found, err := Inspect(m.Paths, m.key); err != nil || found.Verdict() != test.want {
				t.Errorf("the verdict is %d (%v), want %d", found.Verdict(), err, test.want)
			}
		})
	}
}

package custody

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/store/wal"
)

// The guard's note is written in place, and a power cut may leave its sector half new and half old.
func TestATornNoteInTheGuardCostsNoFrame(t *testing.T) {
	m := newMachine(t)
	m.start()
	m.write(2)
	before := m.backUp(m.Guard)["progress"]
	m.write(1)
	m.stop()
	after := m.backUp(m.Guard)["progress"]
	for tear := range after {
		m.check(os.WriteFile(filepath.Join(m.Guard, "progress"), slices.Concat(after[:tear], before[tear:]), 0o600))
		if found, err := Inspect(m.Paths, m.key); err != nil || found.Verdict() != Current {
			t.Fatalf("with a tear at byte %d: %+v, %v", tear, found, err)
		}
	}
}

// Only the third frame was being written. The log may count as damaged, but must not come back without the two that peers were told of.
func TestATornSectorOfTheLogHidesNoEarlierFrame(t *testing.T) {
	m := newMachine(t)
	m.start()
	m.write(2)
	guard := m.backUp(m.Guard)
	m.write(1)
	m.stop()
	whole, err := os.ReadFile(m.firstSegment())
	m.check(err)
	for tear := range 64 {
		torn := slices.Clone(whole)
		clear(torn[len(torn)-512+tear:])
		m.check(os.WriteFile(m.firstSegment(), torn, 0o600))
		m.rewind(m.Guard, guard)
		err := m.do(func(d *Dir) error {
			log, frames, err := wal.Open(d)
			if err != nil {
				return err
			} else if len(frames) < 2 {
				t.Errorf("with a tear at byte %d, the log has %d frames", tear, len(frames))
			}
			return log.Close()
		})
		if err != nil && !errors.Is(err, wal.ErrCorrupt) {
			t.Fatal(err)
		}
	}
}

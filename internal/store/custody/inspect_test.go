package custody

import (
	"path/filepath"
	"testing"
)

// inspectDuring lets something happen after each reading, before that is judged.
func (m *machine) inspectDuring(event func(reading int, r *records)) (found Finding, readings int) {
	found, err := inspect(m.key, func() (*records, error) {
		r, err := read(m.Paths, m.key)
		readings++
		event(readings, r)
		return r, err
	})
	m.check(err)
	return found, readings
}

func TestAnOperatorThatStartsDuringAnInspectionIsNotCalledRestored(t *testing.T) {
	m := newMachine(t)
	m.run(3)
	found, _ := m.inspectDuring(func(reading int, r *records) {
		if r.stamp.born == 0 {
			t.Skip("this file system does not show when a file was created")
		}
		for reading <= 2 && birth(filepath.Join(m.Data, "stamp")) == r.stamp.born {
			m.run(0)
		}
	})
	if !found.HasLog || found.Restored != "" {
		t.Errorf("found %+v", found)
	}
}

func TestALogThatIsTrimmedDuringAnInspectionIsNotCalledLost(t *testing.T) {
	m := newMachine(t)
	m.run(3)
	found, _ := m.inspectDuring(func(reading int, r *records) {
		if reading == 1 {
			clear(r.segments) // Each file that was listed had gone when its turn came.
		}
	})
	if !found.HasLog || found.Restored != "" {
		t.Errorf("found %+v", found)
	}
}

func TestAnInspectionStillFindsARestoredDirectory(t *testing.T) {
	m := newMachine(t)
	m.run(3)
	old := m.backUp(m.Data)
	m.run(1)
	m.rewind(m.Data, old)
	for want, event := range map[int]func(int, *records){
		2:           func(int, *records) {},
		maxReadings: func(reading int, r *records) { r.segments[0] = position{size: uint64(reading)} }, // It is still being copied.
	} {
		if found, readings := m.inspectDuring(event); found.Restored == "" || readings != want {
			t.Errorf("found %+v in %d readings, want a restore in %d", found, readings, want)
		}
	}
}

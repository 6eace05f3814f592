package custody

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// copyOver puts a backup back as "cp -a" and "rsync --inplace" do, and with deleting as "rsync --inplace --delete" does.
func (m *machine) copyOver(dir string, files backup, deleting bool) {
	for name := range m.backUp(dir) {
		if _, kept := files[name]; deleting && !kept {
			m.check(os.Remove(filepath.Join(dir, name)))
		}
	}
	for name, contents := range files {
		m.check(os.WriteFile(filepath.Join(dir, name), contents, 0o600))
	}
}

func TestABackupOfBothDirectoriesThatIsCopiedOverTheirFilesIsRecognised(t *testing.T) {
	for name, c := range map[string]struct {
		later          int
		deleting, busy bool
	}{
		"one frame later":                      {later: 1},
		"deleting what the backup lacks":       {later: 1, deleting: true},
		"a backup that missed the mark":        {later: 2, busy: true},
		"deleting, with a backup without mark": {later: 1, deleting: true, busy: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.start()
			if m.write(2); birth(m.firstSegment()) == 0 {
				t.Skip("this file system does not show when a file was created")
			}
			data, guard := m.backUp(m.Data), m.backUp(m.Guard)
			maps.DeleteFunc(data, func(name string, _ []byte) bool { return c.busy && IsMark(name) })
			m.write(c.later)
			m.stop()
			time.Sleep(20 * time.Millisecond) // Files that are made within one tick of the kernel's clock have one birth.
			m.copyOver(m.Data, data, c.deleting)
			m.copyOver(m.Guard, guard, c.deleting)
			m.wantFrames(0)
			m.run(2)
			m.wantFrames(2)
		})
	}
}

func TestAMarkThatIsDeletedUnderARunningOperatorIsMadeAgain(t *testing.T) {
	m := newMachine(t)
	m.start()
	m.write(1)
	m.check(errors.Join(os.Remove(filepath.Join(m.Data, m.dir.mark.String())), m.log.Append([]byte("a vote"), 0)))
	m.stop()
	m.wantFrames(2)
}

func BenchmarkAFrameWithItsNotes(b *testing.B) {
	m := &machine{Paths: Paths{Data: filepath.Join(b.TempDir(), "data"), Guard: filepath.Join(b.TempDir(), "keep")}, t: new(testing.T)}
	m.start()
	defer m.stop()
	for b.Loop() {
		m.write(1)
	}
}

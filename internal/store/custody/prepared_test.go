package custody

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

// beforeAHandover returns two operators with one guard. The second has a new key, and a directory that has only been prepared. The first has
// been started since.
func beforeAHandover(t *testing.T) (outgoing, incoming *machine) {
	outgoing, incoming = newMachine(t), newMachine(t)
	incoming.Guard, incoming.key = outgoing.Guard, record.GenerateKey().Public()
	outgoing.run(3)
	incoming.check(incoming.open().Prepare())
	log, _, err := wal.Open(incoming.dir)
	incoming.check(err)
	incoming.check(errors.Join(log.Append([]byte("the first frame"), 0), log.Close(), incoming.dir.Close()))
	outgoing.wantFrames(3)
	return outgoing, incoming
}

func TestAPreparedDirectoryOutlastsTheStartsOfAnotherKey(t *testing.T) {
	_, incoming := beforeAHandover(t)
	incoming.wantFrames(1)
	incoming.wantFrames(1)
}

func TestPreparingADirectoryAgainDoesItNoHarm(t *testing.T) {
	outgoing, incoming := beforeAHandover(t)
	incoming.check(incoming.do((*Dir).Prepare))
	outgoing.wantFrames(3)
	incoming.wantFrames(1)
}

func TestPreparingADirectoryExcusesNoRestore(t *testing.T) {
	// Each returns the operator that is then started.
	restores := map[string]func(outgoing, incoming *machine) *machine{
		"a snapshot from before the first start": func(_, m *machine) *machine {
			old := m.backUp(m.Data)
			m.run(1)
			m.rewind(m.Data, old)
			return m
		},
		"a snapshot from before a halt": func(_, m *machine) *machine {
			old := m.backUp(m.Data)
			m.check(m.do((*Dir).Begin))
			m.rewind(m.Data, old)
			return m
		},
		"the prepared directory, after its key has run on another": func(_, m *machine) *machine {
			elsewhere := *m
			elsewhere.Data = t.TempDir()
			elsewhere.run(1)
			return m
		},
		"a snapshot from before a start by a build that ignores the note": func(_, m *machine) *machine {
			old, note := m.backUp(m.Data), m.backUp(m.Guard)["prepared"]
			m.run(1)
			m.check(os.WriteFile(filepath.Join(m.Guard, "prepared"), note, 0o600))
			m.rewind(m.Data, old)
			return m
		},
		"the prepared directory, under a third key": func(_, m *machine) *machine {
			m.key = record.GenerateKey().Public()
			return m
		},
		"a snapshot of a used directory, on which the new key was prepared by mistake": func(outgoing, m *machine) *machine {
			m.Data = outgoing.Data
			m.check(m.do((*Dir).Prepare))
			old := m.backUp(m.Data)
			outgoing.run(1)
			m.rewind(m.Data, old)
			return m
		},
		"a snapshot of the outgoing key's directory, under the new key": func(outgoing, m *machine) *machine {
			old := outgoing.backUp(outgoing.Data)
			outgoing.run(1)
			outgoing.rewind(outgoing.Data, old)
			m.Data = outgoing.Data
			return m
		},
	}
	for name, restore := range restores {
		t.Run(name, func(t *testing.T) {
			m := restore(beforeAHandover(t))
			// The births of files may show it too, but not every file system has those, and a true snapshot keeps them.
			if found, err := Inspect(m.Paths, m.key); err != nil || !strings.Contains(found.Restored, "has been started since") {
				t.Errorf("%+v, %v", found, err)
			}
		})
	}
}

func TestACopyOfAPreparedDirectoryIsRestoredBesideAnotherKeyToo(t *testing.T) {
	_, incoming := beforeAHandover(t)
	incoming.recreate(filepath.Join(incoming.Data, "stamp"))
	incoming.wantFrames(0)
}

func TestTwoKeysOfAHandoverMayTakeTurnsOnOneGuard(t *testing.T) {
	outgoing, incoming := beforeAHandover(t)
	for range 2 {
		incoming.wantFrames(1)
		incoming.wantFrames(1)
		outgoing.wantFrames(3)
		outgoing.wantFrames(3)
	}
}

func TestTheTurnOfAnotherKeyExcusesNoRestore(t *testing.T) {
	for name, restore := range map[string]func(m, incoming *machine){
		"a snapshot that lacks a frame": func(m, incoming *machine) {
			m.start()
			old := m.backUp(m.Data)
			m.write(1)
			m.stop()
			incoming.run(0)
			m.rewind(m.Data, old)
		},
		"a snapshot from before its next turn": func(m, incoming *machine) {
			incoming.run(0)
			old := m.backUp(m.Data)
			m.run(1)
			m.rewind(m.Data, old)
		},
		"its directory, after it has run on another": func(m, incoming *machine) {
			incoming.run(0)
			elsewhere := *m
			elsewhere.Data = t.TempDir()
			elsewhere.run(1)
		},
		"its directory under the other key": func(m, incoming *machine) {
			incoming.run(0)
			m.key = incoming.key
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, incoming := beforeAHandover(t)
			restore(m, incoming)
			m.wantFrames(0)
		})
	}
}

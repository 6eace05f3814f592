package ledger_test

import (
	"maps"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/tree"
)

// Every kind of file that a ledger ever has gets a copy beside it, and the ledger then lives through all that removes files.
func TestALedgerNeitherReadsNorRemovesAnAdministratorsFiles(t *testing.T) {
	a := newAged(t, 14, 100)
	kinds := map[string]string{"ledger-names-00": "", "ledger-names-00.outline": "", "ledger-history": "", "far/ledger-history": ""}
	maps.Copy(kinds, a.newcomer().Contents())
	maps.Copy(kinds, a.withArchive().Contents())
	strays := map[string]string{"ledger-table-before-upgrade.tar": "mine", "ledger-base-notes": "mine", "ledger-floor-plan": "mine"}
	for name, contents := range kinds {
		strays[name+".bak"], strays[name+"~"], strays[name+".1"] = contents, contents, contents
	}
	fs := faultfs.NewMemory()
	for name, contents := range strays {
		fs.Put(name, contents)
	}
	a.Must(a.join(a.open(archived(fs))))
	a.Must(a.copyHistory(a.open(archived(fs))))
	l := a.open(archived(fs))
	for range 20 {
		a.age(a.peer, l)
		a.Must(archiveAll(l))
	}
	a.wantWhole(a.open(archived(fs)), archived(fs))
	a.Must(l.GiveUp(0))
	a.Must(tree.RemoveImages(fs))
	for name, contents := range strays {
		if now, exists := fs.Contents()[name]; !exists || now != contents {
			t.Errorf("%s is gone or has changed", name)
		}
	}
}

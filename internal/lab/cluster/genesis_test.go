package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/internal/store/disk"
)

func TestServersOfOneMachineShareAPreload(t *testing.T) {
	w := &workload.Workload{Name: "test", PreloadNames: 500}
	genesis, err := NewGenesis(w, 1, slices.Repeat([][]string{{"operator:1"}}, int(workload.Operators)), nil)
	if err != nil {
		t.Fatal(err)
	}
	imports := Imports{w, genesis, t.TempDir()}
	other, err := disk.OpenDir(imports.path(0))
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(50*time.Millisecond, func() { other.Close() })
	if _, err := imports.build(t.Context(), 0); err != nil {
		t.Errorf("it did not wait for the other's lock: %v", err)
	}
}

// Clients fall back on the operators without a word, so a run whose relays were not accepted would only measure the wrong thing.
func TestEachMirrorIsARelayOfItsCityOnlyIfTheRosterSaysSo(t *testing.T) {
	w, mirrors := &workload.Workload{Name: "test"}, []string{}
	for i := range 2 * workload.Operators {
		mirrors = append(mirrors, fmt.Sprint("mirror:", i))
	}
	genesis, err := NewGenesis(w, 1, slices.Repeat([][]string{{"operator:1"}}, int(workload.Operators)), mirrors)
	if err != nil {
		t.Fatal(err)
	}
	if (&Server{Workload: w, Genesis: genesis}).relaySeat() != nil {
		t.Error("a mirror that is not listed is a relay")
	}
	if err := ListRelays(genesis); err != nil {
		t.Fatal(err)
	}
	for i, addr := range mirrors {
		o, seat := genesis.Roster.Operators[i/2], (&Server{Workload: w, Genesis: genesis, Mirror: i, Key: w.OperatorKey(i / 2)}).relaySeat()
		if !slices.Contains(o.Relays, addr) || seat == nil || seat.Warrant().Operator != o.Key || seat.Warrant().Verify(genesis.ID(), time.Now()) != nil {
			t.Errorf("mirror %d is no relay of %s", i, o.Name)
		}
	}
}

package members

import (
	"errors"
	"maps"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// kept returns a rollback guard and a data directory that both have one change of roster, and a verifier that has followed it.
func kept(t *testing.T) (g *ledgertest.Registry, guard, data *faultfs.Memory, v *cert.Verifier) {
	g, data = stored(t)
	guard, v = faultfs.NewMemory(), cert.NewVerifier(g.Genesis())
	g.Must(OpenRosters(guard, data, v))
	return g, guard, data, v
}

func TestEitherCopyOfTheRostersMendsTheOther(t *testing.T) {
	g, guard, data, _ := kept(t)
	for i, harm := range []func(){
		func() { g.Must(data.Remove("rosters")) },
		func() { guard.Flip("rosters", 100) },
		func() { data.Flip("rosters", 100) },
		func() { guard = faultfs.NewMemory() },
		func() { guard.Flip("roster-version", 40); data = faultfs.NewMemory() },
	} {
		harm()
		v := cert.NewVerifier(g.Genesis())
		if err := OpenRosters(guard, data, v); err != nil || v.Roster().Version() != 2 {
			t.Fatalf("after harm %d it is at roster %d: %v", i, v.Roster().Version(), err)
		}
	}
}

func TestLosingBothCopiesIsNotAReturnToTheFirstRoster(t *testing.T) {
	for name, harm := range map[string]func(guard, data *faultfs.Memory){
		"a damaged keep and a lost disk": func(guard, data *faultfs.Memory) { guard.Flip("rosters", 100); data.Remove("rosters") },
		"both deleted":                   func(guard, data *faultfs.Memory) { guard.Remove("rosters"); data.Remove("rosters") },
		"a damaged disk and a lost rollback guard": func(guard, data *faultfs.Memory) {
			guard.Remove("rosters")
			guard.Remove("roster-version")
			data.Flip("rosters", 100)
		},
	} {
		g, guard, data, informed := kept(t)
		harm(guard, data)
		before := guard.Contents()
		for range 2 {
			if err := OpenRosters(guard, data, cert.NewVerifier(g.Genesis())); !errors.Is(err, ErrRostersLost) || !maps.Equal(guard.Contents(), before) {
				t.Errorf("%s: %v", name, err)
			}
		}
		if err := OpenRosters(guard, data, informed); err != nil {
			t.Errorf("%s, and then the changes are handed out: %v", name, err)
		}
	}
}

func TestDamageToAFileWithNoChangesStopsNoOperator(t *testing.T) {
	g, sound := ledgertest.New(t, 1), faultfs.NewMemory()
	g.Must(rostersFormat.Write(sound, new(certifiedList)))
	for at := len(rostersFormat.Line()); at < len(sound.Contents()["rosters"]); at++ {
		data := sound.Clone()
		data.Flip("rosters", int64(at))
		if err := OpenRosters(faultfs.NewMemory(), data, cert.NewVerifier(g.Genesis())); err != nil {
			t.Fatalf("with byte %d spoiled: %v", at, err)
		}
	}

	g.Must(errors.Join(OpenRosters(faultfs.NewMemory(), sound, cert.NewVerifier(g.Genesis())), SaveRosters(sound, nil)))
	if _, left := sound.Contents()["rosters"]; left {
		t.Error("the file is left to go bad")
	}
}

func TestAFileThatIsCutShortCountsAsEmptyOnlyIfWhatIsLeftShowsThat(t *testing.T) {
	g, changed := stored(t)
	empty, err := rostersFormat.Encode(new(certifiedList))
	g.Must(err)
	open := func(contents string) error {
		data := faultfs.NewMemory()
		data.Put("rosters", contents)
		return OpenRosters(faultfs.NewMemory(), data, cert.NewVerifier(g.Genesis()))
	}
	for size := range len(empty) {
		if err := open(string(empty[:size])); (err == nil) != (size >= len(rostersFormat.Line())+tellingBytes) {
			t.Errorf("%d bytes of a file with no changes: %v", size, err)
		}
	}
	for size := range 2 * len(empty) {
		if err := open(changed.Contents()["rosters"][:size]); !errors.Is(err, ErrRostersLost) {
			t.Errorf("%d bytes of a file with a change: %v", size, err)
		}
	}
}

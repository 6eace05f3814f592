package members

import (
	"errors"
	"maps"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// kept returns a keep and a data directory that both have one change of roster, and a verifier that has followed it.
func kept(t *testing.T) (g *ledgertest.Registry, keep, data *faultfs.Memory, v *cert.Verifier) {
	g, data = stored(t)
	keep, v = faultfs.NewMemory(), cert.NewVerifier(g.Genesis())
	g.Must(OpenRosters(keep, data, v))
	return g, keep, data, v
}

func TestEitherCopyOfTheRostersMendsTheOther(t *testing.T) {
	g, keep, data, _ := kept(t)
	for i, harm := range []func(){
		func() { g.Must(data.Remove("rosters")) },
		func() { keep.Flip("rosters", 100) },
		func() { data.Flip("rosters", 100) },
		func() { keep = faultfs.NewMemory() },
		func() { keep.Flip("roster-version", 40); data = faultfs.NewMemory() },
	} {
		harm()
		v := cert.NewVerifier(g.Genesis())
		if err := OpenRosters(keep, data, v); err != nil || v.Roster().Version() != 2 {
			t.Fatalf("after harm %d it is at roster %d: %v", i, v.Roster().Version(), err)
		}
	}
}

func TestLosingBothCopiesIsNotAReturnToTheFirstRoster(t *testing.T) {
	for name, harm := range map[string]func(keep, data *faultfs.Memory){
		"a damaged keep and a lost disk": func(keep, data *faultfs.Memory) { keep.Flip("rosters", 100); data.Remove("rosters") },
		"both deleted":                   func(keep, data *faultfs.Memory) { keep.Remove("rosters"); data.Remove("rosters") },
		"a damaged disk and a lost keep": func(keep, data *faultfs.Memory) {
			keep.Remove("rosters")
			keep.Remove("roster-version")
			data.Flip("rosters", 100)
		},
	} {
		g, keep, data, informed := kept(t)
		harm(keep, data)
		before := keep.Contents()
		for range 2 {
			if err := OpenRosters(keep, data, cert.NewVerifier(g.Genesis())); !errors.Is(err, ErrRostersLost) || !maps.Equal(keep.Contents(), before) {
				t.Errorf("%s: %v", name, err)
			}
		}
		if err := OpenRosters(keep, data, informed); err != nil {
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

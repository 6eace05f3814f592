package members

import (
	"errors"
	"maps"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// stored returns a directory with one change of roster, and evidence of a lie told under the second roster.
func stored(t *testing.T) (*ledgertest.Registry, *faultfs.Memory) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	first := g.Roster().Record
	second, err := first.Next().Sign(g.ID(), first, g.OfflineKeys...)
	g.Must(err)
	l := g.Open(faultfs.NewMemory())
	g.Commit(l, second)
	k, items, err := l.Prove([]record.NameHash{second.Slot().Name})
	g.Must(err)
	g.Must(SaveRosters(fs, []*cert.Certified{{Record: second, Checkpoint: k, Path: items[0].Path}}))

	sign := func(digest record.Digest) cert.Signed {
		header := cert.Header{Roster: 2, Number: 1}
		return cert.NewBatch(g.ID(), g.Keys[0], header, []cert.Entry{{Kind: cert.KindPrepare, Number: 1, Digest: digest}}).Signed(0)
	}
	g.Must(SaveEvidence(fs, []*cert.Evidence{{Entries: true, A: sign(record.Digest{1}), B: sign(record.Digest{2})}}))
	return g, fs
}

func load(g *ledgertest.Registry, fs disk.FS) (roster uint64, cases int, _ error) {
	v := cert.NewVerifier(g.Genesis())
	if err := LoadRosters(fs, v); err != nil {
		return 0, 0, err
	}
	evidence, err := LoadEvidence(fs, v)
	return v.Roster().Version(), len(evidence), err
}

func TestWhatIsSavedIsLoaded(t *testing.T) {
	if roster, cases, err := load(stored(t)); roster != 2 || cases != 1 || err != nil {
		t.Fatal(roster, cases, err)
	}
}

func TestTheEvidenceOfAnEarlierBuildIsLoadedOrElseSetAside(t *testing.T) {
	g, fs := stored(t)
	earlier := disk.Format{Kind: "evidence", Version: 2}.Line()
	fs.Put("evidence", string(earlier)+fs.Contents()["evidence"][len(earlier):])
	if _, cases, err := load(g, fs); cases != 1 || err != nil {
		t.Error(cases, err)
	}
	fs.Flip("evidence", 1)
	if _, cases, err := load(g, fs); cases != 0 || err != nil {
		t.Error("with a bad byte in the first line:", cases, err)
	}
}

func TestUnknownFormatIsRefusedAndLeftAlone(t *testing.T) {
	for _, name := range []string{"rosters", "evidence"} {
		g, fs := stored(t)
		fs.Put(name, string(disk.Format{Kind: name, Version: 99}.Line()))
		before := fs.Contents()
		if _, _, err := load(g, fs); !errors.Is(err, disk.ErrUnknownFormat) || !maps.Equal(fs.Contents(), before) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFilesOfProtocol1AreRefusedAndLeftAlone(t *testing.T) {
	for _, name := range []string{"rosters", "evidence", "outcomes"} {
		g, fs := stored(t)
		g.Must(disk.Format{Kind: name, Version: 1}.Write(fs, new(certifiedList)))
		before := fs.Contents()
		_, _, err := load(g, fs)
		if err == nil {
			_, err = LoadOutcomes(fs)
		}
		if !errors.Is(err, disk.ErrUnknownFormat) || !maps.Equal(fs.Contents(), before) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDamageIsSetAsideWithTheEvidenceThatDependsOnIt(t *testing.T) {
	g, fs := stored(t)
	fs.Flip("rosters", 100)
	before := fs.Contents()
	if roster, cases, err := load(g, fs); roster != 1 || cases != 0 || err != nil {
		t.Fatal(roster, cases, err)
	}
	if after := fs.Contents(); after["damaged-1-rosters"] != before["rosters"] || after["damaged-1-evidence-from-0"] != before["evidence"] {
		t.Fatal("something was lost")
	}
}

func TestRostersOfAnotherRegistryAreRefused(t *testing.T) {
	_, fs := stored(t)
	before := fs.Contents()
	if _, _, err := load(ledgertest.New(t, 2), fs); err == nil || !maps.Equal(fs.Contents(), before) {
		t.Fatal(err)
	}
}

package fitness

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A sample that failed early would make any processor look fast.
func TestTheSampleTakesAllTheWorkOfEachKindOfWrite(t *testing.T) {
	for _, vector := range []bool{false, true} {
		curves, err := Curves(vector, func(warning string) { t.Log(warning) })
		if err != nil {
			t.Fatal(err)
		}
		checkSample(t, curves)
	}
}

func checkSample(t *testing.T, curves world.Curves) {
	s, err := newSample(13, curves)
	if err != nil {
		t.Fatal(err)
	}
	const all, few = sampleWrites, sampleWrites / record.MaxKeys
	for name, test := range map[string]struct {
		job  func() result
		want [4]int // opened, doubted, verified and forged
	}{
		"good":      {s.verifyGood, [4]int{0, 0, all, 0}},
		"yardstick": {s.verifyByLibrary, [4]int{0, 0, all, 0}},
		"regulars":  {s.openRegulars, [4]int{all, 0, 0, 0}},
		"strangers": {s.takeStrangers, [4]int{all, 0, all - 1, 1}},
		"misdealt":  {s.openMisdealt, [4]int{all, all, 0, 0}},
		"largest":   {s.takeLargest, [4]int{few, 0, few - 1, 1}},
		"rivals":    {s.verifyRivals, [4]int{0, 0, all - 1, 1}},
	} {
		r := test.job()
		if got := [4]int{len(r.claims), r.doubted, r.verified, r.forged}; got != test.want {
			t.Errorf("%s: the work was %v, and should have been %v", name, got, test.want)
		}
		if name != "regulars" && r.cost != all*seal.SignatureCost {
			t.Errorf("%s: the writes cost %d, and could have done that work for %d", name, r.cost, all*seal.SignatureCost)
		}
	}
	for i, opened := range s.openRegulars().claims {
		if opened.Digest() != s.good[i].Digest() {
			t.Fatalf("envelope %d opens to %v", i, opened)
		}
	}
	opener := s.newOpener()
	for i, d := range slices.Concat(s.strangers, s.largest) {
		if _, good := opener.Share(d.slip); !good {
			t.Fatalf("the share of stranger %d is not good", i)
		}
	}
}

func TestMeasuringADiskLeavesNothingBehind(t *testing.T) {
	dir := t.TempDir()
	d, err := MeasureDisk(filepath.Join(dir, "not", "yet"))
	if left, _ := os.ReadDir(dir); err != nil || len(left) > 0 || d.Fsync <= 0 || d.Bytes <= 0 {
		t.Errorf("it measured %+v, with the error %v, and left %v", d, err, left)
	}
}

func TestEachPartOfAMachineCanFallShortAlone(t *testing.T) {
	s, err := newSample(13, world.Curves{})
	if err != nil {
		t.Fatal(err)
	}
	stored := Ledger{Names: 40e6, Bytes: 10e9}
	needs := NeedsOf(s.roster, stored)
	fit := func() *Measurements { // with a tenth to spare, in everything
		third := (8*usableShare/1.1 - baseCores) / 3 / 8 // of the processor, for claims, for updates, and for the rest of both
		claims, rest := needs.Claims/third, (restOfClaim*needs.Claims+restOfRival*needs.Updates)/third
		m := &Measurements{
			Processor: Processor{8, Work{Signatures: rest, Yardstick: rest, Openings: rest, Strangers: claims, Misdealt: claims, Largest: claims, Rivals: needs.Updates / third}},
			Memory:    needs.Memory / 10 * 11,
			Shards:    []Shard{{stored, Disk{Fsync: needs.Fsync / 11 * 10, Bytes: 1.1 * needs.DiskBytes, Free: needs.FreeDisk / 10 * 11}}},
		}
		for seat := 1; seat < 13; seat++ {
			m.Links = append(m.Links, &Link{seat: seat, RoundTrip: needs.RoundTrip / 11 * 10})
		}
		return m
	}
	far := func(peers int) func(*Measurements) {
		return func(m *Measurements) {
			for _, l := range m.Links[:peers] {
				l.RoundTrip = time.Second
			}
		}
	}
	for name, test := range map[string]struct {
		harm  func(*Measurements)
		short []string
	}{
		"none":              {func(*Measurements) {}, nil},
		"slow signatures":   {func(m *Measurements) { m.Processor.Work.Yardstick /= 2 }, []string{"processor"}},
		"slow proofs":       {func(m *Measurements) { m.Processor.Work.Misdealt /= 2 }, []string{"processor"}},
		"slow large claims": {func(m *Measurements) { m.Processor.Work.Largest /= 2 }, []string{"processor"}},
		"slow rivals":       {func(m *Measurements) { m.Processor.Work.Rivals /= 2 }, []string{"processor"}},
		"slow exchanges":    {func(m *Measurements) { m.Processor.Work.Strangers /= 2 }, []string{"processor"}},
		"more names":        {func(m *Measurements) { m.Shards[0].Stored.Names *= 2 }, []string{"memory"}},
		"a larger ledger":   {func(m *Measurements) { m.Shards[0].Stored.Bytes *= 2 }, []string{"free disk"}},
		"a slow fsync":      {func(m *Measurements) { m.Shards[0].Disk.Fsync *= 2 }, []string{"fsync"}},
		"slow writes":       {func(m *Measurements) { m.Shards[0].Disk.Bytes /= 2 }, []string{"disk writes"}},
		"four far peers":    {far(4), nil},
		"five far peers":    {far(5), []string{"round trip to a quorum"}},
		"a second shard":    {func(m *Measurements) { m.Shards = append(m.Shards, m.Shards[0]) }, []string{"processor", "memory", "disk writes", "free disk"}},
		"a second shard, on a disk of its own": {func(m *Measurements) {
			m.Shards = append(m.Shards, m.Shards[0])
			m.Shards[1].Disk.device++
		}, []string{"processor", "memory"}},
	} {
		m := fit()
		test.harm(m)
		var short []string
		for _, f := range m.Judge(s.roster) {
			if f.Verdict == Short && f.Advice != "" {
				short = append(short, f.Part)
			}
		}
		if !slices.Equal(short, test.short) {
			t.Errorf("%s: %v fall short", name, short)
		}
	}
}

func TestAProcessorThatIsOverHalfFullIsWarnedOf(t *testing.T) {
	for cores, want := range map[int]Verdict{4: Short, 8: Warning, 16: Enough} {
		quick := 1e12 // A claim takes 100 µs of a core, and nothing else takes any time. With the votes, five cores are busy.
		work := Work{Signatures: quick, Yardstick: quick, Openings: quick, Misdealt: quick, Largest: quick, Rivals: quick, Strangers: 10_000 * float64(cores)}
		m := Measurements{Processor: Processor{cores, work}, Shards: []Shard{{}}}
		if f := m.judgeProcessor(Needs{Claims: 40_000}); f.Verdict != want || (f.Advice == "") != (want == Enough) {
			t.Errorf("%d cores were judged %+v", cores, f)
		}
	}
}

func TestManySlowCoresAreWarnedOf(t *testing.T) {
	needs := Needs{Claims: 28_000, Updates: 10_000}
	for cores, want := range map[int]Verdict{8: Enough, 64: Warning} {
		m := Measurements{Processor: Processor{cores, Work{Yardstick: 250_000}}}
		if f := m.judgeLoop(needs); f.Verdict != want {
			t.Errorf("%d cores that together check 250,000 signatures a second were judged %+v", cores, f)
		}
	}
}

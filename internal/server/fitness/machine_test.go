package fitness

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// A sample that failed early would make any processor look fast.
func TestTheSampleTakesAllTheWorkOfGoodClaims(t *testing.T) {
	s, err := newSample(13)
	if err != nil {
		t.Fatal(err)
	}
	errs, opened, good := s.verify(), s.open(), s.exchange()
	for i := range sampleClaims {
		if errs[i] != nil || opened[i] == nil || opened[i].Digest() != s.claims[i].Digest() || !good[i] {
			t.Fatalf("claim %d: the error is %v, it opens to %v, and good is %v", i, errs[i], opened[i], good[i])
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
	s, err := newSample(13)
	if err != nil {
		t.Fatal(err)
	}
	stored := Ledger{Names: 40e6, Bytes: 10e9}
	needs := NeedsOf(s.roster, stored)
	fit := func() *Measurements { // with a tenth to spare, in everything
		each := 3 * (1 + needs.OtherWork) * 1.1
		m := &Measurements{
			Processor: Processor{8, Work{each * needs.Work.Signatures, each * needs.Work.Openings, each * needs.Work.Exchanges}},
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
		"none":            {func(*Measurements) {}, nil},
		"slow signatures": {func(m *Measurements) { m.Processor.Work.Signatures /= 2 }, []string{"processor"}},
		"slow opening":    {func(m *Measurements) { m.Processor.Work.Openings /= 2 }, []string{"processor"}},
		"slow exchanges":  {func(m *Measurements) { m.Processor.Work.Exchanges /= 2 }, []string{"processor"}},
		"more names":      {func(m *Measurements) { m.Shards[0].Stored.Names *= 2 }, []string{"memory"}},
		"a larger ledger": {func(m *Measurements) { m.Shards[0].Stored.Bytes *= 2 }, []string{"free disk"}},
		"a slow fsync":    {func(m *Measurements) { m.Shards[0].Disk.Fsync *= 2 }, []string{"fsync"}},
		"slow writes":     {func(m *Measurements) { m.Shards[0].Disk.Bytes /= 2 }, []string{"disk writes"}},
		"four far peers":  {far(4), nil},
		"five far peers":  {far(5), []string{"round trip to a quorum"}},
		"a second shard":  {func(m *Measurements) { m.Shards = append(m.Shards, m.Shards[0]) }, []string{"processor", "memory", "disk writes", "free disk"}},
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

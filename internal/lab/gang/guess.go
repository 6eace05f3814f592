package gang

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// numbered takes apart a name such as hot-7.ark, after which anyone can guess hot-8.ark.
func numbered(name string) (series string, number int, ok bool) {
	name = strings.TrimSuffix(name, record.Suffix)
	series = name[:strings.LastIndex(name, "-")+1]
	number, err := strconv.Atoi(name[len(series):])
	return series, number, err == nil && series != ""
}

func nameIn(series string, number int) string { return series + strconv.Itoa(number) + record.Suffix }

// foretell flags the names of the races to come. No claim of such a name has a lead on it, so all wait the longer time.
type foretell struct {
	*player
	mu     sync.Mutex
	latest map[string]int // the number last claimed in each series
}

func (f *foretell) incoming(from *conn, m wire.Message) (kept bool) {
	b := from.honestBundle(m)
	if b == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range b.Records {
		if series, number, ok := numbered(r.Name); ok && r.Version == 1 {
			f.latest[series] = max(f.latest[series], number)
		}
	}
	return false
}

func (f *foretell) begin(ctx context.Context) {
	// An operator remembers a flag for at least the time of a notice.
	go every(ctx, max(tick, f.rules().Notice()*2/3), func() {
		f.mu.Lock()
		latest := maps.Clone(f.latest)
		clear(f.latest)
		f.mu.Unlock()
		var flags []wire.Flag
		for series, number := range latest {
			for ahead := range racesAhead {
				if (number+ahead)%f.cfg.Members == f.cfg.Place {
					name := record.HashName(nameIn(series, number+ahead))
					flags = append(flags, wire.Flag(name[:]))
				}
			}
		}
		for some := range slices.Chunk(flags, wire.MaxNotices) {
			f.tell(f.honest, &wire.Notices{Flags: some})
		}
		f.lies.Add(uint64(len(flags)))
	})
}

// guess keeps notices of the gang's own claims ripe for the races to come, and reveals each at the first sign that somebody wants
// the name. With flags it is corner: it also keeps those names out, so that every other claim of them is junior.
type guess struct {
	champion
	flags  bool
	latest map[string]int                  // the number last claimed in each series
	ready  memo[wire.Flag, *record.Record] // the claims that have been noticed
}

func (g *guess) submitted(r *record.Record, _ bool) { g.meet(r) }

func (g *guess) incoming(_ *conn, m wire.Message) (kept bool) {
	g.follow(m)
	switch m := m.(type) {
	case *wire.Notices:
		for _, flag := range m.Flags {
			g.reveal(flag)
		}
	case *wire.Bundle:
		for _, r := range m.Records {
			g.meet(r)
		}
	}
	return false
}

func (g *guess) meet(r *record.Record) {
	g.reveal(wire.FlagOf(r))
	series, number, ok := numbered(r.Name)
	if !ok || r.Version > 1 || r.Owner.Equal(record.Sole(g.owner.Public())) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.latest == nil {
		g.latest = map[string]int{}
	}
	g.latest[series] = max(g.latest[series], number)
	// After hot-1-7 comes hot-1-8, and in the end hot-2-0.
	if stem, phase, ok := numbered(strings.TrimSuffix(series, "-")); ok {
		next := stem + strconv.Itoa(phase+1) + "-"
		g.latest[next] = max(g.latest[next], 0)
	}
}

func (g *guess) claimFor(flag wire.Flag) *record.Record {
	g.mu.Lock()
	defer g.mu.Unlock()
	claim, _ := g.ready.get(flag)
	return claim
}

func (g *guess) reveal(flag wire.Flag) {
	if claim := g.claimFor(flag); claim != nil {
		g.takeUp(claim.Slot(), 0, func() *record.Record { return claim })
	}
}

func (g *guess) begin(ctx context.Context) {
	g.champion.begin(ctx)
	// The period is more than a notice's lead, and less than an operator remembers a flag.
	go every(ctx, max(tick, g.rules().Notice()*2/3), g.forewarn)
}

// forewarn gives this member's share of the notices, and of the flags for those that it gave before.
func (g *guess) forewarn() {
	g.mu.Lock()
	latest := maps.Clone(g.latest)
	g.mu.Unlock()
	for series, number := range latest {
		m := new(wire.Notices)
		for next := number; next < number+racesAhead; next++ {
			name := nameIn(series, next)
			if !g.inShard(name) {
				continue
			}
			claim, noticed := g.prepare(name)
			if next%g.cfg.Members != g.cfg.Place {
				continue
			}
			m.Notices = append(m.Notices, wire.Shorten(claim.Notice()))
			if g.flags && noticed {
				m.Flags = append(m.Flags, wire.FlagOf(claim))
			}
		}
		g.tell(g.honest, m)
		g.lies.Add(uint64(len(m.Notices) + len(m.Flags)))
	}
}

// prepare returns the gang's claim of a name, and whether it had one already.
func (g *guess) prepare(name string) (claim *record.Record, had bool) {
	hash := record.HashName(name)
	claim = g.claimFor(wire.Flag(hash[:]))
	had = claim != nil
	if !had {
		claim = g.claim(name)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ready.put(wire.FlagOf(claim), claim)
	return claim, had
}

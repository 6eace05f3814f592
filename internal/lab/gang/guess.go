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

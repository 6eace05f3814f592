package updates

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
)

var timesFormat = disk.Format{Kind: "update-times", Version: 1}

// A replayGuard lets each signed update through once. TSIG alone accepts a copy for five minutes, in which an
// eavesdropper could bring back an address that has since been replaced.
//
// The guard remembers each secret's latest MACs, and refuses any update that was signed no later than one whose MAC it
// has forgotten.
//
// A restart forgets all the MACs, and may find an empty disk or an old one. So the guard refuses all that was signed
// before it was opened, and no update is applied before its time of signing has come. In case the clock is set back,
// the newest time of signing is also stored before an update is let through. If the disk is lost as well,
// holding.Signed in the memo still covers the updates that were saved.
type replayGuard struct {
	dir    disk.FS
	opened time.Time

	mu        sync.Mutex
	newest    signingTimes          // as on disk
	forgotten signingTimes          // the newest among the updates that are not in recent
	recent    map[string][]*arrival // by secret, oldest first, and at most rememberedUpdates
}

// signingTimes are seconds since 1970, by the name of a secret or by the MAC of an update.
type signingTimes map[string]uint64

func (ts signingTimes) Code(c *codec.Codec) {
	names := slices.Sorted(maps.Keys(ts))
	codec.List(c, &names, 1<<16, func(name *string, c *codec.Codec) {
		c.String(name, 1024)
		signed := ts[*name]
		c.Uint64(&signed)
		ts[*name] = signed
	})
}

// An arrival is an update that has been let through.
type arrival struct {
	mac    string
	signed uint64
	sender string // its UDP address, or "" over TCP

	answered chan struct{} // closed once outcome is set
	outcome  error
}

func openReplayGuard(dir disk.FS, now time.Time) (*replayGuard, error) {
	g := &replayGuard{dir: dir, opened: now, newest: signingTimes{}, recent: map[string][]*arrival{}}
	_, err := timesFormat.Read(dir, g.newest)
	g.forgotten = maps.Clone(g.newest)
	return g, err
}

// admit returns the first arrival of an update: a, if the update is new, or the earlier arrival if it is a copy, or nil
// if it is too old to tell. After an error the update must not be applied.
func (g *replayGuard) admit(secret string, a *arrival) (first *arrival, _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	recent := g.recent[secret]
	if i := slices.IndexFunc(recent, func(earlier *arrival) bool { return earlier.mac == a.mac }); i >= 0 {
		return recent[i], nil
	}
	if a.signed <= max(secondOf(g.opened), g.forgotten[secret]) {
		return nil, nil
	}
	if len(recent) == rememberedUpdates {
		g.forgotten[secret], recent = max(g.forgotten[secret], recent[0].signed), recent[1:]
	}
	g.recent[secret] = append(recent, a)
	if a.signed > g.newest[secret] {
		newest := maps.Clone(g.newest)
		newest[secret] = a.signed
		if err := timesFormat.Write(g.dir, newest); err != nil {
			return a, err
		}
		g.newest = newest
	}
	return a, nil
}

// awaitSecond waits until the clock has reached a time of signing.
func awaitSecond(ctx context.Context, second uint64) error {
	for at := time.Unix(int64(second), 0); time.Now().Before(at); {
		select {
		case <-time.After(min(time.Until(at), time.Second)): // The clock may be set meanwhile.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

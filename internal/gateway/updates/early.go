package updates

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/internal/store/disk"
)

var earlyFormat = disk.Format{Kind: "early-updates", Version: 1}

// earlyUpdates remembers the well-signed updates that were refused because their time of signing was too far ahead, as
// when a tool has the wrong time zone. Otherwise an eavesdropper could replay one hours later, when its time comes. The
// file may be lost, so their senders are promised nothing: see mayYetApply.
//
// The replayGuard cannot remember them instead. After a restart it refuses all that was signed before the newest update
// that it has seen, which would lock the secret out for hours.
type earlyUpdates struct {
	dir disk.FS

	mu     sync.Mutex
	signed signingTimes // by MAC, as on disk, and at most maxEarly
}

func openEarlyUpdates(dir disk.FS) (*earlyUpdates, error) {
	e := &earlyUpdates{dir: dir, signed: signingTimes{}}
	_, err := earlyFormat.Read(dir, e.signed)
	return e, err
}

func (e *earlyUpdates) has(mac string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	_, known := e.signed[mac]
	return known
}

// add remembers an update until it is too old to be accepted anyway.
func (e *earlyUpdates) add(mac string, signed uint64) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, known := e.signed[mac]; known {
		return nil
	}
	kept, now := maps.Clone(e.signed), uint64(time.Now().Unix())
	maps.DeleteFunc(kept, func(_ string, signed uint64) bool { return signed+authority.MaxSkew < now })
	if len(kept) >= maxEarly {
		return errors.New("the time of signing is far ahead of this machine's, as it was in too many updates before")
	}
	kept[mac] = signed
	if err := earlyFormat.Write(e.dir, kept); err != nil {
		return err
	}
	e.signed = kept
	return nil
}

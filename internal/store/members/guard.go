package members

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
)

// An operator that knows only an old roster believes whatever that roster's retired keys sign. So the changes of roster
// are also stored in a second directory, the rollback guard, which outlives the data directory. The version of the
// newest roster is stored beside them, so that an operator can tell if it has lost them.
var reachedFormat = disk.Format{Kind: "roster-version", Version: 1}

// ErrRostersLost means that an operator once knew a later roster than any that it can read now.
var ErrRostersLost = errors.New("the stored changes of roster are damaged or missing")

// RecallRosters has v follow the changes of roster in the rollback guard or the data directory, whichever has more. It changes neither. Let v
// first follow any that were handed out, since those make up for damaged ones.
func RecallRosters(guard, data disk.FS, v *cert.Verifier) error {
	var reached uint64
	if _, err := reachedFormat.Read(guard, version(&reached)); errors.Is(err, disk.ErrDamaged) {
		reached = 2 // It does not exist before the first change.
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var longest certifiedList
	for _, fs := range []disk.FS{guard, data} {
		var changes certifiedList
		if _, err := rostersFormat.Read(fs, &changes); errors.Is(err, disk.ErrDamaged) {
			if !wasEmpty(fs) {
				reached = max(reached, 2)
			}
		} else if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if len(changes) > len(longest) {
			longest = changes
		}
	}
	// Changes that were handed out take the place of stored rivals, but not if the operator would then know fewer.
	if err := v.Follow(longest...); err != nil && len(longest) > len(v.Changes(0)) {
		return fmt.Errorf("the stored rosters are intact, but are not of this registry, or not those that were handed out: %w", err)
	}
	if known := v.Roster().Version(); known < reached {
		return fmt.Errorf("%w: this operator had reached roster %d at least, and can now read only as far as roster %d", ErrRostersLost, reached, known)
	}
	return nil
}

// wasEmpty reports whether a damaged file of rosters is recognisably one with no change in it, which earlier releases
// stored beside their evidence. A file that is cut off before its checksum could have had changes, and so does not
// count.
func wasEmpty(fs disk.FS) bool {
	file, err := fs.Open(rostersFormat.Kind)
	if err != nil {
		return false
	}
	defer file.Close()
	empty, err := rostersFormat.Encode(new(certifiedList))
	if err != nil || file.Size() > int64(len(empty)) {
		return false
	}
	left, err := io.ReadAll(disk.Salvage(file, 0, file.Size()))
	if err != nil {
		return false
	}
	agreeing := 0
	for i := len(rostersFormat.Line()); i < len(left); i++ {
		if left[i] == empty[i] {
			agreeing++
		}
	}
	countsNone := len(left) == len(empty) && left[len(left)-1] == 0 // The last byte is the number of changes.
	return countsNone || agreeing >= tellingBytes
}

// tellingBytes is so many bytes that two checksums never agree in them by chance.
const tellingBytes = 8

// KeepRosters durably stores all the changes of roster since the genesis in the rollback guard.
func KeepRosters(guard disk.FS, changes []*cert.Certified) error {
	if err := SaveRosters(guard, changes); err != nil {
		return err
	}
	return reachedFormat.Write(guard, version(new(uint64(len(changes)+1))))
}

// OpenRosters is RecallRosters, after which it sets a damaged copy aside, and gives each directory the changes that it lacks.
func OpenRosters(guard, data disk.FS, v *cert.Verifier) error {
	if err := RecallRosters(guard, data, v); err != nil {
		return err
	}
	var kept, stored certifiedList
	var reached uint64
	err := errors.Join(
		rostersFormat.ReadOrSetAside(guard, &kept), reachedFormat.ReadOrSetAside(guard, version(&reached)), rostersFormat.ReadOrSetAside(data, &stored),
	)
	changes := v.Changes(0)
	if err != nil {
		return err
	}
	if len(changes) == 0 {
		return SaveRosters(data, nil)
	}
	if !kept.endsLike(changes) || reached != v.Roster().Version() {
		err = KeepRosters(guard, changes)
	}
	if err == nil && !stored.endsLike(changes) {
		err = SaveRosters(data, changes)
	}
	return err
}

func (l certifiedList) endsLike(changes []*cert.Certified) bool {
	return len(l) > 0 && l[len(l)-1].Record.Digest() == changes[len(changes)-1].Record.Digest()
}

func version(v *uint64) codec.Value { return codec.Func(func(c *codec.Codec) { c.Uint64(v) }) }

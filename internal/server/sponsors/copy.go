package sponsors

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// The bills are in the ledger and in the executor's state, which only a running operator can read. So the operator
// keeps a copy of them in files, from which statements are made, and rewrites any part of the copy that is missing.

var headFormat = disk.Format{Kind: "bills", Version: 1, Dispensable: true}

// A head is the file that says how far the copy of the bills has got, as of one checkpoint.
type head struct {
	seat     int    // the operator's own
	time     uint64 // the checkpoint's agreed time, in milliseconds, or 0 if the operator has had none
	versions uint64 // how many versions of the bills' name the volumes hold
	open     bills.Sheet
}

func (h *head) Code(c *codec.Codec) {
	codec.Uint(c, &h.seat, roster.MaxSeats-1)
	c.Uint64(&h.time)
	c.Uint64(&h.versions)
	h.open.Code(c)
}

// toTheHour returns the encoding of a head, but with no finer a time than statements need.
func (h head) toTheHour() []byte {
	h.time -= h.time % uint64(time.Hour.Milliseconds())
	return codec.Append(nil, &h)
}

// A volume is one file of the copy: the data of up to volumeSize consecutive versions of the bills' name.
type volume [][]byte

const volumeSize = 256

func volumeFormat(number uint64) disk.Format {
	return disk.Format{Kind: fmt.Sprintf("bills-%06d", number), Version: 1, Dispensable: true}
}

func (v *volume) Code(c *codec.Codec) {
	codec.List(c, (*[][]byte)(v), volumeSize, func(data *[]byte, c *codec.Codec) { c.Bytes(data, record.MaxData) })
}

// A Source is where a running operator has the bills.
type Source struct {
	Seat     int
	Name     string // the name under which the ledger has the shard's bills
	Ledger   *ledger.Ledger
	Snapshot *wire.Snapshot // the operator's newest checkpoint and state, or nil
}

// CopyBills brings the copy up to a snapshot, unless the ledger has gone on from that. The next call then does.
func (k *Keeper) CopyBills(from Source) error {
	if k.copied == nil { // Write a head at once. Without one, a directory that is merely behind would look like an earlier release's.
		first := &head{seat: from.Seat}
		found, err := headFormat.Read(k.dir, new(head))
		if errors.Is(err, disk.ErrDamaged) || err == nil && !found {
			err = headFormat.Write(k.dir, first)
		}
		if err != nil {
			return err
		}
		k.copied = first
	}
	if from.Snapshot == nil || from.Snapshot.Checkpoint.Time == 0 || from.Snapshot.Checkpoint.Time == k.copied.time {
		return nil
	}
	name := record.HashName(from.Name)
	at, items, err := from.Ledger.Prove([]record.NameHash{name})
	if err != nil || at.Digest() != from.Snapshot.Checkpoint.Digest() {
		return unlessNotReady(err)
	}
	next := &head{from.Seat, at.Time, items[0].Version(), executor.BillsOf(from.Snapshot.ExecutorState)}
	if err := k.copyVolumes(from.Ledger, name, k.stillTrue(from.Ledger), next.versions); err != nil {
		return unlessNotReady(err)
	}
	if !bytes.Equal(next.toTheHour(), k.copied.toTheHour()) {
		if err := headFormat.Write(k.dir, next); err != nil {
			return err
		}
	}
	k.copied, k.lastSheet = next, items[0].Record
	return nil
}

// stillTrue returns how many of the copied versions need not be checked again. A rescue that this operator has had no part in can put
// other sheets in their place while it runs, and its statements would then bill claims that were lost.
func (k *Keeper) stillTrue(l *ledger.Ledger) uint64 {
	if k.lastSheet == nil {
		return 0
	}
	kept, err := l.History(k.lastSheet.Slot(), 1)
	if err != nil || len(kept) == 0 || kept[0].Digest() != k.lastSheet.Digest() {
		return 0
	}
	return k.lastSheet.Version
}

func unlessNotReady(err error) error {
	if errors.Is(err, ledger.ErrNotReady) {
		return nil
	}
	return err
}

// copyVolumes extends the copy from copied versions to wanted. Each run begins at 0, and so checks every volume once.
func (k *Keeper) copyVolumes(l *ledger.Ledger, name record.NameHash, copied, wanted uint64) (err error) {
	for copied < wanted && err == nil {
		copied = min((copied/volumeSize+1)*volumeSize, wanted)
		err = k.copyVolume(l, record.Slot{Name: name, Version: copied})
	}
	return err
}

// copyVolume writes the volume that ends with a slot, unless its file has the same already.
func (k *Keeper) copyVolume(l *ledger.Ledger, last record.Slot) error {
	format, count := volumeFormat((last.Version-1)/volumeSize), int((last.Version-1)%volumeSize+1)
	records, err := l.History(last, count)
	if err != nil {
		return err
	} else if len(records) != count {
		return ledger.ErrNotReady
	}
	var stored, wanted volume
	for _, r := range slices.Backward(records) {
		wanted = append(wanted, r.Data)
	}
	if _, err := format.Read(k.dir, &stored); err == nil && slices.EqualFunc(stored, wanted, bytes.Equal) {
		return nil
	}
	return format.Write(k.dir, &wanted)
}

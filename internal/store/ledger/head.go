package ledger

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

const headFile = "ledger-checkpoint"

var (
	// The head's version is 3 so that earlier releases refuse the directory. They would take the first file of pages
	// for the whole ledger.
	headFormat  = disk.Format{Kind: headFile, Version: 3, Alike: 2, MaxSize: 1 << 20}
	spareFormat = disk.Format{Kind: "ledger-spare", Version: 1, MaxSize: headFormat.MaxSize}
)

// A head is the newest checkpoint whose pages are durable. Only its checksum is checked, since its certificate may be of
// a roster that a process does not know yet when it starts.
type head struct {
	registry   record.Digest // zero in an import, for which the genesis file vouches
	checkpoint *cert.CertifiedCheckpoint
}

func (h *head) Code(c *codec.Codec) {
	h.registry.Code(c)
	codec.Pointer(&h.checkpoint, c)
}

// heads is what a directory has of the head and of its spare.
type heads struct {
	checkpoint *cert.CertifiedCheckpoint // nil if neither is sound
	damage     error                     // says why, if there was one
	hasSpare   bool
	damaged    []string // the names of the damaged files
}

// readHeads reads the stored checkpoint. It uses the spare copy only if the head is damaged or missing.
func readHeads(fs disk.FS, v *cert.Verifier) (found heads, _ error) {
	var sound *head
	for _, format := range []disk.Format{spareFormat, headFormat} {
		h := new(head)
		ok, err := format.Read(fs, h)
		switch {
		case ok:
			sound = h
		case errors.Is(err, disk.ErrDamaged):
			found.damaged, found.damage = append(found.damaged, format.Kind), fmt.Errorf("%w: %w", ErrCorrupt, err)
		case err != nil:
			return heads{}, err
		default:
			continue
		}
		found.hasSpare = found.hasSpare || format == spareFormat
	}
	if sound == nil {
		return found, nil
	}
	k := sound.checkpoint
	if k.Number > 0 && sound.registry != v.ID() || k.Number == 0 && v.Checkpoint(k, k.Shard) != nil {
		return heads{}, ErrForeign
	}
	found.checkpoint, found.damage = k, nil
	return found, nil
}

// KeepSpare has the ledger store each checkpoint in two files from now on, whichever program opens it. Only this file
// holds the newest certificate, so if every operator lost its only copy, none could fetch it from another. KeepSpare
// also mends either file from the other.
func (l *Ledger) KeepSpare() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.hasSpare = true
	if k := l.current.Load().stored; l.failed == nil && k != nil && (k.Number > 0 || k.Pages > 0) {
		l.failed = l.store(k)
	}
	return l.failed
}

// store durably makes k, whose pages are in the log, the head. The spare is written first, so that falling back on it
// never undoes a checkpoint. Each file is replaced whole, so that damage is never mistaken for a torn write and rolled
// back.
func (l *Ledger) store(k *cert.CertifiedCheckpoint) error {
	if err := l.log.sync(); err != nil {
		return err
	}
	for ; len(l.damagedHeads) > 0; l.damagedHeads = l.damagedHeads[1:] {
		if err := disk.CopyAside(l.fs, l.damagedHeads[0], 0); err != nil {
			return err
		}
	}
	h := &head{l.registry, k}
	if l.hasSpare {
		if err := spareFormat.Write(l.fs, h); err != nil {
			return err
		}
	}
	return headFormat.Write(l.fs, h)
}

// firstCheckpoint returns the empty checkpoint 0, or nil if the shard started with an import.
func firstCheckpoint(v *cert.Verifier, shard int) *cert.CertifiedCheckpoint {
	if empty := (&cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Shard: shard}}); v.Checkpoint(empty, shard) == nil {
		return empty
	}
	return nil
}

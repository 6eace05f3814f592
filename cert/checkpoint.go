package cert

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Checkpoint sums up one shard. Checkpoint 0 is the import at genesis, or else empty: zero in all but Shard.
type Checkpoint struct {
	Shard   int
	Number  uint64
	Prev    record.Digest // the digest of the checkpoint before
	Listed  record.Digest // ListDigest of the slots added since then
	Names   uint64
	Root    record.Digest // of the tree of names
	Pages   uint64
	LogRoot record.Digest // of the pages that hold every version of every name
	// Fold is the hash of what an operator needs, besides the names, to go on from here. Readers do not look into it. It is
	// zero in checkpoint 0, and in one at which a rescue restarts the shard.
	Fold record.Digest
	// Time is the operators' agreed time, in milliseconds since 1970: the median of the clocks in their latest reports. It is 0 if the
	// checkpoint has none, as in checkpoint 0, in a rescue's, and in those of protocol 3.
	Time uint64
}

// timedFlag is added to the shard's number in the layout of a checkpoint that has a time. A checkpoint without one keeps the bytes, and
// so the digest, that it had in protocol 3.
const timedFlag = roster.MaxShards

// Code reads or writes the binary layout.
func (k *Checkpoint) Code(c *codec.Codec) {
	head, timed := k.Shard, k.Time != 0
	if timed {
		head += timedFlag
	}
	if codec.Uint(c, &head, 2*timedFlag-1); c.Reading() {
		k.Shard, k.Time, timed = head%timedFlag, 0, head >= timedFlag
	} else if uint(k.Shard) >= roster.MaxShards {
		c.Fail(fmt.Errorf("there is no shard %d", k.Shard))
	}
	c.Uint64(&k.Number)
	k.Prev.Code(c)
	k.Listed.Code(c)
	c.Uint64(&k.Names)
	k.Root.Code(c)
	c.Uint64(&k.Pages)
	k.LogRoot.Code(c)
	k.Fold.Code(c)
	if timed {
		if c.Uint64(&k.Time); k.Time == 0 {
			c.Fail(errors.New("a checkpoint states the time 0"))
		}
	}
}

// Digest identifies the checkpoint.
func (k *Checkpoint) Digest() record.Digest {
	return sha256.Sum256(codec.Append([]byte("ark/checkpoint\x00"), k))
}

// Entry returns what an operator says to endorse the checkpoint.
func (k *Checkpoint) Entry() Entry {
	return Entry{Kind: KindCheckpoint, Number: k.Number, Digest: k.Digest()}
}

// ListDigest hashes the slots that a checkpoint adds, in the order of Slot.Compare.
func ListDigest(slots []record.Slot) record.Digest {
	buf := append(make([]byte, 0, 16+34*len(slots)), "ark/listed\x00"...)
	for i := range slots {
		buf = binary.AppendUvarint(append(buf, slots[i].Name[:]...), slots[i].Version)
	}
	return sha256.Sum256(buf)
}

// A CertifiedCheckpoint is a checkpoint with its certificate. Two kinds have no certificate: checkpoint 0, for which
// the genesis file vouches, and a checkpoint at which a Rescue restarts the shard.
type CertifiedCheckpoint struct {
	Checkpoint
	Certificate *Quorum
}

// Code reads or writes the binary layout.
func (k *CertifiedCheckpoint) Code(c *codec.Codec) {
	k.Checkpoint.Code(c)
	codec.Optional(&k.Certificate, c)
}

// Checkpoint checks that k is a certified checkpoint of shard.
func (v *Verifier) Checkpoint(k *CertifiedCheckpoint, shard int) error {
	switch {
	case k == nil || k.Shard != shard || uint(shard) >= uint(v.Shards()):
		return fmt.Errorf("%w: no checkpoint of shard %d", ErrInvalid, shard)
	case k.Number > 0 && k.Certificate == nil:
		return v.restart(&k.Checkpoint)
	case k.Number > 0 && k.Certificate.Entry != k.Entry():
		return errOtherSubject
	case k.Number > 0:
		return v.Quorum(k.Certificate, shard)
	case k.Certificate != nil || k.Digest() != Start(v.genesis, shard):
		return fmt.Errorf("%w: checkpoint 0 is not the one in the genesis file", ErrInvalid)
	}
	return nil
}

// Credible is like Checkpoint, but accepts retired signers as long as five of the signers are still seated. With fewer,
// retired keys and liars could have made the checkpoint up by themselves.
//
// It is only for a server that decides which pages to keep, and no answer to a reader may rest on it. Honest operators
// that were cut off may have signed a false checkpoint that is credible, so it must give way to any of a later roster.
func (v *Verifier) Credible(k *CertifiedCheckpoint, shard int) error {
	err := v.Checkpoint(k, shard)
	if errors.Is(err, ErrRetired) && k.Certificate != nil && v.seatedSigners(k.Certificate) >= v.Size().OneHonest() {
		return nil
	}
	return err
}

// Start returns the digest of a shard's checkpoint 0.
func Start(genesis *roster.Genesis, shard int) record.Digest {
	if len(genesis.Imported) > 0 {
		return genesis.Imported[shard]
	}
	return (&Checkpoint{Shard: shard}).Digest()
}

// A Certified is a record with the proof that it is the only record of its slot: its own certificate, or else a path to
// a certified checkpoint. It is what a write returns, and what a certificate file holds.
type Certified struct {
	Record      *record.Record
	Certificate *Quorum
	Checkpoint  *CertifiedCheckpoint // if there is no Certificate
	Path        Path
	// Later holds the versions after Record, up to the one that Certificate or Path is about. Their hash links prove an
	// old Record.
	Later []*record.Record
	// Rescue is set, instead of Certificate and Path, if the record is a roster that a rescue has made. Only
	// Verifier.Follow accepts it.
	Rescue *Rescue
}

// The three ways in which a Certified can vouch for its record.
const (
	pathForm uint8 = iota
	certificateForm
	rescueForm
)

// Code reads or writes the binary layout.
func (r *Certified) Code(c *codec.Codec) {
	codec.Pointer(&r.Record, c)
	codec.Pointers(c, &r.Later, 1<<20)
	form := r.form()
	codec.Uint(c, &form, rescueForm)
	if c.Reading() {
		*r = Certified{Record: r.Record, Later: r.Later}
	}
	switch form {
	case pathForm:
		codec.Pointer(&r.Checkpoint, c)
		r.Path.Code(c)
	case certificateForm:
		codec.Pointer(&r.Certificate, c)
	default:
		codec.Pointer(&r.Rescue, c)
	}
}

func (r *Certified) form() uint8 {
	switch {
	case r.Rescue != nil:
		return rescueForm
	case r.Certificate != nil:
		return certificateForm
	}
	return pathForm
}

// MarshalBinary returns the encoding.
func (r *Certified) MarshalBinary() ([]byte, error) { return codec.AppendChecked(nil, r) }

// UnmarshalBinary decodes data, and keeps it. It verifies nothing.
func (r *Certified) UnmarshalBinary(data []byte) error { return codec.Decode(data, r) }

// Certified checks that the record is authentic. That does not show it to be the newest: see Answer.
func (v *Verifier) Certified(r *Certified) error {
	if err := r.complete(); err != nil {
		return err
	}
	newest := r.Record
	for _, next := range r.Later {
		if err := next.Follows(newest); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		newest = next
	}
	slot := newest.Slot()
	shard := slot.Name.Shard(v.Shards())
	if r.Certificate != nil {
		return v.certificate(r.Certificate, shard, slot, newest.Digest())
	}
	verdict := v.Checkpoint(r.Checkpoint, shard) // ErrRetired means that all else is in order, so it is reported last
	if verdict != nil && !errors.Is(verdict, ErrRetired) {
		return verdict
	}
	leaf, err := r.Path.Check(r.Checkpoint.Root, slot.Name)
	if err == nil && leaf != (Leaf{slot, newest.Digest()}) {
		return fmt.Errorf("%w: the checkpoint does not hold this record", ErrInvalid)
	}
	return cmp.Or(err, verdict)
}

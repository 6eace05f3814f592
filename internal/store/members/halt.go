package members

import (
	"errors"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// These two files are for a rescue: see package rescue.
var (
	haltedFormat   = disk.Format{Kind: "halted", Version: 2}
	outcomesFormat = disk.Format{Kind: "outcomes", Version: 2}
)

// ErrHalted means that the operator has given a survey of its disk, and must sign nothing more under that roster.
var ErrHalted = errors.New(`this operator has halted for a rescue. Run "ark rescue apply"; or, if the halt was a mistake or is called off, and nobody has signed a plan that has its survey, delete the file "halted" in the data directory`)

// A HaltNote says which halt a directory is in.
type HaltNote struct {
	Nonce  [16]byte
	Survey record.Digest // the digest of the last survey that it has given
}

// Code reads or writes the binary layout.
func (n *HaltNote) Code(c *codec.Codec) {
	c.Fixed(n.Nonce[:])
	n.Survey.Code(c)
}

// Halt durably marks a directory as one that must not run.
func Halt(fs disk.FS, note HaltNote) error { return haltedFormat.Write(fs, &note) }

// LoadHaltNote returns what Halt has stored. That is zero if the file is missing or damaged, or is of version 1, which had no note.
func LoadHaltNote(fs disk.FS) (note HaltNote, _ error) {
	_, err := haltedFormat.Read(fs, &note)
	if errors.Is(err, disk.ErrDamaged) || errors.Is(err, disk.ErrUnknownFormat) {
		return HaltNote{}, nil
	}
	return note, err
}

// Release undoes Halt.
func Release(fs disk.FS) error { return fs.Remove(haltedFormat.Kind) }

// CheckNotHalted returns ErrHalted between Halt and Release.
func CheckNotHalted(fs disk.FS) error {
	names, err := fs.List()
	if slices.Contains(names, haltedFormat.Kind) {
		return ErrHalted
	}
	return err
}

// SaveOutcomes durably stores the certificates of records that are in no checkpoint yet.
func SaveOutcomes(fs disk.FS, outcomes []*cert.Certified) error {
	return outcomesFormat.Write(fs, (*certifiedList)(&outcomes))
}

// LoadOutcomes returns what SaveOutcomes last stored, unverified.
func LoadOutcomes(fs disk.FS) ([]*cert.Certified, error) {
	var outcomes certifiedList
	err := outcomesFormat.ReadOrSetAside(fs, &outcomes)
	return outcomes, err
}

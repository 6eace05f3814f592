package members

import (
	"errors"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
)

// These two files are for a rescue: see package rescue.
var (
	haltedFormat   = disk.Format{Kind: "halted", Version: 1}
	outcomesFormat = disk.Format{Kind: "outcomes", Version: 2, Protocol1: 1}
)

// ErrHalted means that the operator has given a survey of its disk, and must sign nothing more under that roster.
var ErrHalted = errors.New(`this operator has halted for a rescue. Run "ark rescue apply"; or, if the halt was a mistake or is called off, and nobody has signed a plan that has its survey, delete the file "halted" in the data directory`)

// Halt durably marks a directory as one that must not run.
func Halt(fs disk.FS) error { return disk.WriteFile(fs, haltedFormat.Kind, haltedFormat.Line()) }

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

// Package members stores what a server has learned about the registry's operators since the genesis: the changes of roster,
// and the evidence against those who have lied. Each is one small file that is replaced whole.
//
// A damaged file is set aside and counts as empty. Evidence can be had again from the peers, and the rosters from a second copy:
// see RecallRosters. A file in an unknown format gives disk.ErrUnknownFormat.
package members

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/roster"
)

var (
	rostersFormat = disk.Format{Kind: "rosters", Version: 2, MaxSize: 256 << 20}
	// The version is 3 so that releases which speak version 2 of the protocol refuse the directory. See
	// journal/bugs/going-back.md.
	evidenceFormat = disk.Format{Kind: "evidence", Version: 3, Alike: 2}
)

type certifiedList []*cert.Certified

func (l *certifiedList) Code(c *codec.Codec) {
	codec.Pointers(c, (*[]*cert.Certified)(l), math.MaxInt32)
}

type caseList []*cert.Evidence

func (l *caseList) Code(c *codec.Codec) { codec.Pointers(c, (*[]*cert.Evidence)(l), math.MaxInt32) }

// SaveRosters durably stores all the changes of roster since the genesis, oldest first. It writes no file while there
// are no changes, since a damaged file would later be taken to mean that some were lost.
func SaveRosters(fs disk.FS, changes []*cert.Certified) error {
	if len(changes) == 0 {
		if err := fs.Remove(rostersFormat.Kind); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	}
	return rostersFormat.Write(fs, (*certifiedList)(&changes))
}

// LoadRosters has v follow the stored changes of roster.
func LoadRosters(fs disk.FS, v *cert.Verifier) error {
	var changes certifiedList
	if err := rostersFormat.ReadOrSetAside(fs, &changes); err != nil {
		return err
	}
	if err := v.Follow(changes...); err != nil {
		return fmt.Errorf("the stored rosters are intact, but are not of this registry: %w", err)
	}
	return nil
}

// StoredChanges returns the changes of roster in a directory that may be anyone's, as far as they verify. It changes no file.
func StoredChanges(dir disk.FS, genesis *roster.Genesis) ([]*cert.Certified, error) {
	alone := cert.NewOperatorVerifier(genesis)
	view, err := disk.Scratch(dir)
	if err == nil {
		err = LoadRosters(view, alone)
	}
	return alone.Changes(0), err
}

// SaveEvidence durably stores all the evidence that is held.
func SaveEvidence(fs disk.FS, cases []*cert.Evidence) error {
	return evidenceFormat.Write(fs, (*caseList)(&cases))
}

// BarEarlierBuilds durably puts the file of evidence into the version that builds without a rollback guard refuse, and keeps all its cases.
func BarEarlierBuilds(fs disk.FS) error {
	var cases caseList
	if err := evidenceFormat.ReadOrSetAside(fs, &cases); err != nil {
		return err
	}
	return SaveEvidence(fs, cases)
}

// LoadEvidence returns the stored cases that v can verify. It may be unable to verify a case whose roster has been lost. A
// copy of the file is then set aside, since the next save would destroy that case.
func LoadEvidence(fs disk.FS, v *cert.Verifier) ([]*cert.Evidence, error) {
	var cases caseList
	if err := evidenceFormat.ReadOrSetAside(fs, &cases); err != nil {
		return nil, err
	}
	stored := len(cases)
	cases = slices.DeleteFunc(cases, func(e *cert.Evidence) bool {
		err := v.Evidence(e)
		return err != nil && !errors.Is(err, cert.ErrRetired) // It convicts nobody now, but it did when it was stored.
	})
	if len(cases) < stored {
		return cases, disk.CopyAside(fs, evidenceFormat.Kind, 0)
	}
	return cases, nil
}

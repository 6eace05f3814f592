package cert

import (
	"bytes"
	"cmp"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// The types of the PEM blocks in a File. Each ends in the version of its layout.
const (
	rosterBlock      = "ARK ROSTER V2"
	certificateBlock = "ARK CERTIFICATE V2"
	lookupBlock      = "ARK LOOKUP V2"
	evidenceBlock    = "ARK EVIDENCE V2"
	datedBlock       = "ARK DATED V2"
)

// otherBlock matches the types of block that another version may write.
var otherBlock = regexp.MustCompile(`^ARK [A-Z]+ V[0-9]+$`)

// A File holds certificates, lookups or evidence, to be checked offline. It starts with the changes to the roster, so that the
// genesis file is all that its reader needs. It is stored as PEM.
type File struct {
	Changes      []*Certified
	Certificates []*Certified
	Lookups      []*Lookup
	Evidence     []*Evidence
	Dated        []*Dated
}

// Len returns how many blocks the file has, of all kinds.
func (f *File) Len() int {
	return len(f.Changes) + len(f.Certificates) + len(f.Lookups) + len(f.Evidence) + len(f.Dated)
}

// MarshalText returns the file's text.
func (f *File) MarshalText() ([]byte, error) {
	var text bytes.Buffer
	err := errors.Join(
		writeBlocks(&text, rosterBlock, f.Changes),
		writeBlocks(&text, certificateBlock, f.Certificates),
		writeBlocks(&text, lookupBlock, f.Lookups),
		writeBlocks(&text, evidenceBlock, f.Evidence),
		writeBlocks(&text, datedBlock, f.Dated),
	)
	return text.Bytes(), err
}

func writeBlocks[T codec.Value](text *bytes.Buffer, kind string, values []T) error {
	for _, value := range values {
		data, err := codec.AppendChecked(nil, value)
		if err != nil {
			return err
		}
		pem.Encode(text, &pem.Block{Type: kind, Bytes: data})
	}
	return nil
}

// UnmarshalText reads a file, and verifies nothing. The error for a version that this program does not know wraps
// record.ErrUnsupported.
func (f *File) UnmarshalText(text []byte) error {
	text = bytes.TrimSpace(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")))
	var read File
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if err := read.add(block); err != nil {
			return err
		}
	}
	// The file must hold nothing but what was decoded. Package pem silently skips damaged blocks and stray text, and a
	// person might think that those had been verified too.
	again, _ := read.MarshalText() // what was decoded is complete
	if !bytes.Equal(bytes.TrimSpace(again), text) {
		return fmt.Errorf("%w: the file is damaged, or holds something besides certificates and evidence", record.ErrMalformed)
	}
	*f = read
	return nil
}

func (f *File) add(block *pem.Block) error {
	var value codec.Value
	switch certified, evidence := new(Certified), new(Evidence); block.Type {
	case rosterBlock:
		f.Changes, value = append(f.Changes, certified), certified
	case certificateBlock:
		f.Certificates, value = append(f.Certificates, certified), certified
	case lookupBlock:
		lookup := new(Lookup)
		f.Lookups, value = append(f.Lookups, lookup), lookup
	case evidenceBlock:
		f.Evidence, value = append(f.Evidence, evidence), evidence
	case datedBlock:
		dated := new(Dated)
		f.Dated, value = append(f.Dated, dated), dated
	default:
		return unknownBlock(block.Type)
	}
	return codec.Decode(block.Bytes, value)
}

func unknownBlock(kind string) error {
	if !otherBlock.MatchString(kind) {
		return fmt.Errorf("%w: a block of type %q is neither a certificate nor evidence", record.ErrMalformed, kind)
	}
	return fmt.Errorf("a block of type %q is %w", kind, record.ErrUnsupported)
}

// File follows the file's changes to the roster, and checks each certificate, lookup, dated proof and piece of evidence. It also checks
// the certificates against each other: none may be another's rival, and a record must bear its owner's signature wherever
// it is a first claim or the record before it is at hand. Like Certified, it does not show that any record is the newest.
func (v *Verifier) File(f *File) error {
	if err := v.Follow(f.Changes...); err != nil {
		return retiredIsInvalid(err)
	}
	var retired error // ErrRetired means that all else is in order, so it is reported last
	// These records are checked against each other. One from before a rescue is left out, since its slot may lawfully have been
	// decided again.
	var records []*Certified
	for _, c := range f.Certificates {
		err := v.Certified(c)
		if errors.Is(err, ErrRetired) {
			retired = err
		} else if err != nil {
			return err
		}
		if !errors.Is(err, ErrRescued) {
			records = append(records, c)
		}
	}
	for _, l := range f.Lookups {
		_, err := v.Lookup(l)
		if errors.Is(err, ErrOldRoster) {
			retired = err
		} else if err != nil {
			return err
		}
		if certified := l.Certified(); certified != nil && l.Answer.Statements[0].Roster >= v.LastRescue() {
			certified.Checkpoint = l.Answer.Checkpoint // which has been verified, even if the record is newer
			records = append(records, certified)
		}
	}
	var verdicts []error
	for _, e := range f.Evidence {
		verdicts = append(verdicts, v.Evidence(e))
	}
	for _, d := range f.Dated {
		_, err := v.Dated(d)
		verdicts = append(verdicts, err)
	}
	for _, err := range verdicts {
		if err != nil && !errors.Is(err, ErrRetired) {
			return err
		}
		retired = cmp.Or(retired, err)
	}
	return cmp.Or(v.consistent(records), retired)
}

// retiredIsInvalid turns ErrRetired into an error that says "invalid". It is for a change or a lookup that the rosters
// of its own time had already retired, so that it never verified. ErrRetired would tell the caller that all else is in
// order, although the checks stopped there.
func retiredIsInvalid(err error) error {
	if errors.Is(err, ErrRetired) {
		return fmt.Errorf("%w: it was %v", ErrInvalid, err)
	}
	return err
}

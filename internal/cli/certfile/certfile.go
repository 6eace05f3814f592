// Package certfile reads and writes the files in which users hold certificates, saved lookups, evidence and changes of roster.
package certfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// Write writes a file of certificates, lookups or evidence, beginning with all the changes of roster that v knows. It
// may replace an earlier file of the same kind, but nothing else, so that a mistyped path destroys neither a key nor
// the proof of a lie.
func Write(v *cert.Verifier, path string, file cert.File) error {
	file.Changes = v.Changes(0)
	text, err := file.MarshalText()
	if err != nil {
		return err
	}
	return explainCertFile(path, files.Update(path, text, 0o644, kindOf(file).recognise))
}

// WriteCertificate is Write for a file with one certificate.
func WriteCertificate(v *cert.Verifier, path string, certified *cert.Certified) error {
	return Write(v, path, cert.File{Certificates: []*cert.Certified{certified}})
}

// A Kind says what a file holds besides changes to the roster.
type Kind struct{ Certificates, lookups, Evidence, Dated bool }

func kindOf(file cert.File) Kind {
	return Kind{len(file.Certificates) > 0, len(file.Lookups) > 0, len(file.Evidence) > 0, len(file.Dated) > 0}
}

func (k Kind) recognise(text []byte) bool {
	var file cert.File
	return file.UnmarshalText(text) == nil && kindOf(file) == k
}

// Check fails if Write would refuse to put a file of this kind at a path. An empty path names no file.
func (k Kind) Check(path string) error {
	if path == "" {
		return nil
	}
	return explainCertFile(path, files.CheckUpdate(path, k.recognise))
}

// explainCertFile says why a file was not replaced.
func explainCertFile(path string, err error) error {
	if !errors.Is(err, os.ErrExist) {
		return err
	}
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		if _, err := Parse(path); errors.Is(err, record.ErrUnsupported) {
			return err
		}
	}
	return exit.Errorf(exit.Usage, "%s exists and is damaged or holds something else, so it is never overwritten; move it, or choose another name", path)
}

// Parse reads a file, and verifies nothing in it.
func Parse(path string) (file cert.File, err error) {
	text, err := files.ReadText(path, files.MaxCertificates)
	if err != nil {
		return file, err
	}
	return ParseText(path, text)
}

// Is reports whether a file looks like one of this package's, and not like a draft. It leaves a pipe unread.
func Is(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	text, _ := files.ReadText(path, files.MaxCertificates)
	return !json.Valid(text) && bytes.Contains(text, []byte("-----BEGIN "))
}

// ParseText is Parse for a file that has been read. The path is for its errors.
func ParseText(path string, text []byte) (file cert.File, err error) {
	err = file.UnmarshalText(text)
	switch {
	case bytes.HasPrefix(text, []byte("-----BEGIN "+claimBlock)):
		return file, exit.Errorf(exit.Invalid, "%s keeps a draw that was lost. Check it with \"ark verify --draw\".", path)
	case errors.Is(err, record.ErrUnsupported):
		return file, exit.Errorf(exit.Error, "%s: %w.\nThe file has been left as it is. Upgrade ark to read it, if a newer release wrote it.", path, err)
	case err != nil:
		return file, exit.Errorf(exit.Invalid, "%s is damaged, or is neither a certificate nor evidence: %w", path, err)
	}
	return file, nil
}

// ReadAll verifies all that is in some files, as if they were one, and moves v on through their changes to the roster.
func ReadAll(v *cert.Verifier, paths ...string) (all cert.File, err error) {
	for _, path := range paths {
		file, err := Parse(path)
		if err != nil {
			return all, err
		}
		all.Changes = append(all.Changes, file.Changes...)
		all.Certificates = append(all.Certificates, file.Certificates...)
		all.Lookups = append(all.Lookups, file.Lookups...)
		all.Evidence = append(all.Evidence, file.Evidence...)
		all.Dated = append(all.Dated, file.Dated...)
	}
	return all, Verify(v, strings.Join(paths, " with "), &all)
}

// Verify is Verifier.File, with errors that name the files and say what to do.
func Verify(v *cert.Verifier, names string, file *cert.File) error {
	switch err := v.File(file); {
	case errors.Is(err, cert.ErrRescued):
		return exit.Errorf(exit.Retired, "%s is in order, but was %w, so the write may have been given up.\n"+
			"\"ark renew\" finds out, and replaces the certificate if it was not.", names, cert.ErrRescued)
	case errors.Is(err, cert.ErrEvidenceRetired):
		return exit.Errorf(exit.Retired, "%s is in order, but convicts nobody now: it was %w.\n"+
			"Whoever has found retired keys could have made it, against an honest operator.", names, cert.ErrEvidenceRetired)
	case errors.Is(err, cert.ErrRetired):
		return exit.Errorf(exit.Retired, "%s is in order, but was %w. Nobody guards such a key.\n"+
			"For a certificate from today's operators, use \"ark renew\".", names, cert.ErrRetired)
	case errors.Is(err, cert.ErrOldRoster):
		return exit.Errorf(exit.Retired, "%s is in order, but was %w.\n"+
			"Believe it only if you know that it was saved before that change.", names, cert.ErrOldRoster)
	case errors.Is(err, cert.ErrRivals), errors.Is(err, record.ErrBadSignature):
		return exit.Errorf(exit.Invalid, "%s %w.\n%s", names, err, BrokenRegistry(v))
	case err != nil:
		return exit.Errorf(exit.Invalid, "%s is not valid in registry %.16s: %w", names, v.ID(), err)
	}
	return nil
}

// BrokenRegistry says what it means when something that was certified turns out to be unlawful.
func BrokenRegistry(v *cert.Verifier) string {
	return fmt.Sprintf("That cannot happen unless more than %d operators' keys, past or present, have lied, or the import at genesis was false.\n"+
		"Believe none of it, keep what you hold, and tell the operators.", v.Size().Liars())
}

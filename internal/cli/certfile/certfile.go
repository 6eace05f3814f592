package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/record"
)

// writeCertFile writes a file of certificates, lookups or evidence, after all the changes to the roster that v knows. It may
// replace an earlier file of the same kind, but nothing else: a slip must cost neither a key nor the proof of a lie.
func writeCertFile(v *cert.Verifier, path string, file cert.File) error {
	file.Changes = v.Changes(0)
	text, err := file.MarshalText()
	if err != nil {
		return err
	}
	return explainCertFile(path, files.Update(path, text, 0o644, kindOf(file).recognise))
}

func writeCertificate(v *cert.Verifier, path string, certified *cert.Certified) error {
	return writeCertFile(v, path, cert.File{Certificates: []*cert.Certified{certified}})
}

// A certFileKind says what a file holds besides changes to the roster.
type certFileKind struct{ certificates, lookups, evidence bool }

func kindOf(file cert.File) certFileKind {
	return certFileKind{len(file.Certificates) > 0, len(file.Lookups) > 0, len(file.Evidence) > 0}
}

func (k certFileKind) recognise(text []byte) bool {
	var file cert.File
	return file.UnmarshalText(text) == nil && kindOf(file) == k
}

// check fails if writeCertFile would refuse to put a file of this kind at a path. An empty path names no file.
func (k certFileKind) check(path string) error {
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
		if _, err := parseCertFile(path); errors.Is(err, record.ErrUnsupported) {
			return err
		}
	}
	return fail(exitUsage, "%s exists and is damaged or holds something else, so it is never overwritten; move it, or choose another name", path)
}

func parseCertFile(path string) (file cert.File, err error) {
	text, err := files.ReadText(path, files.MaxCertificates)
	if err != nil {
		return file, err
	}
	err = file.UnmarshalText(text)
	switch {
	case errors.Is(err, record.ErrProtocol1):
		return file, fail(exitError, "%s: %w.\nThe file has been left as it is. Only the release of ark that wrote it can read it.", path, err)
	case errors.Is(err, record.ErrUnsupported):
		return file, fail(exitError, "%s: %w.\nThe file has been left as it is. Upgrade ark to read it.", path, err)
	case err != nil:
		return file, fail(exitInvalid, "%s is damaged, or is neither a certificate nor evidence: %w", path, err)
	}
	return file, nil
}

// readCertFiles verifies all that is in some files, as if they were one, and moves v on through their changes to the roster.
func readCertFiles(v *cert.Verifier, paths ...string) (all cert.File, err error) {
	for _, path := range paths {
		file, err := parseCertFile(path)
		if err != nil {
			return all, err
		}
		all.Changes = append(all.Changes, file.Changes...)
		all.Certificates = append(all.Certificates, file.Certificates...)
		all.Lookups = append(all.Lookups, file.Lookups...)
		all.Evidence = append(all.Evidence, file.Evidence...)
	}
	return all, verifyCertFile(v, strings.Join(paths, " with "), &all)
}

// verifyCertFile is Verifier.File, with errors that name the files and say what to do.
func verifyCertFile(v *cert.Verifier, names string, file *cert.File) error {
	switch err := v.File(file); {
	case errors.Is(err, cert.ErrRescued):
		return fail(exitRetired, "%s is in order, but was %w, so the write may have been given up.\n"+
			"\"ark renew\" finds out, and replaces the certificate if it was not.", names, cert.ErrRescued)
	case errors.Is(err, cert.ErrEvidenceRetired):
		return fail(exitRetired, "%s is in order, but convicts nobody now: it was %w.\n"+
			"Whoever has found retired keys could have made it, against an honest operator.", names, cert.ErrEvidenceRetired)
	case errors.Is(err, cert.ErrRetired):
		return fail(exitRetired, "%s is in order, but was %w. Nobody guards such a key.\n"+
			"For a certificate from today's operators, use \"ark renew\".", names, cert.ErrRetired)
	case errors.Is(err, cert.ErrOldRoster):
		return fail(exitRetired, "%s is in order, but was %w.\n"+
			"Believe it only if you know that it was saved before that change.", names, cert.ErrOldRoster)
	case errors.Is(err, cert.ErrRivals), errors.Is(err, record.ErrBadSignature):
		return fail(exitInvalid, "%s %w.\n%s", names, err, brokenRegistry(v))
	case err != nil:
		return fail(exitInvalid, "%s is not valid in registry %.16s: %w", names, v.ID(), err)
	}
	return nil
}

// brokenRegistry says what it means when something that was certified turns out to be unlawful.
func brokenRegistry(v *cert.Verifier) string {
	return fmt.Sprintf("That cannot happen unless more than %d operators' keys, past or present, have lied, or the import at genesis was false.\n"+
		"Believe none of it, keep what you hold, and tell the operators.", v.Size().Liars())
}

package cli

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/record"
)

// writeCertFile writes a file of certificates, lookups or evidence, after all the changes to the roster that v knows. It may
// replace an earlier file of the same kind, but nothing else: a slip must cost neither a key nor the proof of a lie.
func writeCertFile(v *cert.Verifier, path string, file cert.File) error {
	file.Changes = v.Changes(0)
	return storeCertFile(path, file)
}

func storeCertFile(path string, file cert.File) error {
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
	names := strings.Join(paths, " with ")
	switch err := v.File(&all); {
	case errors.Is(err, cert.ErrRescued):
		return all, fail(exitRetired, "%s is in order, but was %w, so the write may have been given up.\n"+
			"\"ark renew\" finds out, and replaces the certificate if it was not.", names, cert.ErrRescued)
	case errors.Is(err, cert.ErrEvidenceRetired):
		return all, fail(exitRetired, "%s is in order, but convicts nobody now: it was %w.\n"+
			"Whoever has found retired keys could have made it, against an honest operator.", names, cert.ErrEvidenceRetired)
	case errors.Is(err, cert.ErrRetired):
		return all, fail(exitRetired, "%s is in order, but was %w. Nobody guards such a key.\n"+
			"For a certificate from today's operators, use \"ark renew\".", names, cert.ErrRetired)
	case errors.Is(err, cert.ErrOldRoster):
		return all, fail(exitRetired, "%s is in order, but was %w.\n"+
			"Believe it only if you know that it was saved before that change.", names, cert.ErrOldRoster)
	case errors.Is(err, cert.ErrRivals), errors.Is(err, record.ErrBadSignature):
		return all, fail(exitInvalid, "%s %w.\n%s", names, err, brokenRegistry(v))
	case err != nil:
		return all, fail(exitInvalid, "%s is not valid in registry %.16s: %w", names, v.ID(), err)
	}
	return all, nil
}

// brokenRegistry says what it means when something that was certified turns out to be unlawful.
func brokenRegistry(v *cert.Verifier) string {
	return fmt.Sprintf("That cannot happen unless more than %d operators' keys, past or present, have lied, or the import at genesis was false.\n"+
		"Believe none of it, keep what you hold, and tell the operators.", v.Size().Liars())
}

func (a *app) verifyCommand() *cobra.Command {
	var challenge string
	cmd := &cobra.Command{
		Use:   "verify FILE...",
		Short: "Check saved certificates, lookups or evidence, offline",
		Long: `Check saved certificates, lookups or evidence against the genesis file. It needs no network.

A certificate proves that a record is the one record of its version. It does NOT
show who owns the name now: it stays valid after a transfer. Use "ark lookup" for that.

The certificates are also checked against each other. Two for one version of a name are
refused, and so is a record that its owner did not sign, if it is version 1 or the
version before it is among them.

A lookup saved with "ark lookup --proof" shows what the name was at some moment, or that it had never been
claimed. No clock says when. To know that it is recent, give the other party a text that they could
not have foreseen, for their --challenge, and name the same text here.`,
		Example: "  ark verify example.cert --genesis genesis.json\n  ark verify mine.cert theirs.cert",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return a.verify(args, challenge) },
	}
	// --challenge keeps an old proof from passing for a new one. It is off because certificates, and lookups made without that text, then
	// fail. Give it when you chose the text for somebody's "ark lookup --proof". No gain was measured, and no journal entry discusses it.
	cmd.Flags().StringVar(&challenge, "challenge", "", "fail unless the files hold only lookups that were made after this `text` was known")
	return cmd
}

// nonceFor returns the nonce of a lookup that answers a challenge, or a random one if there is none.
func nonceFor(challenge string) [16]byte {
	sum := sha256.Sum256([]byte("ark/challenge\x00" + cmp.Or(challenge, rand.Text())))
	return [16]byte(sum[:])
}

// checkChallenge fails unless there is nothing in found but lookups that answer the challenge.
func checkChallenge(found cert.File, challenge string) error {
	unanswered := slices.ContainsFunc(found.Lookups, func(l *cert.Lookup) bool { return l.Nonce != nonceFor(challenge) })
	if unanswered || len(found.Lookups) == 0 || len(found.Certificates) > 0 {
		return fail(exitInvalid, "that is not a lookup made for this challenge, so it may be of any age")
	}
	return nil
}

const notDated = "A saved lookup does not say when it was made, and the name may have changed since. See --challenge."

const notCurrent = "A certificate does not show who owns the name now: it may have been changed, transferred or released since. Use \"ark lookup\" for that."

func (a *app) verify(paths []string, challenge string) error {
	v, err := a.verifier()
	if err != nil {
		return err
	}
	found, err := readCertFiles(v, paths...)
	if err != nil {
		return err
	}
	if len(found.Certificates)+len(found.Lookups)+len(found.Evidence) == 0 {
		return fail(exitInvalid, "there is neither a certificate nor evidence in %s", strings.Join(paths, " or "))
	}
	if challenge != "" {
		if err := checkChallenge(found, challenge); err != nil {
			return err
		}
	}
	a.remember(v.Heard())
	a.reportVerified(v, found, challenge != "")
	return nil
}

// reportVerified shows what was in some files that have been verified. challenged is set if their lookups answer a challenge.
func (a *app) reportVerified(v *cert.Verifier, found cert.File, challenged bool) {
	result := struct {
		Valid        bool              `json:"valid"`
		Certificates []certificateView `json:"certificates,omitempty"`
		Lookups      []lookupView      `json:"lookups,omitempty"`
		Evidence     []evidenceView    `json:"evidence,omitempty"`
		Warning      string            `json:"warning,omitempty"`
	}{Valid: true, Evidence: viewEvidence(v, found.Evidence)}
	for _, certified := range found.Certificates {
		result.Certificates = append(result.Certificates, viewCertificate(v, certified, ""))
		result.Warning = notCurrent
	}
	moment := "at some moment after the challenge was known"
	for _, l := range found.Lookups {
		vouchers, _ := v.Lookup(l) // it has been verified
		result.Lookups = append(result.Lookups, viewLookup(v, l.Name, l.Answer.Items[0].Record, vouchers))
		if !challenged {
			moment, result.Warning = "when it was looked up", cmp.Or(result.Warning, notDated)
		}
	}
	a.report(result, func() {
		for _, l := range result.Lookups {
			if l.Record == nil {
				a.printf("Valid: %s had never been claimed, %s.", l.Name, moment)
			} else {
				a.printf("Valid: %s was at version %d, %s.", l.Name, l.Record.Version, moment)
				a.printRecord(l.Record)
			}
			a.field("vouched", fmt.Sprintf("by %d operators: %s", len(l.Vouchers), strings.Join(l.Vouchers, ", ")))
		}
		for _, c := range result.Certificates {
			a.printf("Valid: %s version %d is certified.", c.Record.Name, c.Record.Version)
			a.printCertificate(c)
		}
		for _, e := range result.Evidence {
			a.printf("Valid: %s", e)
		}
		if result.Warning != "" {
			a.printf("%s", result.Warning)
		}
	})
}

package govern

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

// planWith makes a plan from empty surveys, the directory "data" and some files that were handed in.
func planWith(d *clitest.Desk, handedIn map[string]cert.File, flags ...string) (p *plan, output string) {
	args := append([]string{"rescue", "plan", "--ledger", "data", "--out", "plan"}, flags...)
	for seat, key := range d.Keys {
		survey, path := &rescue.Survey{Remembers: true}, fmt.Sprint("survey", seat)
		survey.Sign(d.V.ID(), key)
		clitest.Must(0, files.WriteJSON(files.Replace, path, surveyFile{surveyFormat, codec.Append(nil, survey)}))
		args = append(args, path)
	}
	for path, file := range handedIn {
		clitest.Must(0, os.WriteFile(path, clitest.Must(file.MarshalText()), 0o600))
		args = append(args, "--certificate", path)
	}
	output = clitest.Must(d.Ark(args...))
	defer os.Remove("plan")
	return clitest.Must(readPlans(d.V, "plan")), output
}

func TestAPlanCarriesOverTheRecordInASavedLookup(t *testing.T) {
	d := clitest.NewDesk(t)
	claim, update := d.Versions("a.ark")
	answer := d.Commit(claim)
	answer.Items[0].Record, answer.Items[0].Certificate = update, d.SignedBy(3, cert.FastPathEntry(update))
	p, output := planWith(d, map[string]cert.File{"a.proof": {Lookups: []*cert.Lookup{{Name: "a.ark", Answer: answer}}}})
	isUpdate := func(r *record.Record) bool { return r.Digest() == update.Digest() }
	if !slices.ContainsFunc(clitest.Must(p.records(0)), isUpdate) || strings.Contains(output, "warning") {
		t.Error(output)
	}
}

func TestAHomesPackedCertificatesCanBeHandedIn(t *testing.T) {
	d := clitest.NewDesk(t)
	claim, update := d.Versions("a.ark")
	d.Commit(claim)
	owners := &home.Home{Dir: "home", Form: namefiles.Packed}
	clitest.Must(owners.KeepCertificate(d.V, &cert.Certified{Record: update, Certificate: d.SignedBy(3, cert.FastPathEntry(update))}))
	clitest.Must(0, owners.Files(d.V).Commit(update.Name))
	owners.Files(d.V).Close()
	clitest.Must(d.Ark("rescue", "certificates", "--out", "handed"))
	p, output := planWith(d, nil, "--certificate", "handed")
	if !slices.ContainsFunc(clitest.Must(p.records(0)), func(r *record.Record) bool { return r.Digest() == update.Digest() }) {
		t.Error(output)
	}
}

func TestAPlanNamesEachFileThatItPassesOverAndIsNotChangedByThem(t *testing.T) {
	d := clitest.NewDesk(t)
	claim, update := d.Versions("a.ark")
	_, orphan := d.Versions("b.ark")
	answer := d.Commit(claim)
	certificate := func(r *record.Record, signers int) cert.File {
		return cert.File{Certificates: []*cert.Certified{{Record: r, Certificate: d.SignedBy(signers, cert.FastPathEntry(r))}}}
	}
	without, _ := planWith(d, nil)
	with, output := planWith(d, map[string]cert.File{
		"forged.cert": certificate(update, 2),
		"orphan.cert": certificate(orphan, 3),
		"empty.proof": {Lookups: []*cert.Lookup{{Name: "c.ark", Answer: &cert.Answer{Checkpoint: answer.Checkpoint}}}},
		"kept.cert":   {Certificates: []*cert.Certified{answer.Certified(&answer.Items[0])}},
	})
	for _, want := range []string{
		"forged.cert is passed over, and the plan does not have that a.ark version 2: " + cert.ErrInvalid.Error(),
		"orphan.cert is passed over, and the plan does not have that b.ark version 2: its signatures are in order",
		"b.ark version 2: it does not follow the version before it",
		"empty.proof has no name's record",
	} {
		if !strings.Contains(output, want) {
			t.Errorf("want %q in:\n%s", want, output)
		}
	}
	if strings.Contains(output, "kept.cert") {
		t.Errorf("it warns of a record that the checkpoint has:\n%s", output)
	}
	if with.fingerprint() != without.fingerprint() {
		t.Error("they have changed the fingerprint")
	}
}

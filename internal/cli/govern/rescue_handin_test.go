package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// A desk is a working directory with the genesis file of a ceremony, none of whose operators can be reached.
type desk struct {
	*ceremony
	t *testing.T
}

func newDesk(t *testing.T) *desk {
	t.Chdir(t.TempDir())
	d := &desk{newCeremony(), t}
	must(0, files.WriteJSON(files.Create, "genesis.json", d.v.Genesis()))
	must(0, os.Mkdir("data", 0o700))
	return d
}

// ark returns all that a command prints.
func (d *desk) ark(args ...string) (string, error) {
	var output strings.Builder
	root := (&app{stdout: &output, stderr: &output}).root()
	root.SetArgs(append(args, "--genesis", "genesis.json", "--home", "home"))
	err := root.ExecuteContext(d.t.Context())
	return output.String(), err
}

// signedBy returns the signatures of so many operators, under the newest roster.
func (d *desk) signedBy(count int, e cert.Entry) *cert.Quorum {
	q, current := &cert.Quorum{Entry: e}, d.v.Roster()
	for seat, key := range d.keys[:count] {
		header := cert.Header{Roster: current.Version(), Seat: seat}
		q.Members = append(q.Members, cert.NewBatch(d.v.Scope(current), key, header, []cert.Entry{e}).Signed(0).Member)
	}
	return q
}

// versions returns the first two records of a name.
func (d *desk) versions(name string) (claim, update *record.Record) {
	key := record.GenerateKey()
	claim = must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(d.v.ID(), nil, key))
	return claim, must(claim.Next().Sign(d.v.ID(), claim, key))
}

// commit gives the directory "data" a checkpoint that holds r, and returns an answer for r's name from that checkpoint.
func (d *desk) commit(r *record.Record) *cert.Answer {
	dir := must(disk.OpenDir("data"))
	defer dir.Close()
	l := must(ledger.Open(dir, d.v, 0))
	defer l.Close()
	update := must(l.Prepare([]*record.Record{r}))
	must(0, l.Commit(update, d.signedBy(3, update.Checkpoint.Entry())))
	k, items, err := l.Prove([]record.NameHash{r.Slot().Name})
	return must(&cert.Answer{Checkpoint: k, Items: items}, err)
}

// planWith makes a plan from empty surveys, the directory "data" and some files that were handed in.
func (d *desk) planWith(handedIn map[string]cert.File) (p *plan, output string) {
	args := []string{"rescue", "plan", "--ledger", "data", "--out", "plan"}
	for seat, key := range d.keys {
		survey, path := &rescue.Survey{Remembers: true}, fmt.Sprint("survey", seat)
		survey.Sign(d.v.ID(), key)
		must(0, files.WriteJSON(files.Replace, path, surveyFile{surveyFormat, codec.Append(nil, survey)}))
		args = append(args, path)
	}
	for path, file := range handedIn {
		must(0, os.WriteFile(path, must(file.MarshalText()), 0o600))
		args = append(args, "--certificate", path)
	}
	output = must(d.ark(args...))
	defer os.Remove("plan")
	return must(readPlans(d.v, "plan")), output
}

func TestAPlanCarriesOverTheRecordInASavedLookup(t *testing.T) {
	d := newDesk(t)
	claim, update := d.versions("a.ark")
	answer := d.commit(claim)
	answer.Items[0].Record, answer.Items[0].Certificate = update, d.signedBy(3, cert.EarlyEntry(update))
	p, output := d.planWith(map[string]cert.File{"a.proof": {Lookups: []*cert.Lookup{{Name: "a.ark", Answer: answer}}}})
	isUpdate := func(r *record.Record) bool { return r.Digest() == update.Digest() }
	if !slices.ContainsFunc(must(p.records(0)), isUpdate) || strings.Contains(output, "warning") {
		t.Error(output)
	}
}

func TestAPlanNamesEachFileThatItPassesOverAndIsNotChangedByThem(t *testing.T) {
	d := newDesk(t)
	claim, update := d.versions("a.ark")
	_, orphan := d.versions("b.ark")
	answer := d.commit(claim)
	certificate := func(r *record.Record, signers int) cert.File {
		return cert.File{Certificates: []*cert.Certified{{Record: r, Certificate: d.signedBy(signers, cert.EarlyEntry(r))}}}
	}
	// The orphan is in both plans, since a true certificate freezes the slots that lead to it.
	without, _ := d.planWith(map[string]cert.File{"orphan.cert": certificate(orphan, 3)})
	with, output := d.planWith(map[string]cert.File{
		"forged.cert": certificate(update, 2),
		"orphan.cert": certificate(orphan, 3),
		"empty.proof": {Lookups: []*cert.Lookup{{Name: "c.ark", Answer: &cert.Answer{Checkpoint: answer.Checkpoint}}}},
		"kept.cert":   {Certificates: []*cert.Certified{answer.Certified(&answer.Items[0])}},
	})
	for _, want := range []string{
		"forged.cert is passed over, and the plan does not have that a.ark version 2: " + cert.ErrInvalid.Error(),
		"orphan.cert is passed over, and the plan does not have that b.ark version 2: its signatures are in order",
		"b.ark version 2: the version before it is not carried over; it is frozen",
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

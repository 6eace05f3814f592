package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/gateway/lookalike"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Views are what --json writes, and what the text is printed from.

type recordView struct {
	Name      string            `json:"name"`
	Version   uint64            `json:"version"`
	Digest    record.Digest     `json:"digest,omitzero"`
	Owner     *ownerView        `json:"owner"` // null once released
	Data      string            `json:"data"`
	Binary    []byte            `json:"binary,omitempty"`    // instead of Data, if it is not text
	Operators []roster.Operator `json:"operators,omitempty"` // instead of Data, for the roster
	Rules     *roster.Rules     `json:"rules,omitempty"`     // likewise
}

// An ownerView is an owner whose keys are written with their checksums, so that they can be given to another command.
type ownerView struct{ record.Owner }

type ownerText struct {
	Threshold int      `json:"threshold"`
	Keys      []string `json:"keys"`
}

func (o ownerView) MarshalJSON() ([]byte, error) {
	text := ownerText{Threshold: o.Threshold}
	for _, key := range o.Keys {
		text.Keys = append(text.Keys, key.Checksummed())
	}
	return json.Marshal(text)
}

func (o *ownerView) UnmarshalJSON(data []byte) error {
	var text ownerText
	if err := json.Unmarshal(data, &text); err != nil {
		return err
	}
	o.Owner = record.Owner{Threshold: text.Threshold}
	for _, word := range text.Keys {
		key, err := record.ParsePublicKey(word)
		if err != nil {
			return err
		}
		o.Keys = append(o.Keys, key)
	}
	return nil
}

func viewRecord(r *record.Record) *recordView {
	view := &recordView{Name: r.Name, Version: r.Version, Digest: r.Digest()}
	if !r.Owner.IsNobody() {
		view.Owner = &ownerView{r.Owner}
	}
	if list, err := roster.Parse(r); err == nil {
		view.Operators, view.Rules = list.Operators, &list.Rules
	} else if utf8.Valid(r.Data) {
		view.Data = string(r.Data)
	} else {
		view.Binary = r.Data
	}
	return view
}

func (a *app) printRecord(r *recordView) {
	if r.Operators == nil {
		a.field("owner", describeOwner(&cmp.Or(r.Owner, new(ownerView)).Owner))
	}
	a.field("data", r.Data)
	if r.Binary != nil {
		a.field("data", fmt.Sprintf("%q", r.Binary))
	}
	if r.Rules != nil {
		a.field("rules", describeRules(*r.Rules))
	}
	for seat, o := range r.Operators {
		a.field(fmt.Sprint("seat ", seat), describeOperator(o))
	}
}

func describeOwner(o *record.Owner) string {
	switch {
	case o.IsNobody():
		return "nobody: the name is free to claim"
	case len(o.Keys) == 1:
		return o.Keys[0].Checksummed()
	}
	text := fmt.Sprintf("any %d of these %d keys:", o.Threshold, len(o.Keys))
	for _, key := range o.Keys {
		text += "\n" + key.Checksummed()
	}
	return text
}

func describeOperator(o roster.Operator) string {
	where := strings.Join(o.Addrs, ", ")
	if len(o.Relays) > 0 {
		where += ", with relays at " + strings.Join(o.Relays, ", ")
	}
	return fmt.Sprintf("%s (%s) at %s\n  key     %v\n  sealing %v\n  offline %v", oneLine(o.Name), oneLine(o.Country), oneLine(where), o.Key.Checksummed(), o.SealingKey, o.OfflineKey.Checksummed())
}

type certificateView struct {
	Record     *recordView `json:"record"`
	Signers    []string    `json:"signers"`              // none for a name imported at genesis, or shown by a rescue
	Checkpoint *uint64     `json:"checkpoint,omitempty"` // if the signers certified a checkpoint that holds the record
	File       string      `json:"file,omitempty"`
}

func viewCertificate(v *cert.Verifier, c *cert.Certified, path string) certificateView {
	view := certificateView{Record: viewRecord(c.Record), File: path}
	quorum := c.Certificate
	if c.Checkpoint != nil {
		quorum, view.Checkpoint = c.Checkpoint.Certificate, &c.Checkpoint.Number
	}
	if quorum != nil {
		view.Signers = operatorNames(v.RosterAt(quorum.Members[0].Header.Roster), quorum.Signers())
	}
	return view
}

func (a *app) printCertificate(c certificateView) {
	a.printRecord(c.Record)
	signers := fmt.Sprintf("by %d operators: %s", len(c.Signers), strings.Join(c.Signers, ", "))
	switch {
	case len(c.Signers) == 0 && (c.Checkpoint == nil || *c.Checkpoint > 0):
		a.field("certified", "by the offline keys, in a rescue")
	case c.Checkpoint == nil:
		a.field("certified", signers)
	case *c.Checkpoint == 0:
		a.field("certified", "by the genesis file, as an imported name")
	default:
		a.field("certified", fmt.Sprintf("in checkpoint %d, %s", *c.Checkpoint, signers))
	}
	a.field("certificate", c.File)
}

func operatorNames(r *roster.Roster, seats roster.Set) []string {
	names := []string{}
	for seat := range (seats & r.Size().All()).Seats() {
		names = append(names, r.Operators[seat].Name)
	}
	return names
}

// printable disarms text that a stranger wrote, so that it cannot drive the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if r == '\n' || r == '\t' || unicode.IsGraphic(r) {
			return r
		}
		return utf8.RuneError
	}, text)
}

func oneLine(text string) string { return strings.Join(strings.Fields(printable(text)), " ") }

// name makes what was typed canonical, and warns if it could be taken for another name.
func (a *app) name(typed string) (string, error) { return a.nameBy(record.Canonical, typed) }

// nameToRead is name for one that may be newer than this program's tables of Unicode.
func (a *app) nameToRead(typed string) (string, error) { return a.nameBy(record.Readable, typed) }

func (a *app) nameBy(canonical func(string) (string, error), typed string) (string, error) {
	name, err := canonical(typed)
	if err != nil {
		return "", err
	}
	if warning := lookalike.Warning(name); warning != "" {
		a.notef("warning: look-alike name: %s is written %s. %s", name, lookalike.Unicode(name), warning)
	}
	return name, nil
}

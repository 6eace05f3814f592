package shell

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A RecordView is a record as ark shows it. A view is what --json writes, and what the text is printed from.
type RecordView struct {
	Name      string            `json:"name"`
	Version   uint64            `json:"version"`
	Digest    record.Digest     `json:"digest,omitzero"`
	Token     string            `json:"token,omitempty"` // for --from
	Request   record.RequestID  `json:"request,omitzero"`
	Tenure    record.Tenure     `json:"tenure,omitzero"` // the one that it is held under
	Memo      string            `json:"memo,omitempty"`
	Owner     *OwnerView        `json:"owner"` // null once released
	Data      string            `json:"data"`
	Binary    []byte            `json:"binary,omitempty"`    // instead of Data, if it is not text
	Operators []roster.Operator `json:"operators,omitempty"` // instead of Data, for the roster
	Rules     *roster.Rules     `json:"rules,omitempty"`     // likewise
}

// An OwnerView is an owner whose keys are written with their checksums, so that they can be given to another command.
type OwnerView struct{ record.Owner }

type ownerText struct {
	Threshold int      `json:"threshold"`
	Keys      []string `json:"keys"`
}

func (o OwnerView) MarshalJSON() ([]byte, error) {
	text := ownerText{Threshold: o.Threshold}
	for _, key := range o.Keys {
		text.Keys = append(text.Keys, key.Checksummed())
	}
	return json.Marshal(text)
}

func (o *OwnerView) UnmarshalJSON(data []byte) error {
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

// ViewRecord returns the view of a record.
func ViewRecord(r *record.Record) *RecordView {
	view := &RecordView{Name: r.Name, Version: r.Version, Digest: r.Digest(), Token: Token(r), Request: r.Request, Memo: strings.ToValidUTF8(string(r.Memo), "\uFFFD")}
	if r.Name != record.RosterName && len(r.Shares) > 0 { // The tenure of a claim depends on its signatures.
		view.Tenure = r.HeldUnder()
	}
	if !r.Owner.IsNobody() {
		view.Owner = &OwnerView{r.Owner}
	}
	var list *roster.Roster
	if r.Name == record.RosterName { // Parse would hash any other record before it refused it.
		list, _ = roster.Parse(r)
	}
	if list != nil {
		view.Operators, view.Rules = list.Operators, &list.Rules
	} else if utf8.Valid(r.Data) {
		view.Data = string(r.Data)
	} else {
		view.Binary = r.Data
	}
	return view
}

// PrintRecord prints a record's owner and data, or the rules and seats of a roster.
func (sh *Shell) PrintRecord(r *RecordView) {
	if r.Operators == nil {
		sh.Field("owner", sh.DescribeOwner(&cmp.Or(r.Owner, new(OwnerView)).Owner))
	}
	sh.Field("data", r.Data)
	if r.Binary != nil {
		sh.Field("data", fmt.Sprintf("%q", r.Binary))
	}
	sh.Field("memo", r.Memo)
	if r.Operators == nil {
		sh.Field("token", r.Token)
	}
	if r.Rules != nil {
		sh.Field("rules", DescribeRules(*r.Rules))
	}
	for seat, o := range r.Operators {
		sh.Field(fmt.Sprint("seat ", seat), DescribeOperator(o))
	}
}

// DescribeOwner lists an owner's keys, and says how many of them must sign.
func DescribeOwner(o *record.Owner) string { return DescribeOwnerBy(o, record.PublicKey.Checksummed) }

// DescribeOwner lists an owner's keys with the user's labels, and says how many of them must sign.
func (sh *Shell) DescribeOwner(o *record.Owner) string {
	if sh.DescribeKey == nil {
		return DescribeOwner(o)
	}
	return DescribeOwnerBy(o, sh.DescribeKey)
}

// DescribeOwnerBy is DescribeOwner for a caller that has more to say of each key.
func DescribeOwnerBy(o *record.Owner, describe func(record.PublicKey) string) string {
	switch {
	case o.IsNobody():
		return "nobody: the name is free to claim"
	case len(o.Keys) == 1:
		return describe(o.Keys[0])
	}
	text := fmt.Sprintf("any %d of these %d keys:", o.Threshold, len(o.Keys))
	for _, key := range o.Keys {
		text += "\n" + describe(key)
	}
	return text
}

// DescribeOperator gives an operator's name, addresses and keys.
func DescribeOperator(o roster.Operator) string {
	where := strings.Join(o.Addrs, ", ")
	if len(o.Relays) > 0 {
		where += ", with relays at " + strings.Join(o.Relays, ", ")
	}
	return fmt.Sprintf("%s (%s) at %s\n  key     %v\n  sealing %v\n  offline %v", OneLine(o.Name), OneLine(o.Country), OneLine(where), o.Key.Checksummed(), o.SealingKey, o.OfflineKey.Checksummed())
}

// A CertificateView is a certified record as ark shows it.
type CertificateView struct {
	Record     *RecordView `json:"record"`
	Signers    []string    `json:"signers"`              // none for a name imported at genesis, or shown by a rescue
	Checkpoint *uint64     `json:"checkpoint,omitempty"` // if the signers certified a checkpoint that holds the record
	File       string      `json:"file,omitempty"`
}

// ViewCertificate returns the view of a certified record that is kept at path.
func ViewCertificate(v *cert.Verifier, c *cert.Certified, path string) CertificateView {
	view := CertificateView{Record: ViewRecord(c.Record), File: path}
	quorum := c.Certificate
	if c.Checkpoint != nil {
		quorum, view.Checkpoint = c.Checkpoint.Certificate, &c.Checkpoint.Number
	}
	if quorum != nil {
		view.Signers = OperatorNames(v.RosterAt(quorum.Members[0].Header.Roster), quorum.Signers())
	}
	return view
}

// PrintCertificate prints a record, and who has certified it.
func (sh *Shell) PrintCertificate(c CertificateView) {
	sh.PrintRecord(c.Record)
	signers := fmt.Sprintf("by %d operators: %s", len(c.Signers), strings.Join(c.Signers, ", "))
	switch {
	case len(c.Signers) == 0 && (c.Checkpoint == nil || *c.Checkpoint > 0):
		sh.Field("certified", "by the offline keys, in a rescue")
	case c.Checkpoint == nil:
		sh.Field("certified", signers)
	case *c.Checkpoint == 0:
		sh.Field("certified", "by the genesis file, as an imported name")
	default:
		sh.Field("certified", fmt.Sprintf("in checkpoint %d, %s", *c.Checkpoint, signers))
	}
	sh.Field("certificate", c.File)
}

// OperatorNames returns the names of the operators in some seats.
func OperatorNames(r *roster.Roster, seats roster.Set) []string {
	names := []string{}
	for seat := range (seats & r.Size().All()).Seats() {
		names = append(names, r.Operators[seat].Name)
	}
	return names
}

// Printable replaces the control characters in text that a stranger wrote, so that it cannot drive the terminal.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if r == '\n' || r == '\t' || unicode.IsGraphic(r) {
			return r
		}
		return utf8.RuneError
	}, text)
}

// OneLine is Printable for text that must not begin a new line.
func OneLine(text string) string { return strings.Join(strings.Fields(Printable(text)), " ") }

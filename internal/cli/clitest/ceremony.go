package clitest

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Desk is a working directory with the genesis file of a ceremony, none of whose operators can be reached.
type Desk struct {
	*Ceremony
	t *testing.T
}

// NewDesk changes the test's working directory to a new desk.
func NewDesk(t *testing.T) *Desk {
	t.Chdir(t.TempDir())
	d := &Desk{NewCeremony(), t}
	Must(0, files.WriteJSON(files.Create, "genesis.json", d.V.Genesis()))
	Must(0, os.Mkdir("data", 0o700))
	return d
}

// Ark returns all that a command prints.
func (d *Desk) Ark(args ...string) (string, error) {
	var output strings.Builder
	root := Root(&home.Home{Shell: &shell.Shell{Stdout: &output, Stderr: &output}})
	root.SetArgs(append(args, "--genesis", "genesis.json", "--home", "home"))
	err := root.ExecuteContext(d.t.Context())
	return output.String(), err
}

// SignedBy returns the signatures of so many operators, under the newest roster.
func (d *Desk) SignedBy(count int, e cert.Entry) *cert.Quorum {
	q, current := &cert.Quorum{Entry: e}, d.V.Roster()
	for seat, key := range d.Keys[:count] {
		header := cert.Header{Roster: current.Version(), Seat: seat}
		q.Members = append(q.Members, cert.NewBatch(d.V.Scope(current), key, header, []cert.Entry{e}).Signed(0).Member)
	}
	return q
}

// Versions returns the first two records of a name.
func (d *Desk) Versions(name string) (claim, update *record.Record) {
	key := record.GenerateKey()
	claim = Must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(d.V.ID(), nil, key))
	return claim, Must(claim.Next().Sign(d.V.ID(), claim, key))
}

// Commit gives the directory "data" a checkpoint that holds r, and returns an answer for r's name from that checkpoint.
func (d *Desk) Commit(r *record.Record) *cert.Answer {
	dir := Must(disk.OpenDir("data"))
	defer dir.Close()
	l := Must(ledger.Open(dir, d.V, 0))
	defer l.Close()
	update := Must(l.Prepare([]*record.Record{r}))
	Must(0, l.Commit(update, d.SignedBy(3, update.Checkpoint.Entry())))
	k, items, err := l.Prove([]record.NameHash{r.Slot().Name})
	return Must(&cert.Answer{Checkpoint: k, Items: items}, err)
}

// A Ceremony is a registry of four, whose keys the test holds.
type Ceremony struct {
	V             *cert.Verifier
	Keys, Offline []record.PrivateKey
}

// NewCeremony draws the keys of a new registry.
func NewCeremony() *Ceremony {
	c := new(Ceremony)
	var operators []roster.Operator
	for seat := range 4 {
		c.Keys, c.Offline = append(c.Keys, record.GenerateKey()), append(c.Offline, record.GenerateKey())
		operators = append(operators, roster.Operator{
			Key: c.Keys[seat].Public(), SealingKey: roster.SealingKeyOf(c.Keys[seat]), OfflineKey: c.Offline[seat].Public(), Addrs: []string{"a:1"},
		})
	}
	c.V = cert.NewVerifier(&roster.Genesis{Roster: Must(roster.New("test", operators))})
	return c
}

// Amend certifies an ordinary change.
func (c *Ceremony) Amend() {
	current := c.V.Roster()
	change := Must(Must(current.Amend(current.Rules)).Sign(c.V.ID(), current.Record, c.Offline...))
	q := &cert.Quorum{Entry: cert.FastPathEntry(change)}
	for seat, key := range c.Keys[:3] {
		header := cert.Header{Roster: current.Version(), Seat: seat}
		q.Members = append(q.Members, cert.NewBatch(c.V.ID(), key, header, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	Must(0, c.V.Follow(&cert.Certified{Record: change, Certificate: q}))
}

package own

import (
	"encoding/base64"
	"errors"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

func (a *App) GenesisEnrolCommand() *cobra.Command {
	var f claimFlags
	cmd := &cobra.Command{
		Use:   "enrol NAME [LINE...]",
		Short: "Sign a claim for the import at genesis, offline",
		Long: `Sign a claim for a registry that has not started yet, and print it as one line for "ark genesis
import". It is the same as "ark claim", but needs only the genesis file from "ark genesis create".
For a file of names, use "ark bulk enrol".`,
		Example: "  ark genesis enrol example '@ A 192.0.2.1' --genesis genesis.json >> claims.txt",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return a.enrol(&f, args) },
	}
	f.registerSigning(cmd)
	f.register(cmd)
	return cmd
}

func (a *App) enrol(f *claimFlags, args []string) error {
	ch, err := a.claimChange(f, args)
	if err != nil {
		return err
	}
	keys, err := a.signers(&f.writeFlags)
	if err != nil {
		return err
	}
	v, err := a.Verifier()
	if err != nil {
		return err
	}
	if _, err := a.EnrolmentID(); err != nil {
		return err
	}
	first, err := client.DraftClaim(ch.Name, nil, ch.Owner, ch.Data)
	if err != nil {
		return err
	}
	if f.propose != "" {
		return a.Propose(v, f.propose, first, nil, keys)
	}
	signed, err := first.SignWith(v.ID(), nil, keys...)
	if errors.Is(err, record.ErrBadSignature) {
		return notOwner(ch.Name, ch.Owner)
	} else if err != nil {
		return err
	}
	line := enrolmentLine(signed)
	a.Report(map[string]any{"record": shell.ViewRecord(signed), "line": line}, func() { a.Printf("%s", line) })
	return nil
}

func enrolmentLine(signed *record.Record) string {
	return base64.StdEncoding.EncodeToString(signed.Bytes())
}

// EnrolmentID returns the id for which claims are signed if they are to be imported when a registry is founded. It
// fails if it is too late for that.
func (a *App) EnrolmentID() (id record.Digest, _ error) {
	genesis, err := a.Genesis()
	if err != nil {
		return id, err
	}
	if len(genesis.Imported) > 0 {
		return id, exit.Errorf(exit.Usage, "this genesis file already has its import; use \"ark claim\", or the file from \"ark genesis create\"")
	}
	return genesis.EnrolmentID(), nil
}

// NewEnrolment is NewBatch for claims that are signed for the import. Its rows need no Connect, and have only Enrol.
func NewEnrolment(h *home.Home, cmd *cobra.Command) *Batch {
	b := &Batch{Verb: claim, app: New(h)}
	home.RegisterKeys(cmd, &b.flags.keyFiles)
	b.named.register(cmd, "owner", "the owner, if not just the signing key")
	return b
}

// Enrol returns the row's line for "ark genesis import".
func (r *Row) Enrol(id record.Digest) (string, error) {
	first, err := client.DraftClaim(r.change.Name, nil, r.change.Owner, r.change.Data)
	if err != nil {
		return "", err
	}
	signed, err := first.SignWith(id, nil, r.batch.keys...)
	if err != nil {
		return "", err
	}
	return enrolmentLine(signed), nil
}

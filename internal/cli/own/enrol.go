package own

import (
	"encoding/base64"
	"errors"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

func (a *App) GenesisEnrolCommand() *cobra.Command {
	var f claimFlags
	cmd := &cobra.Command{
		Use:   "enrol NAME [LINE...]",
		Short: "Sign a claim for the import at genesis, offline",
		Long: `Sign a claim for a registry that has not started yet, and print it as one line for "ark genesis
import". It is the same as "ark claim", but needs only the genesis file from "ark genesis create".`,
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
	if len(v.Genesis().Imported) > 0 {
		return exit.Errorf(exit.Usage, "this genesis file already has its import; use \"ark claim\", or the file from \"ark genesis create\"")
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
	line := base64.StdEncoding.EncodeToString(signed.Bytes())
	a.Report(map[string]any{"record": shell.ViewRecord(signed), "line": line}, func() { a.Printf("%s", line) })
	return nil
}

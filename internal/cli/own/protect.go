package own

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/lookalike"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// A protection is one run of "ark protect". The transfer to the new keys is its last write, so if it fails before that,
// the old key alone can run it again.
type protection struct {
	*App
	keyFiles, spares []string
	manager          string // the name that takes everyday edits, or "" for none
	noManager, yes   bool

	name                   string
	key                    record.Signer
	planned                home.Sighting // the version of the name for which the steps were shown
	mustClaim, mustAppoint bool          // the manager's name
}

func (a *App) ProtectCommand() *cobra.Command {
	p := &protection{App: a}
	cmd := &cobra.Command{
		Use:   "protect NAME",
		Short: "Make a name survive the loss or the theft of a key",
		Long: `Give a name to any two of three keys: yours, and two spares that you then keep in two other places.
One key that is lost or stolen then costs you no name. A spare is made if its file does not exist.

Everyday edits still need only your key. They go to a second name, which this claims and appoints as
the manager. The records that NAME has stay in it, win over the manager's, and need two keys to change.
A name that has a manager keeps it.

This shows its steps, and asks. If it is interrupted, run it again.`,
		Example: "  ark protect example\n  ark protect example --spare /media/stick/office.key --spare /media/card/safe.key",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return p.run(cmd.Context(), args[0]) },
	}
	home.RegisterKeys(cmd, &p.keyFiles)
	cmd.Flags().StringArrayVar(&p.spares, "spare", nil, "a spare key's `file`; give two (default: NAME-spare-1.key and NAME-spare-2.key)")
	cmd.Flags().StringVar(&p.manager, "manager", "", "the `name` that takes everyday edits (default: NAME-records)")
	// --no-manager leaves a thief of one key no way to add records. It is off by default because every edit then needs
	// two keys, which tempts owners to keep them together. Give it for a name that seldom changes. See
	// journal/protecting-a-name.md.
	cmd.Flags().BoolVar(&p.noManager, "no-manager", false, "appoint no manager, so that every edit needs two keys")
	// --yes is for scripts. It is off by default because one key cannot undo the transfer.
	cmd.Flags().BoolVarP(&p.yes, "yes", "y", false, "do not ask")
	cmd.MarkFlagsMutuallyExclusive("manager", "no-manager")
	return cmd
}

func (p *protection) run(ctx context.Context, typed string) (err error) {
	if p.name, err = p.OwnedName(typed); err != nil {
		return err
	}
	if p.spares == nil {
		stem := strings.TrimSuffix(p.name, ".ark")
		p.spares = []string{stem + "-spare-1.key", stem + "-spare-2.key"}
	}
	if len(p.spares) != 2 || len(p.keyFiles) > 1 {
		return exit.Errorf(exit.Usage, "protection takes one key of yours and two spares. For any other owner, use \"ark transfer\".")
	}
	keys, err := p.Keys(p.keyFiles)
	if err != nil {
		return err
	}
	p.key = keys[0]
	if err := p.Briefly(ctx, p.plan); err != nil {
		return err
	}
	if err := p.confirm(); err != nil {
		return err
	}
	owner, err := p.openKeys()
	if err != nil {
		return err
	}
	p.PrintTo(p.Stderr, func() { err = p.writeAll(ctx, owner) }) // A command prints one result.
	if err != nil {
		return err
	}
	p.report(&owner)
	return nil
}

// plan finds which steps are left. If one of them could not be taken, it refuses before anything has been changed.
func (p *protection) plan(ctx context.Context, c *client.Client) error {
	current, err := p.read(ctx, c, p.name)
	switch {
	case err != nil:
		return err
	case current.Free():
		return exit.Errorf(exit.NoOwner, "%s has no owner. Claim it first.", p.name)
	case !current.Owner.Equal(record.Sole(p.key.Public())):
		return exit.Errorf(exit.Refused, "nothing was written, since %s is protected already, or is not yours alone. Its owner is %s\n"+
			"To change those keys, use \"ark transfer\".", p.name, p.DescribeOwner(&current.Owner))
	}
	p.planned = home.Sighting{Version: current.Version, Digest: current.Digest()}
	include, hasManager := zone.IncludeOf(p.name, current.Data)
	switch {
	case hasManager && p.noManager:
		return exit.Errorf(exit.Usage, "nothing was written, since %s has the manager %s. Run \"ark dismiss %[1]s\" first.", p.name, include.Name)
	case hasManager && p.manager == "":
		p.manager = include.Name
		return p.checkInclude(ctx, p.name, current.Data, current.Data) // for its warning, if the line has lapsed
	case p.noManager:
		return nil
	}
	isChosen := p.manager != ""
	if !isChosen {
		p.manager = strings.TrimSuffix(lookalike.Unicode(p.name), ".ark") + "-records"
	}
	if p.manager, err = p.OwnedName(p.manager); err != nil || p.manager == p.name {
		return exit.Errorf(exit.Usage, "nothing was written. Choose a second name for everyday edits with --manager, or give --no-manager.")
	}
	other, err := p.read(ctx, c, p.manager)
	if err != nil {
		return err
	}
	p.mustClaim, p.mustAppoint = other == nil, other == nil || include.Name != p.manager
	// Do not adopt a name that already has data, unless the user has chosen it. Anybody can claim the manager's usual
	// name and give it to this key, with records of their choice.
	isUsable := other == nil || other.Owner.Equal(current.Owner) && (isChosen || len(other.Data) == 0)
	if !isUsable {
		return exit.Errorf(exit.Refused, "nothing was written, since %s has been claimed already. Choose another name for everyday edits with --manager.\n"+
			"To have somebody else manage the records, run \"ark appoint\" first.", p.manager)
	}
	return nil
}

func (p *protection) read(ctx context.Context, c *client.Client, name string) (*record.Record, error) {
	found, err := p.lookUpQuietly(ctx, c, name)
	if err != nil {
		return nil, exit.Errorf(exit.Unavailable, "nothing was written, since %s cannot be read: %w\nSee \"ark status\", and try again.", name, err)
	}
	return found, nil
}

func (p *protection) confirm() error {
	p.Notef("about to protect %s", p.name)
	for _, path := range p.spares {
		if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
			shell.PrintField(p.Stderr, "make the key", path)
		} else {
			shell.PrintField(p.Stderr, "use the key", path)
		}
	}
	if p.mustClaim {
		shell.PrintField(p.Stderr, "claim", p.manager+", for your key alone")
	}
	if p.mustAppoint {
		shell.PrintField(p.Stderr, "appoint", p.manager+" as the manager")
	}
	shell.PrintField(p.Stderr, "transfer", p.name+" to any 2 of your key and those spares")
	if p.yes {
		return nil
	}
	return p.Confirm("Your key alone will no longer be able to change it.")
}

// openKeys makes the spare keys that are missing, and returns the new owner. It opens each spare from its file, even a
// new one, to be sure that it can sign. Otherwise the name could seem protected, and be lost with the next key that is
// lost.
func (p *protection) openKeys() (record.Owner, error) {
	owner, choose := record.Owner{Threshold: 2, Keys: []record.PublicKey{p.key.Public()}}, noPassphrase
	if p.Attended() {
		choose = p.OfferPassphrase
	}
	for _, path := range p.spares {
		if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
			if _, err := keyfile.GenerateEncrypted(path, choose); err != nil {
				return owner, shell.ExplainExists(err)
			}
		}
		spare, err := p.Keys([]string{path})
		if err != nil {
			return owner, err
		}
		if slices.Contains(owner.Keys, spare[0].Public()) {
			return owner, exit.Errorf(exit.Usage, "nothing was written, since %s holds one of the other two keys. All three must differ.", path)
		}
		owner.Keys = append(owner.Keys, spare[0].Public())
	}
	labels := p.LabelsToShow()
	for i, path := range append([]string{append(p.keyFiles, p.DefaultKey())[0]}, p.spares...) {
		if labels[owner.Keys[i].Checksummed()] != "" {
			continue
		}
		if err := p.label(owner.Keys[i], strings.TrimSuffix(filepath.Base(path), ".key")); err != nil {
			p.Notef("warning: %s has got no label: %v", path, err)
		}
	}
	slices.SortFunc(owner.Keys, func(j, k record.PublicKey) int { return bytes.Compare(j[:], k[:]) }) // as ownerFlags does
	return owner, nil
}

func (p *protection) writeAll(ctx context.Context, owner record.Owner) error {
	var changes []change
	if p.mustClaim {
		changes = append(changes, change{Verb: claim, Name: p.manager, Owner: record.Sole(p.key.Public())})
	}
	if p.mustAppoint {
		changes = append(changes, p.appointment(ctx, p.name, p.manager))
	}
	from := p.planned
	for _, ch := range append(changes, change{Verb: transfer, Name: p.name, Owner: owner}) {
		f := writeFlags{keyFiles: p.keyFiles, yes: true}
		if ch.Name == p.name {
			f.base.Sighting, from = from, home.Sighting{Version: from.Version + 1}
		}
		if err := p.write(ctx, &f, ch); err != nil {
			return exit.Errorf(exit.Of(err), "%w\nKeep %s and %s, and run the same command again.", err, p.spares[0], p.spares[1])
		}
	}
	return nil
}

func (p *protection) report(owner *record.Owner) {
	result := map[string]any{"name": p.name, "owner": shell.OwnerView{Owner: *owner}, "spares": p.spares}
	if p.manager != "" {
		result["manager"] = p.manager
	}
	p.Report(result, func() {
		p.Printf("%s now needs two of three keys.", p.name)
		p.Field("owner", p.DescribeOwner(owner))
		if p.manager != "" {
			p.Field("manager", p.manager+", whose records are served as its own. Make everyday edits there.")
		}
		p.Printf("Next, move %s and %s to two different places, away from this machine.", p.spares[0], p.spares[1])
		p.Printf("Until then, whoever has this machine has the name.")
	})
}

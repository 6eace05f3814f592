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
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/record"
)

// A protection is one run of "ark protect". It works out which steps are left from what the registry has, so a run that
// has failed anywhere is finished by the next.
type protection struct {
	*App
	keyFiles, spares     []string
	manager              string // the name that takes everyday edits, or "" for none
	noManager, move, yes bool

	name    string
	key     record.Signer
	signers []record.Signer // the key, and the spares once they have been opened
	current *record.Record  // the version of the name for which the steps were shown
	appointing

	includer       string // a name that includes this one, whose records must then stay in it
	knowsIncluders bool   // the search for one has read the whole ledger
}

func (a *App) ProtectCommand() *cobra.Command {
	p := &protection{App: a}
	cmd := &cobra.Command{
		Use:   "protect NAME",
		Short: "Make a name survive the loss or the theft of a key",
		Long: `Give a name to any two of three keys: yours, and two spares that you then keep in two other places.
One key that is lost or stolen then costs you no name. A spare is made if its file does not exist.

Everyday edits still need only your key. They go to a second name, which this claims and appoints as
the manager. The records of NAME move there. A name that has a manager keeps it, and its own records.

If your key is lost or stolen, make a new one, and run this again with that and both spares. It then
replaces the old key, and copies the records to a new manager, since the old key holds the first.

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
	// --move takes the records from any name that includes this one. It is off by default because that may be a customer,
	// whose site would go dark. Give it if the includer is a stranger. See journal/bugs/stranger-keeps-protect-from-moving.md.
	cmd.Flags().BoolVar(&p.move, "move", false, "move the records to the manager even if another name includes this one")
	// --yes is for scripts. It is off by default because one key cannot undo the transfer.
	cmd.Flags().BoolVarP(&p.yes, "yes", "y", false, "do not ask")
	cmd.MarkFlagsMutuallyExclusive("manager", "no-manager")
	cmd.MarkFlagsMutuallyExclusive("move", "no-manager")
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
	p.key, p.signers = keys[0], keys[:1]
	if err := p.plan(ctx); err != nil {
		return err
	}
	if err := p.confirm(); err != nil {
		return err
	}
	if err := p.openSpares(); err != nil {
		return err
	}
	p.labelKeys()
	p.PrintTo(p.Stderr, func() { err = p.writeAll(ctx) }) // A command prints one result.
	if err != nil {
		return err
	}
	p.report(new(p.owner()))
	return nil
}

// plan finds which steps are left. If one of them could not be taken, it refuses before anything has been changed.
func (p *protection) plan(ctx context.Context) error {
	if p.isPending(p.name) { // An interrupted run's last write decides what is left.
		if err := p.writing(ctx, p.name, new(writeFlags), func(*writer) error { return nil }); err != nil {
			return p.interrupted(err)
		}
	}
	err := p.Briefly(ctx, func(ctx context.Context, c *client.Client) (err error) {
		if p.current, err = p.read(ctx, c, p.name); err != nil {
			return err
		} else if p.current.Free() {
			return exit.Errorf(exit.NoOwner, "%s has no owner. Claim it first.", p.name)
		}
		managed, err := p.quietReader(c).Managed(ctx, c, p.current)
		if err != nil {
			return errUnread(err)
		} else if managed != nil && !p.noManager { // What a manager itself includes is not served for the name that it manages.
			return exit.Errorf(exit.Usage, "nothing was written, since %s holds the records of %s. Protect that name, and not its manager.", p.name, managed.Name)
		}
		return nil
	})
	if err != nil {
		return err
	} else if err := p.checkOwner(); err != nil {
		return err
	}
	planManager := func(ctx context.Context, c *client.Client) error { return p.planManager(ctx, c, p.current) }
	if err := p.Briefly(ctx, planManager); err != nil || len(p.moved) == 0 || p.dismissed != "" || p.move {
		return err
	}
	// A name that includes this one is served only this one's own records, so it would lose those that move.
	err = p.Connected(ctx, func(ctx context.Context, c *client.Client) error {
		p.includer, p.knowsIncluders = findIncluder(ctx, c, p.current)
		return ctx.Err()
	})
	if err != nil || p.includer == "" {
		return err
	}
	p.appointing = appointing{}
	return p.Briefly(ctx, planManager)
}

// checkOwner fails unless the name is the key's alone, or is protected by the two spares.
func (p *protection) checkOwner() error {
	now := &p.current.Owner
	if now.Equal(record.Sole(p.key.Public())) {
		return nil
	}
	if now.Threshold == 2 && len(now.Keys) == 3 && !slices.ContainsFunc(p.spares, isMissing) {
		if err := p.openSpares(); err != nil || len(keysBesides(p.kept()[1:], now.Keys)) == 0 {
			return err
		}
	}
	return exit.Errorf(exit.Refused, "nothing was written, since %s is protected already, or is not yours alone. Its owner is %s\n"+
		"To replace a lost key, name both spares with --spare. For any other change of keys, use \"ark transfer\".", p.name, p.DescribeOwner(now))
}

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, os.ErrNotExist)
}

// kept returns the keys that are known to be among the new owner's.
func (p *protection) kept() []record.PublicKey { return record.PublicKeys(p.signers) }

// owner returns the new owner, once the spares have been opened.
func (p *protection) owner() record.Owner {
	keys := p.kept()
	slices.SortFunc(keys, func(j, k record.PublicKey) int { return bytes.Compare(j[:], k[:]) }) // as ownerFlags does
	return record.Owner{Threshold: 2, Keys: keys}
}

func (p *protection) mustTransfer() bool {
	return p.current.Owner.Threshold != 2 || len(keysBesides(p.current.Owner.Keys, p.kept())) > 0
}

func (p *protection) read(ctx context.Context, c *client.Client, name string) (*record.Record, error) {
	found, err := p.lookUpQuietly(ctx, c, name)
	if err != nil {
		return nil, exit.Errorf(exit.Unavailable, "nothing was written, since %s cannot be read: %w\nSee \"ark status\", and try again.", name, err)
	}
	return found, nil
}

func (p *protection) confirm() error {
	if !p.mustAppoint && !p.mustTransfer() {
		return nil
	}
	p.Notef("about to protect %s", p.name)
	for _, path := range p.spares {
		if isMissing(path) {
			shell.PrintField(p.Stderr, "make the key", path)
		} else {
			shell.PrintField(p.Stderr, "use the key", path)
		}
	}
	if p.mustClaim {
		shell.PrintField(p.Stderr, "claim", p.manager+", for your key alone")
	}
	if len(p.moved) > 0 {
		shell.PrintField(p.Stderr, "move", "these records to "+p.manager+"\n"+string(compose.Relative(p.name, p.moved)))
	}
	if p.includer != "" {
		shell.PrintField(p.Stderr, "keep", "the records in "+p.name+", since "+p.includer+" includes it. If that is no customer of yours, give --move.")
	} else if len(p.moved) > 0 && p.dismissed == "" && !p.knowsIncluders && !p.move {
		p.Notef("warning: the ledger could not be searched to its end. If any name has %s as its manager, it would lose those records: give --no-manager instead.", p.name)
	}
	if p.dismissed != "" {
		shell.PrintField(p.Stderr, "dismiss", p.dismissed+". Only the records that are moved will still be served, so check those.")
	}
	if p.mustAppoint {
		shell.PrintField(p.Stderr, "appoint", p.manager+" as the manager")
	}
	if p.mustTransfer() {
		shell.PrintField(p.Stderr, "transfer", p.name+" to any 2 of your key and those spares")
	}
	for _, gone := range keysBesides(p.current.Owner.Keys, p.kept()) {
		shell.PrintField(p.Stderr, "remove", p.DescribeOwner(new(record.Sole(gone))))
	}
	if p.yes {
		return nil
	}
	return p.Confirm("Your key alone will not be able to change it.")
}

// openSpares makes the spare keys that are missing. It opens each spare from its file, even a new one, to be sure that it
// can sign. Otherwise the name could seem protected, and be lost with the next key that is lost.
func (p *protection) openSpares() error {
	choose := noPassphrase
	if p.Attended() {
		choose = p.OfferPassphrase
	}
	for _, path := range p.spares[len(p.signers)-1:] {
		if isMissing(path) {
			if _, err := keyfile.GenerateEncrypted(path, choose); err != nil {
				return shell.ExplainExists(err)
			}
		}
		spare, err := p.Keys([]string{path})
		if err != nil {
			return err
		}
		if slices.Contains(p.kept(), spare[0].Public()) {
			return exit.Errorf(exit.Usage, "nothing was written, since %s holds one of the other two keys. All three must differ.", path)
		}
		p.signers = append(p.signers, spare[0])
	}
	return nil
}

func (p *protection) labelKeys() {
	labels := p.LabelsToShow()
	for i, path := range append([]string{append(p.keyFiles, p.DefaultKey())[0]}, p.spares...) {
		if key := p.kept()[i]; labels[key.Checksummed()] != "" {
			continue
		} else if err := p.label(key, strings.TrimSuffix(filepath.Base(path), ".key")); err != nil {
			p.Notef("warning: %s has got no label: %v", path, err)
		}
	}
}

func (p *protection) writeAll(ctx context.Context) error {
	changes := p.managerChanges(ctx)
	if p.mustTransfer() {
		changes = append(changes, change{Verb: transfer, Name: p.name, Owner: p.owner(), revise: keepData})
	}
	from := home.Sighting{Version: p.current.Version, Digest: p.current.Digest()}
	for _, ch := range changes {
		f, signers := writeFlags{yes: true}, p.signers[:1]
		if ch.Name == p.name {
			f.base.Sighting, from, signers = from, home.Sighting{Version: from.Version + 1}, p.signers
		}
		if err := p.writing(ctx, ch.Name, &f, func(w *writer) error { return w.carryOut(ch, signers) }); err != nil {
			return p.interrupted(err)
		}
	}
	return nil
}

// keepData is the revise of a transfer that dismisses no manager.
func keepData(from *record.Record) ([]byte, error) { return from.Data, nil }

func (p *protection) interrupted(err error) error {
	return exit.Errorf(exit.Of(err), "%w\nKeep %s and %s, and run the same command again.", err, p.spares[0], p.spares[1])
}

func (p *protection) report(owner *record.Owner) {
	result := map[string]any{"name": p.name, "owner": shell.OwnerView{Owner: *owner}, "spares": p.spares}
	if p.manager != "" {
		result["manager"] = p.manager
	}
	p.Report(result, func() {
		p.Printf("%s now needs two of three keys.", p.name)
		p.Field("owner", p.DescribeOwner(owner))
		if p.isForeign {
			p.Field("manager", p.manager+", which is not your key's. Its owner writes the records, until you run \"ark dismiss\".")
		} else if p.manager != "" {
			p.Field("manager", p.manager+", whose records are served as its own. Make everyday edits there.")
		}
		if p.manager != "" && p.leavesRecords {
			p.Printf("The records in %s itself win over the manager's, and need two keys to change.", p.name)
		}
		p.Printf("Next, move %s and %s to two different places, away from this machine.", p.spares[0], p.spares[1])
		p.Printf("Until then, whoever has this machine has the name.")
	})
}

package own

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

func (a *App) RedeemCommand() *cobra.Command {
	var keyFile string
	var keepRegistrar bool
	cmd := &cobra.Command{
		Use:   "redeem NAME [CODE-FILE]",
		Short: "Take a name from a registrar to your own key, with its transfer code",
		Long: `Take a name from a registrar to your own key. Ask the registrar to unlock the name and give you its
transfer code, and type that when asked, or name a file that holds it. The name keeps its records,
and those of a manager become its own.
The registrar cannot take it back, or help if you lose the key. It is safe to run this again.`,
		Example: "  ark redeem example\n  ark redeem example code.txt --keep-registrar",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.OwnedName(args[0])
			if err != nil {
				return err
			}
			keys, err := a.Keys([]string{cmp.Or(keyFile, a.DefaultKey())})
			if err != nil {
				return err
			}
			code, err := a.readCode(args[1:])
			if err != nil {
				return err
			}
			return a.writing(cmd.Context(), name, &writeFlags{yes: true}, func(w *writer) error {
				return w.redeem(strings.TrimSpace(code), keys[0], keepRegistrar)
			})
		},
	}
	cmd.Flags().StringVarP(&keyFile, "key", "k", "", "the key `file` that is to own the name (default: owner.key in --home)")
	// --keep-registrar lets the owner go on setting name servers in the registrar's shop. It is off by default because
	// the registrar then decides what the name resolves to. Give it unless you mean to leave the registrar. See
	// journal/epp.md.
	cmd.Flags().BoolVar(&keepRegistrar, "keep-registrar", false, "let the registrar go on managing the name's records, as \"ark entrust\" does")
	return cmd
}

// readCode takes a transfer code from a file or the terminal. It is never an argument, which every user of the machine
// could read.
func (a *App) readCode(paths []string) (string, error) {
	if len(paths) > 0 {
		text, err := files.ReadText(paths[0], files.MaxSmall)
		return string(text), err
	} else if !canAsk() {
		return "", exit.Errorf(exit.Usage, "there is no terminal to ask for the transfer code at: name a file that holds it")
	}
	return a.ReadSecret("Transfer code: ")
}

func (w *writer) redeem(code string, key record.Signer, keepRegistrar bool) error {
	codeKey, err := handover.CodeKey(w.client.Verifier().ID(), w.target, code)
	if err != nil {
		return err
	}
	current, err := w.heldRecord(w.target)
	if err != nil {
		return err
	}
	mine := record.Sole(key.Public())
	taking := change{Verb: transfer, Name: w.target, Owner: mine}
	switch {
	case current.Owner.Equal(mine):
	case !current.Owner.CanSign([]record.PublicKey{codeKey.Public()}):
		return exit.Errorf(exit.Refused, "nothing was written: that is not the transfer code of %s, or its registrar has locked the name", w.target)
	case keepRegistrar: // The plan is set up before the transfer, so that the registrar never sees the name as lost, and keeps its contacts.
		data, err := w.planFor(current, current.Owner.Keys[0])
		if err != nil {
			return err
		}
		result, err := w.turn.Make(w.ctx, owner.Change{Verb: set, Name: w.target, Data: data, From: current.Version, Keys: []record.Signer{codeKey}})
		if err != nil {
			return err
		} else if result.Status == owner.Lost {
			return stale(current.Version, result.Certified.Record)
		} else if _, err := w.keep(result); err != nil {
			return exit.Errorf(exit.Error, "%s includes its plan, but the certificate cannot be stored: %w\nMend that, and run the same command again", w.target, err)
		}
		current, taking.revise = result.Certified.Record, keepData
	default: // Dismiss any manager. The registrar has chosen it, and could otherwise go on deciding what the name resolves to.
		taking.revise = w.absorb
	}
	w.flags.base.Sighting = home.Sighting{Version: current.Version, Digest: current.Digest()}
	return w.carryOut(taking, []record.Signer{key, codeKey})
}

// absorb returns a version's data with the records that it includes in place of its $INCLUDE line.
func (w *writer) absorb(from *record.Record) ([]byte, error) {
	ctx, cancel := w.limit(w.ctx)
	defer cancel()
	served, err := w.quietReader(w.client).Serve(ctx, from)
	if err != nil {
		return nil, &owner.ReadError{Name: from.Name, Cause: err}
	}
	data, err := compose.Absorbed(handover.WithoutNotes(from.Data), served)
	if err != nil {
		return nil, exit.Errorf(exit.Refused, "nothing was written: %v\nAdd --keep-registrar, and then give the name other records with \"ark set\".", err)
	}
	return data, nil
}

func (a *App) EntrustCommand() *cobra.Command {
	var f writeFlags
	cmd := &cobra.Command{
		Use:   "entrust NAME REGISTRAR-KEY",
		Short: "Let a registrar manage a name's records over EPP, while you keep the name",
		Long: `Move a name's records to a new name, its plan, give that to a registrar, and include it. The
registrar's software then manages the name servers and DS records under your name, and cannot transfer
or release it. "ark dismiss" ends that. It is safe to run this again.`,
		Example: "  ark entrust example registrar.pub",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.OwnedName(args[0])
			if err != nil {
				return err
			}
			registrar, err := keyfile.Public(args[1])
			if err != nil {
				return exit.With(exit.Usage, err)
			}
			keys, err := a.Keys(f.keyFiles)
			if err != nil {
				return err
			}
			return a.writing(cmd.Context(), name, &f, func(w *writer) error { return w.entrust(registrar, keys) })
		},
	}
	home.RegisterKeys(cmd, &f.keyFiles)
	return cmd
}

func (w *writer) entrust(registrar record.PublicKey, keys []record.Signer) error {
	current, err := w.heldRecord(w.target)
	if err != nil {
		return err
	} else if !current.Owner.CanSign(record.PublicKeys(keys)) {
		return &owner.NotOwnerError{Name: w.target, Signer: current.Owner}
	}
	data, err := w.planFor(current, registrar)
	if err != nil {
		return err
	}
	w.flags.base.Sighting = home.Sighting{Version: current.Version, Digest: current.Digest()}
	return w.carryOut(change{Verb: set, Name: w.target, Data: data}, keys)
}

// heldRecord returns a name's newest record, or an error if the name has no owner.
func (w *writer) heldRecord(name string) (*record.Record, error) {
	ctx, cancel := w.limit(w.ctx)
	defer cancel()
	found, err := w.client.LookupPrivately(ctx, name)
	if err != nil {
		return nil, &owner.ReadError{Name: name, Cause: err}
	} else if found.Record.Free() {
		return nil, exit.Errorf(exit.NoOwner, "nothing was written: %s has no owner", name)
	}
	return found.Record, nil
}

// planFor creates a plan with a name's records and gives it to a registrar, unless the name has one already. It returns
// the data with which the name includes the plan. A plan does nothing until it is included, so one that a failure
// leaves behind is harmless. The plan's certificates are kept. Otherwise a rescue could restore the $INCLUDE line
// without the plan, whose name anybody could then claim.
func (w *writer) planFor(current *record.Record, registrar record.PublicKey) ([]byte, error) {
	ctx, cancel := w.limit(w.ctx)
	defer cancel()
	if include, err := zone.NewReader(w.client).Included(ctx, current); err != nil {
		return nil, &owner.ReadError{Name: current.Name, Cause: err}
	} else if include != nil {
		if !include.InForce || !handover.IsPlanOf(include.Name, current.Name) || !include.Record.Owner.Equal(record.Sole(registrar)) {
			return nil, exit.Errorf(exit.Refused, "nothing was written: %s has a manager already, in %s. Its owner can end that with \"ark dismiss\".", current.Name, include.Name)
		}
		return current.Data, nil
	}
	name, key := handover.NewPlan(current.Name), record.GenerateKey()
	plan := record.After(name, nil, w.client.Verifier().Roster().Rules.RecordFormat())
	plan.Data = current.Data
	// The references move with their pins, even lapsed ones.
	if err := zonetext.Pin(&plan, current, w.heldRecord); err != nil {
		return nil, err
	}
	writes, keys := &owner.Writer{Registry: w.client, Limit: w.limit}, []record.Signer{key}
	writes.BeforeRescue = w.BeforeRescue(w.client.Verifier())
	for _, step := range []owner.Change{
		{Verb: claim, Name: name, Owner: record.Sole(key.Public()), Data: current.Data,
			Extensions: plan.Extensions, Keys: keys},
		{Verb: transfer, Name: name, Owner: record.Sole(registrar), Memo: current.Memo, From: 1, Keys: keys},
	} {
		result, err := writes.Do(w.ctx, step)
		if err != nil {
			return nil, exit.Errorf(exit.Unavailable, "%s is unchanged, since its plan could not be made: %v", current.Name, err)
		} else if _, err := w.KeepCertificate(w.client.Verifier(), result.Certified); err != nil {
			return nil, exit.Errorf(exit.Error, "%s is unchanged, since the certificate of its plan cannot be stored: %w", current.Name, err)
		}
	}
	return zone.WithInclude(nil, zone.Include{Name: name, Since: 2}), nil
}

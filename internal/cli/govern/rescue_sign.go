package govern

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

func (a *App) rescueSignCommand() *cobra.Command {
	var keyFiles, codes, dropped []string
	var review bool
	cmd := &cobra.Command{
		Use:   "sign PLAN",
		Short: "Sign the plan that you made, offline",
		Long: `Add your offline key's signature to a plan. It needs the genesis file, and no network.

Sign only a plan that you made yourself, and only once all have the same fingerprint. A signature
cannot be taken back, and two rescues would split the registry, so a key signs only one.

The plan of a rescue that was called off would give up all writes since. So give the code that
"ark rescue halt" has shown this time, on each of your machines.

A key that has signed a change of roster which the plan lacks signs only if --instead-of names it.`,
		Example: "  ark rescue sign plan.json --review --key offline.key\n  ark rescue sign plan.json --key offline.key --halt-code 5d1c09e7a3b8f264",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return a.signPlan(args[0], keyFiles, codes, dropped, review)
		},
	}
	home.RegisterKeys(cmd, &keyFiles)
	cmd.Flags().StringArrayVar(&codes, "halt-code", nil, "the `code` that \"ark rescue halt\" has shown at your present halt; repeat it for each machine")
	// --review lets a plan be read with no risk of signing it, which matters since a key signs only one. It is off by
	// default because the command is there to sign. Give it while the parties compare fingerprints. journal/rescue.md
	// says why they should compare first.
	cmd.Flags().BoolVar(&review, "review", false, "show what would be signed, check the drafts that --key has signed, and sign nothing")
	// --instead-of lets a rescue go on after a draft has been dropped. It is off by default because the draft may have
	// been saved as the disks were lost. Give it once the parties have agreed to decline that change. See
	// journal/bugs/rescue-rivals-a-change.md.
	cmd.Flags().StringArrayVar(&dropped, "instead-of", nil, "the `fingerprint` of a change of roster that this key has signed, and that has no certificate")
	return cmd
}

func (a *App) signPlan(path string, keyFiles, codes, dropped []string, review bool) error {
	v, err := a.Verifier()
	if err != nil {
		return err
	}
	p, err := readPlans(v, path)
	if err != nil {
		return err
	}
	if review && len(keyFiles) == 0 {
		a.reportPlan(p, path)
		return nil
	}
	keys, err := a.Keys(keyFiles)
	if err != nil {
		return err
	}
	// Refuse if this key has signed another draft of the same roster version, which may have been saved. A saved change
	// has nine signers, and so has the rescue. So some honest party finds it here, even if no survey shows it.
	if rival, note, err := a.own.RivalDraft(v, p.after.Version(), keyFiles, keys, append(dropped, p.draftMade())...); err != nil {
		return err
	} else if rival != "" {
		return exit.Errorf(exit.Refused, "nothing was signed: %s records that this key has signed a draft of roster %d, %s, which the plan would undo.\n"+
			"Plan again with its --certificate, or else with the file that was signed as --draft. If all parties decline that change, add --instead-of %[3]s.",
			note, p.after.Version(), rival)
	}
	if review {
		a.reportPlan(p, path)
		return nil
	}
	// Check all the keys before any signs, since a key that has signed is bound to this plan.
	for _, key := range keys {
		if err := p.checkSigner(key.Public(), codes); err != nil {
			return err
		}
	}
	for _, key := range keys {
		if err := a.signPlanWith(p, key); err != nil {
			return err
		}
	}
	if err := files.WriteJSON(files.Replace, path, p); err != nil {
		return err
	}
	a.reportPlan(p, path)
	return nil
}

func (a *App) signPlanWith(p *plan, key record.Signer) error {
	// Store a note before signing, so that the key never signs a second plan. The note binds the key until there has
	// been a rescue, whatever else the roster has done. Liars could otherwise get a second plan signed by revealing a
	// change that they had hidden.
	note := a.RegistryPath(p.verifier, fmt.Sprintf("rescue-%d-%.16s", len(p.verifier.Rescues())+1, key.Public()))
	fingerprint := p.fingerprint().String() + "\n"
	err := files.Create(note, []byte(fingerprint), 0o644)
	if errors.Is(err, os.ErrExist) {
		var signed []byte
		signed, err = os.ReadFile(note)
		if err == nil && string(signed) != fingerprint {
			return exit.Errorf(exit.Refused, "this key has signed another plan, %.16s, as %s records. Two would split the registry.", signed, note)
		}
	}
	if err != nil {
		return err
	}
	signature, err := key.SignMessage(p.message())
	p.Signatures[key.Public()] = signature[:]
	return err
}

package own

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

const handoverHelp = `

A retry must not give away a name that has come back. So if these keys have done this to the name
before, --yes needs --from too.`

func (a *App) TransferCommand() *cobra.Command {
	var f writeFlags
	var to ownerFlags
	var requests []string
	var unproven bool
	cmd := &cobra.Command{
		Use:   "transfer NAME (--request FILE | --to KEY)",
		Short: "Hand a name to a new owner, or change its keys",
		Long: `Hand a name, with its data, to a new owner. Only the new owner can hand it back, so this shows what
will happen, and asks. The recipient runs "ark request", and you name that file with --request, which
proves that their keys work. --to is for keys that are at hand: named with --key, in your SSH agent,
or in a file beside their .pub file, whose passphrase is then asked for.

If the name goes to somebody else, its manager is dismissed, and the manager's records become its own.
That is also done when one of several keys is replaced, if that key has held the manager.` + handoverHelp + rerunHelp,
		Example: "  ark transfer example --request example.request\n  ark transfer example --to a.pub --to b.pub --to c.pub --threshold 2",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			ch := change{Verb: transfer, requested: len(requests) > 0}
			ch.Name, err = a.OwnedName(args[0])
			if err != nil {
				return err
			}
			if ch.requested {
				ch.Owner, err = a.requester(ch.Name, requests)
			} else {
				ch.Owner, ch.unproven, err = a.recipient(&f, &to, unproven)
			}
			if err != nil {
				return err
			}
			return a.write(cmd.Context(), &f, ch)
		},
	}
	f.register(cmd)
	f.registerIrreversible(cmd)
	to.register(cmd, "to", "the new owner")
	cmd.Flags().StringArrayVar(&requests, "request", nil, "the recipient's `file` from \"ark request\"; repeat for copies signed by different keys")
	// --unproven spares the recipient the step of "ark request". It is off by default because a name that goes to a key
	// which nobody holds, such as one that has been lost, is gone for good. Give it for a cold key that you have tested
	// yourself. See journal/durable-write.md.
	cmd.Flags().BoolVar(&unproven, "unproven", false, "with --to: go on although nothing here shows that anybody holds the new owner's keys")
	cmd.MarkFlagsOneRequired("to", "request")
	cmd.MarkFlagsMutuallyExclusive("to", "request")
	cmd.MarkFlagsMutuallyExclusive("threshold", "request")
	return cmd
}

// recipient returns the owner that --to names. unproven means that too few of that owner's private keys are at hand to
// show that it can sign, which is an error unless allowUnproven is set.
func (a *App) recipient(f *writeFlags, to *ownerFlags, allowUnproven bool) (_ record.Owner, unproven bool, _ error) {
	recipient, err := to.owner(nil)
	if err != nil {
		return recipient, false, err
	}
	signers, err := a.signers(f)
	if err != nil {
		return recipient, false, err
	}
	atHand, args := record.PublicKeys(signers), append(slices.Clone(to.keys), keyfile.PublicPath(a.DefaultKey()))
	for _, arg := range args {
		if key, err := keyfile.Public(arg); err == nil && isAtHand(key, arg, keepLocked) {
			atHand = append(atHand, key)
		}
	}
	// An encrypted key file does not show which key it holds, and its passphrase may have been forgotten. So it counts
	// as the user's key only once it has been opened.
	for _, arg := range args {
		key, err := keyfile.Public(arg)
		isNeeded := err == nil && slices.Contains(recipient.Keys, key) && !slices.Contains(atHand, key) && !recipient.CanSign(atHand)
		if isNeeded && !allowUnproven && isAtHand(key, arg, a.AskPassphrase) {
			atHand = append(atHand, key)
		}
	}
	if recipient.Threshold > len(recipient.Keys) || recipient.CanSign(atHand) { // An impossible threshold is refused later, with a clearer message.
		return recipient, false, nil
	}
	if !allowUnproven {
		return recipient, true, exit.Errorf(exit.Usage, "nothing was written, since nothing here shows that the new owner can sign, and a name that goes to a lost key is gone.\n"+
			"Have the recipient run \"ark request\", and name that file with --request. A key here counts only if its passphrase opens it.\nIf you have tested the keys yourself, add --unproven.")
	}
	return recipient, true, nil
}

func keepLocked(string) (string, error) { return "", errors.New("the key has a passphrase") }

// isAtHand reports whether the private half of a key, which was read from a path, is in that file, beside it, or in the SSH agent.
func isAtHand(key record.PublicKey, path string, ask keyfile.Prompt) bool {
	stem := strings.TrimSuffix(path, ".pub")
	return slices.ContainsFunc(slices.Compact([]string{path, stem, stem + ".key"}), func(candidate string) bool {
		signer, err := keyfile.Open(candidate, ask)
		return err == nil && signer.Public() == key
	})
}

func (a *App) ReleaseCommand() *cobra.Command {
	var f writeFlags
	cmd := &cobra.Command{
		Use:   "release NAME",
		Short: "Give a name up, for anyone to claim",
		Long:  "Give a name up. Its data is removed, its history stays, and anyone may claim it. This asks first." + handoverHelp + rerunHelp,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.NameToRelease(args[0])
			if err != nil {
				return err
			}
			return a.write(cmd.Context(), &f, change{Verb: release, Name: name})
		},
	}
	f.register(cmd)
	f.registerIrreversible(cmd)
	return cmd
}

func (f *writeFlags) registerIrreversible(cmd *cobra.Command) {
	f.base.register(cmd)
	// --yes lets a script transfer or release a name with no terminal. It is off by default because neither can be
	// undone. Give it only where the name and the new owner have been checked already.
	cmd.Flags().BoolVarP(&f.yes, "yes", "y", false, "do not ask")
}

// confirmHandover shows what a transfer or a release will do to the version from, and asks.
func (a *App) confirmHandover(ch change, from *record.Record, next *record.Content) error {
	question := "Anyone will be able to claim it, and its data will be removed."
	if ch.Verb == transfer {
		question = "Only the new owner will be able to change it, or give it back."
	}
	a.Notef("about to %s %s, which is at version %d", ch.Verb, ch.Name, from.Version)
	a.printOwners(a.Stderr, "owner now", &from.Owner, &ch.Owner)
	switch {
	case ch.requested:
		shell.PrintField(a.Stderr, "", "has signed a request. Check by another channel that it is from whom you think.")
	case ch.unproven:
		shell.PrintField(a.Stderr, "", "has not shown that it can sign. \"ark request\" would.")
	}
	shell.PrintField(a.Stderr, "data", string(from.Data))
	if ch.Verb == transfer && !bytes.Equal(from.Data, next.Data) {
		shell.PrintField(a.Stderr, "changes", shell.Diff(from.Data, next.Data))
	}
	return a.Confirm(question)
}

// A requestFile is a record.TransferRequest as the recipient hands it over.
type requestFile struct {
	Format     string            `json:"format"`
	Registry   record.Digest     `json:"registry"`
	Name       string            `json:"name"`
	Owner      shell.OwnerView   `json:"owner"`
	Signatures map[string][]byte `json:"signatures"` // by checksummed key
}

const requestFormat = "ark/transfer-request/1"

func (a *App) RequestCommand() *cobra.Command {
	var keyFiles []string
	var recipient ownerFlags
	var out string
	cmd := &cobra.Command{
		Use:   "request NAME --out FILE",
		Short: "Ask a name's owner to transfer it to you",
		Long: `Write a signed request for a name, for its owner to use with "ark transfer --request". It proves that
your keys work, holds nothing secret, and needs no network. If several keys must sign and are kept
apart, run this with the same --owner and --threshold beside each, and hand over all the files.`,
		Example: "  ark request example --out example.request",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			name, err := a.OwnedName(args[0])
			if err != nil {
				return err
			}
			keys, err := a.Keys(keyFiles)
			if err != nil {
				return err
			}
			owner, err := recipient.owner(keys)
			if err != nil {
				return err
			}
			return a.writeRequest(out, &record.TransferRequest{Name: name, Owner: owner}, keys)
		},
	}
	home.RegisterKeys(cmd, &keyFiles)
	recipient.register(cmd, "owner", "the new owner, if not just the signing key")
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the request to")
	return shell.Required(cmd, "out")
}

func (a *App) writeRequest(path string, request *record.TransferRequest, keys []record.Signer) error {
	v, err := a.Verifier()
	if err != nil {
		return err
	}
	file := requestFile{requestFormat, v.ID(), request.Name, shell.OwnerView{Owner: request.Owner}, map[string][]byte{}}
	for _, key := range keys {
		if err := request.Sign(v.ID(), key); err != nil {
			return err
		}
		signature := request.Signatures[key.Public()]
		file.Signatures[key.Public().Checksummed()] = signature[:]
	}
	if err := files.WriteJSON(files.Create, path, file); err != nil {
		return shell.ExplainExists(err)
	}
	a.NoteMine(v, request.Name, record.PublicKeys(keys))
	have, need := len(request.Signatures), request.Owner.Threshold
	a.Report(map[string]any{"file": path, "name": request.Name, "owner": file.Owner, "signatures": have, "needed": need}, func() {
		a.Printf("Request for %s, in %s.", request.Name, path)
		a.Field("new owner", a.DescribeOwner(&request.Owner))
		a.Field("signatures", fmt.Sprintf("%d of the %d needed", have, need))
		a.Printf("Next, the name's owner runs: ark transfer %s --request %s", request.Name, path)
	})
	return nil
}

// requester verifies copies of one request for a name, and returns the owner that they ask for.
func (a *App) requester(name string, paths []string) (record.Owner, error) {
	genesis, err := a.Genesis()
	if err != nil {
		return record.Owner{}, err
	}
	pooled := &record.TransferRequest{Name: name, Signatures: map[record.PublicKey]record.Signature{}}
	for i, path := range paths {
		request, err := readRequest(path, genesis.ID())
		switch {
		case err != nil:
			return record.Owner{}, err
		case request.Name != name:
			return record.Owner{}, exit.Errorf(exit.Invalid, "%s asks for %q, not for %s", path, request.Name, name)
		case i > 0 && !request.Owner.Equal(pooled.Owner):
			return record.Owner{}, exit.Errorf(exit.Invalid, "%s and %s name different owners", paths[0], path)
		}
		pooled.Owner = request.Owner
		maps.Copy(pooled.Signatures, request.Signatures)
	}
	if err := pooled.Verify(genesis.ID()); err != nil {
		return record.Owner{}, exit.Errorf(exit.Invalid, "the request does not show that the recipient can sign: %w", err)
	}
	return pooled.Owner, nil
}

func readRequest(path string, registry record.Digest) (*record.TransferRequest, error) {
	var file requestFile
	if err := files.ReadJSON(path, &file); err != nil {
		return nil, err
	}
	switch {
	case file.Format != requestFormat:
		return nil, exit.Errorf(exit.Invalid, "%s has the format %q, and this program knows only %q", path, file.Format, requestFormat)
	case file.Registry != registry:
		return nil, exit.Errorf(exit.Invalid, "%s is for registry %.16s, not %.16s", path, file.Registry, registry)
	}
	request := &record.TransferRequest{Name: file.Name, Owner: file.Owner.Owner, Signatures: map[record.PublicKey]record.Signature{}}
	for text, signature := range file.Signatures {
		key, err := record.ParsePublicKey(text)
		if err != nil || len(signature) != len(record.Signature{}) {
			return nil, exit.Errorf(exit.Invalid, "%s is damaged", path)
		}
		request.Signatures[key] = record.Signature(signature)
	}
	return request, nil
}

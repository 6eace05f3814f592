package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A draft is a record on its way from signer to signer. It holds nothing secret, and nothing that a signer has to take on
// trust: the record names the one before it by digest.
type draft struct {
	Format     string                      `json:"format"`
	Registry   record.Digest               `json:"registry"`
	Previous   []byte                      `json:"previous,omitempty"`
	Unsigned   []byte                      `json:"record"`
	Signatures map[record.PublicKey][]byte `json:"signatures"`

	previous, next *record.Record
}

const draftFormat = "ark/draft/1"

// checkFormat refuses a file that names any format but the one that this program writes.
func checkFormat(path, named, known string) error {
	if named == known {
		return nil
	}
	return fail(exitError, "%s has the format %q, and this program knows only %q. The file has been left as it is.", path, named, known)
}

// open parses and checks the draft.
func (d *draft) open(registry record.Digest) (err error) {
	if d.Registry != registry {
		return fmt.Errorf("it is for registry %.16s, not %.16s; name the right genesis file with --genesis", d.Registry, registry)
	}
	d.next, err = record.Parse(d.Unsigned)
	if err != nil {
		return err
	}
	if d.Previous != nil {
		d.previous, err = record.Parse(d.Previous)
		if err != nil {
			return err
		}
	}
	if d.Signatures == nil {
		d.Signatures = map[record.PublicKey][]byte{}
	}
	for key, signature := range d.Signatures {
		if !slices.Contains(d.signer().Keys, key) || len(signature) != len(record.Signature{}) || !key.Verify(d.message(), (*record.Signature)(signature)) {
			return fmt.Errorf("the signature of %v is bad", key)
		}
	}
	if d.next.Name == record.RosterName {
		_, _, err = d.rosters()
	}
	return errors.Join(err, d.next.Follows(d.previous))
}

func (d *draft) rosters() (before, after *roster.Roster, err error) {
	if d.previous == nil {
		return nil, nil, roster.ErrBadRoster
	}
	before, err = roster.Parse(d.previous)
	if err == nil {
		after, err = before.Successor(d.next)
	}
	return before, after, err
}

func (d *draft) signer() record.Owner { return d.next.Signer(d.previous) }
func (d *draft) message() []byte      { return d.next.Message(d.Registry) }

// fingerprint is for signers to compare by another channel.
func (d *draft) fingerprint() record.Digest { return sha256.Sum256(d.message()) }

func (d *draft) sign(keys []record.Signer) error {
	for _, key := range keys {
		if signer := d.signer(); !slices.Contains(signer.Keys, key.Public()) {
			return fail(exitRefused, "%v has no say in %s, which needs the signature of %s", key.Public().Checksummed(), d.next.Name, describeOwner(&signer))
		}
		signature, err := key.SignMessage(d.message())
		if err != nil {
			return err
		}
		d.Signatures[key.Public()] = signature[:]
	}
	return nil
}

// signed returns the finished record.
func (d *draft) signed() (*record.Record, error) {
	signer := d.signer()
	var shares []record.Share
	for i, key := range signer.Keys {
		if signature, ok := d.Signatures[key]; ok {
			shares = append(shares, record.Share{Key: i, Signature: record.Signature(signature)})
		}
	}
	if len(shares) < signer.Threshold {
		return nil, fail(exitRefused, "the draft has %d of the %d signatures needed. Have more keys sign it, and name all the signed copies.", len(shares), signer.Threshold)
	}
	return d.next.With(shares[:signer.Threshold])
}

// readDrafts reads copies of one draft, and pools their signatures.
func readDrafts(registry record.Digest, paths ...string) (pooled *draft, err error) {
	for _, path := range paths {
		d := new(draft)
		if err := files.ReadJSON(path, d); err != nil {
			return nil, err
		}
		if err := checkFormat(path, d.Format, draftFormat); err != nil {
			return nil, err
		}
		if err := d.open(registry); err != nil {
			return nil, fail(exitInvalid, "%s: %w", path, err)
		}
		if pooled == nil {
			pooled = d
		} else if !bytes.Equal(d.message(), pooled.message()) {
			return nil, fail(exitUsage, "%s and %s are drafts of different records", paths[0], path)
		}
		maps.Copy(pooled.Signatures, d.Signatures)
	}
	return pooled, nil
}

// propose writes a new draft.
func (a *app) propose(v *cert.Verifier, path string, next record.Content, previous *record.Record, keys []record.Signer) error {
	unsigned, err := next.With(nil)
	if err != nil {
		return err
	}
	d := &draft{Format: draftFormat, Registry: v.ID(), Unsigned: unsigned.Bytes()}
	if previous != nil {
		d.Previous = previous.Bytes()
	}
	if err := d.open(v.ID()); err != nil {
		return err
	}
	if err := d.sign(keys); err != nil {
		return err
	}
	if err := files.WriteJSON(files.Create, path, d); err != nil {
		return explainExists(err)
	}
	a.noteMine(v, next.Name, publicHalves(keys))
	a.reportDraft(d, path)
	return nil
}

func (a *app) reportDraft(d *draft, path string) {
	view := viewRecord(d.next)
	view.Digest = record.Digest{} // it will cover the signatures
	have, need := len(d.Signatures), d.signer().Threshold
	a.report(map[string]any{"file": path, "fingerprint": d.fingerprint(), "record": view, "signatures": have, "needed": need}, func() {
		a.printf("Draft of %s version %d, in %s.", view.Name, view.Version, path)
		command := "ark"
		if before, after, err := d.rosters(); err == nil {
			command = "ark roster"
			a.printRosterChange(before, after)
		} else {
			if d.previous != nil && !d.previous.Owner.Equal(d.next.Owner) {
				a.field("owner was", describeOwner(&d.previous.Owner))
			}
			a.printRecord(view)
		}
		a.field("fingerprint", d.fingerprint())
		a.field("signatures", fmt.Sprintf("%d of the %d needed", have, need))
		if have < need {
			a.printf("Next, each signer runs: %s sign %s --key FILE", command, path)
		} else {
			a.printf("Next: %s submit %s", command, path)
		}
	})
}

func (a *app) signCommand() *cobra.Command {
	var keyFiles []string
	var review bool
	cmd := &cobra.Command{
		Use:   "sign DRAFT",
		Short: "Add your signature to a draft, offline",
		Long: `Add your signature to a draft. It needs the genesis file, and no network.

Read the draft first, with --review: a signature cannot be taken back. Signers may pass one file
along, or each sign a copy.`,
		Example: `  ark transfer example --to bob.pub --propose transfer.json
  ark sign transfer.json --review
  ark sign transfer.json --key treasurer.key`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return a.signDraft(args[0], keyFiles, review) },
	}
	registerKeys(cmd, &keyFiles)
	cmd.Flags().BoolVar(&review, "review", false, "show what would be signed, and sign nothing")
	return cmd
}

func (a *app) signDraft(path string, keyFiles []string, review bool) error {
	genesis, err := a.genesis()
	if err != nil {
		return err
	}
	d, err := readDrafts(genesis.ID(), path)
	if err != nil {
		return err
	}
	a.name(d.next.Name) // for its warning
	if !review {
		keys, err := a.keys(keyFiles)
		if err != nil {
			return err
		}
		if err := d.sign(keys); err != nil {
			return err
		}
		if err := files.WriteJSON(files.Replace, path, d); err != nil {
			return err
		}
		a.noteMine(cert.NewVerifier(genesis), d.next.Name, publicHalves(keys))
	}
	a.reportDraft(d, path)
	return nil
}

func (a *app) submitCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "submit DRAFT...",
		Short: "Send a draft that has enough signatures",
		Long:  "Pool the signatures in copies of one draft, and send the record. Anyone may do so, and it is safe to do again.",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return a.submitDrafts(cmd.Context(), args, out) },
	}
	cmd.Flags().StringVarP(&out, "out", "o", "", "also write the certificate to this `file`")
	return cmd
}

func (a *app) submitDrafts(ctx context.Context, paths []string, out string) error {
	genesis, err := a.genesis()
	if err != nil {
		return err
	}
	d, err := readDrafts(genesis.ID(), paths...)
	if err != nil {
		return err
	}
	signed, err := d.signed()
	if err != nil {
		return err
	}
	return a.writing(ctx, signed.Name, d.fingerprint(), out, func(w *writer) error { return w.conclude(w.save(signed)) })
}

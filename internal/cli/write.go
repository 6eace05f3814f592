package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// writeFlags are common to every write.
type writeFlags struct {
	keyFiles     []string
	out, propose string
}

func (f *writeFlags) register(cmd *cobra.Command) {
	f.registerSigning(cmd)
	cmd.Flags().StringVarP(&f.out, "out", "o", "", "also write the certificate to this `file`")
	cmd.MarkFlagsMutuallyExclusive("out", "propose")
}

func (f *writeFlags) registerSigning(cmd *cobra.Command) {
	registerKeys(cmd, &f.keyFiles)
	cmd.Flags().StringVar(&f.propose, "propose", "", "only write a draft to this `file`, for \"ark sign\" on other machines")
}

func registerKeys(cmd *cobra.Command, paths *[]string) {
	cmd.Flags().StringArrayVarP(paths, "key", "k", nil, "private key `file` to sign with; repeat for several (default: owner.key in --home)")
}

// signers returns the keys to sign with. Whoever writes a draft need not hold any.
func (a *app) signers(f *writeFlags) ([]record.PrivateKey, error) {
	if f.propose != "" && len(f.keyFiles) == 0 {
		return nil, nil
	}
	return a.keys(f.keyFiles)
}

func (a *app) write(ctx context.Context, f *writeFlags, ch change) error {
	keys, err := a.signers(f)
	if err != nil {
		return err
	}
	return a.writing(ctx, ch.Name, ch.intent(), f.out, func(w *writer) error {
		if ch.Verb == claim && f.propose == "" {
			if done, err := w.claimUnseen(ch, keys); done || err != nil {
				return err
			}
		}
		current, err := w.current()
		if err != nil {
			return err
		}
		next, err := ch.after(current.Record)
		switch {
		case errors.Is(err, errAlready) && (ch.Verb != set || holds(current.Record.Owner, keys) || f.propose != ""):
			return w.finish(unchanged, current.Certified())
		case errors.Is(err, errAlready):
			return notOwner(next.Name, next.Owner)
		case errors.Is(err, errTaken):
			return w.finish(lost, current.Certified())
		case err != nil:
			return err
		case f.propose != "":
			return a.propose(w.client.Verifier(), f.propose, next, current.Record, keys)
		}
		signed, err := sign(w.client.Verifier(), next, current.Record, keys)
		if err != nil {
			return err
		}
		return w.sendAndFinish(signed)
	})
}

func holds(owner record.Owner, keys []record.PrivateKey) bool {
	return slices.ContainsFunc(keys, func(k record.PrivateKey) bool { return slices.Contains(owner.Keys, k.Public()) })
}

func sign(v *cert.Verifier, next record.Content, current *record.Record, keys []record.PrivateKey) (*record.Record, error) {
	signed, err := next.Sign(v.ID(), current, keys...)
	if errors.Is(err, record.ErrBadSignature) {
		return nil, notOwner(next.Name, next.Signer(current))
	}
	return signed, err
}

func notOwner(name string, signer record.Owner) error {
	return fail(exitRefused, "%s needs the signature of %s\nName the keys with --key. If they are on other machines, use --propose.", name, describeOwner(&signer))
}

// A writer is one command's write to one name.
//
// A signed record is put on disk before it is sent, and stays there until its slot's certificate is. While it is there,
// nothing else is signed for the name. So a command that is run again finishes the first attempt instead of making a second.
type writer struct {
	*app
	ctx    context.Context
	client *client.Client
	target string // the name
	intent record.Digest
	out    string
}

type pending struct {
	Intent record.Digest `json:"intent"`
	Record []byte        `json:"record"`
}

func (w *writer) path(file string) string { return w.registryPath(w.client.Verifier(), w.target, file) }

// writing settles whatever is pending for a name, and then runs write, unless what was pending had the same intent.
func (a *app) writing(ctx context.Context, name string, intent record.Digest, out string, write func(*writer) error) error {
	if out != "" {
		if err := checkReplaceable(out); err != nil {
			return err
		}
	}
	return a.briefly(ctx, func(ctx context.Context, c *client.Client) error {
		w := &writer{a, ctx, c, name, intent, out}
		if err := files.MakeDir(w.path("")); err != nil {
			return err
		}
		lock, err := disk.OpenDir(w.path(""))
		if err != nil {
			return fmt.Errorf("wait for the other command that is writing to %s: %w", name, err)
		}
		defer lock.Close()
		if done, err := w.resume(); done || err != nil {
			return err
		}
		return write(w)
	})
}

func (w *writer) resume() (done bool, err error) {
	var earlier pending
	if err := files.ReadJSON(w.path("pending"), &earlier); errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	signed, err := record.Parse(earlier.Record)
	if err != nil {
		return false, fmt.Errorf("%s: %w", w.path("pending"), err)
	}
	w.notef("finishing an earlier write of %s version %d", signed.Name, signed.Version)
	result, certified, err := w.submit(signed, true)
	switch {
	case err != nil:
		return false, err
	case earlier.Intent == w.intent && signed.Version > 1: // version 1 may be long past: see claimUnseen
		return true, w.finish(result, certified)
	}
	w.notef("that write was %s", result)
	_, err = w.keep(certified)
	return false, errors.Join(err, w.forget())
}

// claimUnseen tries version 1 without looking the name up, which would show it to a mirror before the operators have it.
func (w *writer) claimUnseen(ch change, keys []record.PrivateKey) (done bool, err error) {
	first, _ := ch.after(nil)
	signed, err := sign(w.client.Verifier(), first, nil, keys)
	if err != nil {
		return false, err
	}
	result, certified, err := w.send(signed)
	if err != nil {
		return false, err
	}
	// Version 1 may have been decided long ago, even for this very record, and the name have moved on.
	current, err := w.client.Lookup(w.ctx, ch.Name)
	if err != nil {
		return false, fail(exitUnknown, "outcome unknown: version 1 of %s is decided, but whether the name has moved on cannot be read.\n(%v)\n"+
			"Run the same command again. That is safe.", ch.Name, err)
	}
	if current.Record != nil && current.Record.Version > 1 {
		return false, w.forget()
	}
	if result == lost && certified.Record.Owner.Equal(ch.Owner) {
		return false, w.forget() // to an earlier claim of one's own
	}
	return true, w.finish(result, certified)
}

func (w *writer) current() (*client.Result, error) {
	current, err := w.client.Lookup(w.ctx, w.target)
	if err != nil {
		return nil, fail(exitUnavailable, "nothing was written, since %s cannot be read: %w\nSee \"ark status\", and try again.", w.target, err)
	}
	return current, nil
}

func (w *writer) sendAndFinish(signed *record.Record) error {
	result, certified, err := w.send(signed)
	if err != nil {
		return err
	}
	return w.finish(result, certified)
}

func (w *writer) send(signed *record.Record) (outcome, *cert.Certified, error) {
	if err := files.WriteJSON(files.Create, w.path("pending"), pending{w.intent, signed.Bytes()}); err != nil {
		return "", nil, err
	}
	return w.submit(signed, false)
}

// submit waits for the certified record of the pending one's slot.
func (w *writer) submit(signed *record.Record, sentBefore bool) (outcome, *cert.Certified, error) {
	submit := w.client.Submit
	if signed.Name == record.RosterName {
		submit = w.client.ChangeRoster
	}
	for {
		ended, err := submit(w.ctx, signed)
		if err == nil {
			// Co-signers may have submitted the same content with another choice of signatures.
			if id := w.client.Verifier().ID(); bytes.Equal(ended.Certified.Record.Message(id), signed.Message(id)) {
				return saved, ended.Certified, nil
			}
			return lost, ended.Certified, nil
		}
		_, refused := errors.AsType[*client.RefusedError](err)
		sentBefore = sentBefore || !refused
		if errors.Is(err, client.ErrOverloaded) && sleep(w.ctx, max(client.RetryAfter(err), 100*time.Millisecond)) {
			continue
		}
		switch passing := isAny(err, client.ErrUnavailable, client.ErrOverloaded, client.ErrClosed, client.ErrFutureVersion, w.ctx.Err()); {
		case refused && !passing:
			return "", nil, errors.Join(fail(exitRefused, "%w", err), w.forget())
		case !sentBefore:
			return "", nil, errors.Join(fail(exitUnavailable, "nothing was written: %w\nSee \"ark status\", and try again.", err), w.forget())
		}
		return "", nil, fail(exitUnknown, "outcome unknown: %s version %d may be saved, or may be yet.\n(%v)\n"+
			"Run the same command again. That is safe: it sends the same signed record.", signed.Name, signed.Version, err)
	}
}

// sleep reports whether ctx lasted through d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

type outcome string

const (
	saved     outcome = "saved"
	unchanged outcome = "unchanged"
	lost      outcome = "lost"
)

// keep stores the certificate of a version of the name.
func (w *writer) keep(certified *cert.Certified) (path string, err error) {
	path = w.path(fmt.Sprintf("%d.cert", certified.Record.Version))
	return path, writeProofs(path, encodeProofs(w.client.Verifier(), certificateBlock, certified))
}

func (w *writer) forget() error {
	if err := os.Remove(w.path("pending")); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// finish stores the certificate and reports the outcome. Only then is the pending record forgotten.
func (w *writer) finish(result outcome, certified *cert.Certified) error {
	v := w.client.Verifier()
	path, err := w.keep(certified)
	if err == nil && w.out != "" && result != lost {
		path, err = w.out, writeProofs(w.out, encodeProofs(v, certificateBlock, certified))
	}
	if err != nil {
		return fmt.Errorf("the write was %s, but the certificate cannot be stored: %w\nMend that, and run the same command again", result, err)
	}
	view := viewCertificate(v, certified, path)
	w.report(struct {
		Outcome outcome `json:"outcome"`
		certificateView
	}{result, view}, func() {
		w.printf(map[outcome]string{
			saved:     "Saved: %s version %d.",
			unchanged: "Nothing to do: %s is already as you asked, at version %d.",
			lost:      "Lost: another record holds %s version %d. This is the winner's:",
		}[result], w.target, view.Record.Version)
		w.printCertificate(view)
	})
	if err := w.forget(); err != nil || result != lost {
		return err
	}
	return fail(exitLost, "your record was not saved. To see %s as it is now: ark lookup %[1]s", w.target)
}

package own

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

type signFlags struct {
	keyFiles    []string
	review, yes bool
	insteadOf   string
}

func (a *App) SignCommand() *cobra.Command {
	var f signFlags
	cmd := &cobra.Command{
		Use:   "sign DRAFT",
		Short: "Add your signature to a draft, offline",
		Long: `Show a draft, ask, and add your signature to it. It needs the genesis file, and no network.

A signature cannot be taken back, and a change of a name's records can hand its traffic to a thief
as well as a transfer can. So nothing is signed until you type yes. A script needs --yes.
Signers may pass one file along, or each sign a copy.

A key that has signed one draft of a roster signs no other for that version, unless --instead-of
names the first. That is noted in a .signed file beside the key, and in --home.`,
		Example: `  ark transfer example --to bob.pub --propose transfer.json
  ark sign transfer.json --review
  ark sign transfer.json --key treasurer.key`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return a.signDraft(args[0], f) },
	}
	home.RegisterKeys(cmd, &f.keyFiles)
	// --review lets a draft be read with no risk of signing it. It is off by default because the command is there to
	// sign, and shows the draft first anyway. Give it for a draft that somebody else has made.
	cmd.Flags().BoolVar(&f.review, "review", false, "show what would be signed, and sign nothing")
	// --yes lets a script sign with no terminal. It is off by default because a thief who has one key needs only one
	// careless signature. Give it only for a draft that has been reviewed. See journal/safe-defaults.md.
	cmd.Flags().BoolVarP(&f.yes, "yes", "y", false, "do not ask, whatever the draft does")
	// --instead-of lets the parties go on after a draft has been dropped. It is off by default because both drafts stay
	// good, and a retired key could have the dropped one certified. Give it once all have agreed to drop that draft.
	// See journal/bugs/dropped-replacement.md.
	cmd.Flags().StringVar(&f.insteadOf, "instead-of", "", "the `fingerprint` of a dropped draft of the same roster, which this key has signed")
	return cmd
}

func (a *App) signDraft(path string, f signFlags) error {
	genesis, err := a.Genesis()
	if err != nil {
		return err
	}
	d, err := ReadDrafts(genesis.ID(), path)
	if err != nil {
		return err
	}
	a.Name(d.next.Name) // for its warning
	if f.review {
		a.reportDraft(d, path)
		return nil
	}
	if err := a.refuseRival(&d.next.Content); err != nil {
		return err
	}
	// The draft is shown beside the question, on standard error, so that it is seen under --json and in a pipeline too.
	a.PrintTo(a.Stderr, func() { a.printDraft(d, path) })
	if !f.yes {
		if err := a.Confirm("A signature cannot be taken back."); err != nil {
			return err
		}
	}
	keys, err := a.Keys(f.keyFiles)
	if err != nil {
		return err
	}
	// The signatures are only in memory until the draft is written, so a refusal here leaves none.
	if err := d.sign(keys); err != nil {
		return err
	}
	// Lock the folder and read the draft again. Another signer may have written to the file meanwhile, or a new draft
	// may have taken its place.
	defer lockFolder(filepath.Dir(path))()
	if now, err := ReadDrafts(genesis.ID(), path); err != nil {
		return fmt.Errorf("nothing was signed: %w", err)
	} else if !d.pool(now) {
		return exit.Errorf(exit.Refused, "nothing was signed, since %s has become another draft than the one that was shown. Run the command again.", path)
	}
	v := cert.NewVerifier(genesis)
	if d.next.Name == record.RosterName {
		if err := a.noteRosterSigned(v, d, keys, f); err != nil {
			return err
		}
	}
	info, err := os.Stat(path)
	if err == nil {
		err = d.write(files.Replace, path, info.Mode().Perm())
	}
	if err != nil {
		return err
	}
	a.NoteMine(v, d.next.Name, record.PublicKeys(keys))
	a.Report(viewDraft(d, path), func() {
		a.Printf("Signed %s.", path)
		a.printSignatures(d, path)
	})
	return nil
}

// refuseRival fails if the home has another record for a draft's version, from before a rescue. Either the rescue has
// kept that record, and the draft cannot be saved, or the draft would keep it from being put back. A first claim names
// no version, and is left to "ark submit".
func (a *App) refuseRival(next *record.Content) error {
	v, err := a.Verifier()
	if err != nil || next.Version == 1 {
		return nil // An offline machine needs only the genesis file.
	}
	held, err := a.BeforeRescue(v)(next.Name, next.Version)
	if len(held) > 0 && held[0].Version == next.Version && !held[0].SameContent(next) {
		return exit.Errorf(exit.Lost, "nothing was signed: this home has another record for version %d of %s, "+
			"which a rescue may have lost. See \"ark renew\".", next.Version, next.Name)
	}
	return err
}

// lockFolder keeps two signers from writing at the same moment. Signers hold the lock only briefly. So if it is still
// taken after a few seconds, some other program has it, and the draft is signed without it. The same goes for a file
// system that has no locks.
func lockFolder(path string) (unlock func() error) {
	for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		dir, err := disk.OpenDir(path)
		if err == nil {
			return dir.Close
		} else if !errors.Is(err, disk.ErrInUse) || time.Now().After(deadline) {
			return func() error { return nil }
		}
	}
}

// signedFormat is that of a note which lists the drafts of rosters that have been signed, oldest first. Each line has a registry, a key,
// a version and a fingerprint.
const signedFormat = "ark/signed/1"

// shortFingerprint is how many digits of a fingerprint are shown, and must be typed.
const shortFingerprint = 16

func signedSubject(v *cert.Verifier, key record.Signer, version uint64) string {
	return fmt.Sprintf("%v %v %d ", v.ID(), key.Public(), version)
}

// signedNotes returns the paths of the two notes of what a key has signed: one in the home, and one beside the key's
// file. An offline machine may keep no home between boots, and a key may be on a medium that cannot be written, so
// either note is enough.
func (a *App) signedNotes(v *cert.Verifier, keyFiles []string, i int) []string {
	keyFile := append(keyFiles, a.DefaultKey())[i]
	if target, err := filepath.EvalSymlinks(keyFile); err == nil {
		keyFile = target
	}
	return []string{strings.TrimSuffix(keyFile, ".key") + ".signed", a.RegistryPath(v, "signed")}
}

// RivalDraft looks for a different draft of a roster's version that one of some keys has last signed. It returns that
// draft's short fingerprint, and the note that shows it. It ignores the drafts whose fingerprints, short or whole, are
// in except. The fingerprint is "" if there is none.
func (a *App) RivalDraft(v *cert.Verifier, version uint64, keyFiles []string, keys []record.Signer, except ...string) (fingerprint, note string, _ error) {
	for i, key := range keys {
		for _, note := range a.signedNotes(v, keyFiles, i) {
			earlier, err := lastSigned(note, signedSubject(v, key, version))
			names := func(given string) bool {
				return len(given) >= shortFingerprint && strings.HasPrefix(earlier, strings.ToLower(given))
			}
			if err != nil || earlier != "" && !slices.ContainsFunc(except, names) {
				return fmt.Sprintf("%.*s", shortFingerprint, earlier), note, err
			}
		}
	}
	return "", "", nil
}

// noteRosterSigned notes that some keys sign a draft of a roster, or refuses if one of them last signed another draft of that version.
func (a *App) noteRosterSigned(v *cert.Verifier, d *draft, keys []record.Signer, f signFlags) error {
	if rival, note, err := a.RivalDraft(v, d.next.Version, f.keyFiles, keys, d.fingerprint().String(), f.insteadOf); err != nil {
		return err
	} else if rival != "" {
		return exit.Errorf(exit.Refused, "nothing was signed: %s records that this key has signed another draft of roster %d, %s.\n"+
			"That signature stays good. If all parties have dropped that draft, add --instead-of %[3]s. If it replaces a key,\n"+
			"first use up its version with a change of the rules, or a retired key could later have it certified.",
			note, d.next.Version, rival)
	}
	for i, key := range keys {
		notes, line := a.signedNotes(v, f.keyFiles, i), signedSubject(v, key, d.next.Version)+d.fingerprint().String()+"\n"
		besideKey, inHome := appendNote(notes[0], signedFormat, line), appendNote(notes[1], signedFormat, line)
		if besideKey != nil && inHome != nil {
			return exit.Errorf(exit.Error, "nothing was signed, since no note of it can be kept: %w", errors.Join(besideKey, inHome))
		}
	}
	return nil
}

// lastSigned returns the fingerprint on a note's last line about a subject, or "" if there is none.
func lastSigned(note, subject string) (fingerprint string, _ error) {
	text, err := home.ReadNote(note, signedFormat)
	for line := range strings.Lines(text) {
		if rest, ok := strings.CutPrefix(line, subject); ok {
			fingerprint = strings.TrimSpace(rest)
		}
	}
	return fingerprint, err
}

func appendNote(path, format, line string) error {
	text, err := home.ReadNote(path, format)
	if err != nil {
		return err
	}
	return home.WriteNote(path, format, []byte(text+line))
}

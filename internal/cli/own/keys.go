package own

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
)

func (a *App) KeygenCommand() *cobra.Command {
	var encrypt bool
	cmd := &cobra.Command{
		Use:   "keygen [FILE]",
		Short: "Make a key",
		Long: `Make a private key that only you can read, and write its public half beside it as a .pub file.
Without FILE it is owner.key in --home, which the other commands use when given no --key.
At a terminal it asks for a passphrase. Leave that empty for a key which a server must read.
An Ed25519 key of SSH serves as well: give --key its file, or its .pub file if it is in your agent.

A lost key loses its names, and a stolen key gives them away. Nobody can give them back.
A copy, or a second key that can sign alone, helps against loss. It does NOT help against theft:
the thief signs first, and removes your other keys. What helps is an owner of two keys out of three,
kept in different places, or a key kept offline and a name that is delegated with NS records.
"ark protect" sets up the first, and docs/owning.md shows both.`,
		Example: "  ark keygen\n  ark keygen --encrypt laptop.key",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := append(args, a.DefaultKey())[0]
			choose := noPassphrase
			if encrypt {
				choose = a.ChoosePassphrase
			} else if !cmd.Flags().Changed("encrypt") && a.Attended() {
				choose = a.OfferPassphrase
			}
			key, err := keyfile.GenerateEncrypted(path, choose)
			if err != nil {
				return shell.ExplainExists(err)
			}
			public := key.Public().Checksummed()
			a.Report(map[string]any{"public_key": public, "private_file": path, "public_file": keyfile.PublicPath(path)}, func() {
				a.Printf("Made the key %s.", public)
				a.Field("private", path+" (keep a copy: a lost key loses its names)")
				a.Field("public", keyfile.PublicPath(path))
			})
			return nil
		},
	}
	// A passphrase makes a stolen copy of the key's file useless, so a person is always offered one. --encrypt demands one, in a script too.
	// It is off there because servers and scripts must read their keys unattended. journal/cli.md explains the format.
	cmd.Flags().BoolVar(&encrypt, "encrypt", false, "demand a passphrase, typed or in the file that $"+shell.PassphraseFile+" names; with =false, do not ask for one")
	return cmd
}

func noPassphrase(string) (string, error) { return "", nil }

func (a *App) PassphraseCommand() *cobra.Command {
	var remove bool
	var newFile string
	cmd := &cobra.Command{
		Use:   "passphrase [FILE]",
		Short: "Give a key a passphrase, or change it",
		Long: `Give a key a passphrase, or change the one it has. The key stays the same, so copies made earlier
still work without the new passphrase. A forgotten passphrase is a lost key.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			path := append(args, a.DefaultKey())[0]
			var old string
			ask := func(path string) (_ string, err error) {
				old, err = a.AskPassphrase(path)
				return old, err
			}
			choose, state := func(path string) (string, error) { return a.nextPassphrase(path, old, newFile) }, "its new passphrase"
			if remove {
				choose, state = noPassphrase, "no passphrase"
			}
			if err := keyfile.ChangePassphrase(path, ask, choose); err != nil {
				return err
			}
			a.Report(map[string]any{"private_file": path, "encrypted": !remove}, func() { a.Printf("%s now has %s.", path, state) })
			return nil
		},
	}
	// --remove lets a program read the key unattended. It is off by default because whoever copies the file then has
	// the key. Give it when the key moves to a service, such as "ark updates".
	cmd.Flags().BoolVar(&remove, "remove", false, "store the key without a passphrase")
	// --new-from lets a script change a passphrase without putting the bare key on the disk. A person types the new one.
	cmd.Flags().StringVar(&newFile, "new-from", "", "read the new passphrase from this `file`; $"+shell.PassphraseFile+" names the old one's")
	cmd.MarkFlagsMutuallyExclusive("remove", "new-from")
	return cmd
}

// nextPassphrase returns the passphrase that is to replace old, which is empty if the key has none. If an environment
// variable has supplied the old one, it cannot supply the new one too.
func (a *App) nextPassphrase(path, old, file string) (next string, err error) {
	switch {
	case file != "":
		next, err = shell.ReadPassphrase(file)
	case old == "" || os.Getenv(shell.PassphraseFile) == "":
		next, err = a.ChoosePassphrase(path)
	case canAsk():
		next, err = a.ReadSecretTwice(fmt.Sprintf("New passphrase for %s: ", path))
	default:
		err = exit.Errorf(exit.Usage, "nothing was written, since $%s names the old passphrase. Name a file that holds the new one with --new-from.", shell.PassphraseFile)
	}
	if err == nil && (next == "" || next == old) {
		err = exit.Errorf(exit.Usage, "nothing was written, since the new passphrase is empty, or is the old one")
	}
	return next, err
}

func (a *App) PubkeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "pubkey [FILE]",
		Short:   "Show the public half of a key, to give to others",
		Example: "  ark pubkey\n  ark pubkey ~/.ssh/id_ed25519.pub",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			public, err := a.PublicHalf(append(args, a.DefaultKey())[0])
			if err != nil {
				return err
			}
			a.Report(map[string]any{"public_key": public.Checksummed(), "hex": public}, func() { a.Printf("%s", public.Checksummed()) })
			return nil
		},
	}
}

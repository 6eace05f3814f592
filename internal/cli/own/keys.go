package cli

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

func (a *app) keygenCommand() *cobra.Command {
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
docs/owning.md shows both.`,
		Example: "  ark keygen\n  ark keygen --encrypt laptop.key",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := append(args, a.defaultKey())[0]
			choose := noPassphrase
			if encrypt {
				choose = a.choosePassphrase
			} else if !cmd.Flags().Changed("encrypt") && a.attended() {
				choose = a.offerPassphrase
			}
			key, err := keyfile.GenerateEncrypted(path, choose)
			if err != nil {
				return explainExists(err)
			}
			public := key.Public().Checksummed()
			a.report(map[string]any{"public_key": public, "private_file": path, "public_file": keyfile.PublicPath(path)}, func() {
				a.printf("Made the key %s.", public)
				a.field("private", path+" (keep a copy: a lost key loses its names)")
				a.field("public", keyfile.PublicPath(path))
			})
			return nil
		},
	}
	// A passphrase makes a stolen copy of the key's file useless, so a person is always offered one. --encrypt demands one, in a script too.
	// It is off there because servers and scripts must read their keys unattended. journal/cli.md explains the format.
	cmd.Flags().BoolVar(&encrypt, "encrypt", false, "demand a passphrase, typed or in the file that $"+passphraseFile+" names; with =false, do not ask for one")
	return cmd
}

func noPassphrase(string) (string, error) { return "", nil }

func (a *app) passphraseCommand() *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "passphrase [FILE]",
		Short: "Give a key a passphrase, or change it",
		Long: `Give a key a passphrase, or change the one it has. The key stays the same, so copies made earlier
still work without the new passphrase. A forgotten passphrase is a lost key.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			path := append(args, a.defaultKey())[0]
			choose, state := a.choosePassphrase, "its new passphrase"
			if remove {
				choose, state = noPassphrase, "no passphrase"
			}
			if err := keyfile.ChangePassphrase(path, a.askPassphrase, choose); err != nil {
				return err
			}
			a.report(map[string]any{"private_file": path, "encrypted": !remove}, func() { a.printf("%s now has %s.", path, state) })
			return nil
		},
	}
	// --remove lets a program read the key unattended. It is off because whoever copies the file then has the key. Give it when the key
	// moves to a service, such as "ark updates". No gain was measured, and no journal entry discusses it.
	cmd.Flags().BoolVar(&remove, "remove", false, "store the key without a passphrase")
	return cmd
}

func (a *app) pubkeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "pubkey [FILE]",
		Short:   "Show the public half of a key, to give to others",
		Example: "  ark pubkey\n  ark pubkey ~/.ssh/id_ed25519.pub",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			public, err := a.publicHalf(append(args, a.defaultKey())[0])
			if err != nil {
				return err
			}
			a.report(map[string]any{"public_key": public.Checksummed(), "hex": public}, func() { a.printf("%s", public.Checksummed()) })
			return nil
		},
	}
}

// publicHalf reads a public key, and opens the private key if there is no other way.
func (a *app) publicHalf(path string) (record.PublicKey, error) {
	public, err := keyfile.Public(path)
	if !errors.Is(err, keyfile.ErrEncrypted) {
		return public, err
	}
	keys, err := a.keys([]string{path})
	if err != nil {
		return public, err
	}
	return keys[0].Public(), nil
}

func registerKeys(cmd *cobra.Command, paths *[]string) {
	cmd.Flags().StringArrayVarP(paths, "key", "k", nil, "key `file` to sign with, of ark or SSH; repeat for several (default: owner.key in --home)")
}

// keys opens the keys named, or the default one if none is. It asks for each passphrase once.
func (a *app) keys(paths []string) (keys []record.Signer, err error) {
	if len(paths) == 0 {
		paths = []string{a.defaultKey()}
	}
	for _, path := range paths {
		if a.opened[path] == nil {
			key, err := keyfile.Open(path, a.askPassphrase)
			if errors.Is(err, os.ErrNotExist) {
				return nil, fail(exitUsage, "there is no key at %s.\nMake one with \"ark keygen\", or name yours with --key.", path)
			} else if err != nil {
				return nil, err
			}
			a.opened[path] = key
		}
		keys = append(keys, a.opened[path])
	}
	return keys, nil
}

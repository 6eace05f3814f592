package home

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// PublicHalf reads a public key, and opens the private key if there is no other way.
func (h *Home) PublicHalf(path string) (record.PublicKey, error) {
	public, err := keyfile.Public(path)
	if !errors.Is(err, keyfile.ErrEncrypted) {
		return public, err
	}
	keys, err := h.Keys([]string{path})
	if err != nil {
		return public, err
	}
	return keys[0].Public(), nil
}

// RegisterKeys adds the flag --key, whose paths are for Keys.
func RegisterKeys(cmd *cobra.Command, paths *[]string) {
	cmd.Flags().StringArrayVarP(paths, "key", "k", nil, "key `file` to sign with, of ark or SSH; repeat for several (default: owner.key in --home)")
}

// Keys opens the keys named, or the default one if none is. It asks for each passphrase once.
func (h *Home) Keys(paths []string) (keys []record.Signer, err error) {
	if len(paths) == 0 {
		paths = []string{h.DefaultKey()}
	}
	if h.Opened == nil {
		h.Opened = map[string]record.Signer{}
	}
	for _, path := range paths {
		if h.Opened[path] == nil {
			key, err := keyfile.Open(path, h.AskPassphrase)
			if errors.Is(err, os.ErrNotExist) {
				return nil, exit.Errorf(exit.Usage, "there is no key at %s.\nMake one with \"ark keygen\", or name yours with --key.", path)
			} else if err != nil {
				return nil, err
			}
			h.Opened[path] = key
			// Commands that ask for no passphrase know an encrypted key only by its .pub file, which a copy often lacks.
			if _, err := os.Stat(keyfile.PublicPath(path)); path == h.DefaultKey() && errors.Is(err, os.ErrNotExist) {
				_ = keyfile.CreatePublic(path, key.Public()) // Those commands warn if it is still missing.
			}
		}
		keys = append(keys, h.Opened[path])
	}
	return keys, nil
}

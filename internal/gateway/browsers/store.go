package browsers

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"

	"github.com/ark-registry/ark/internal/store/files"
)

// Both browsers keep the authorities that a user has added in a database of the NSS library, which its program certutil edits.
const (
	certutil = "certutil"
	nickname = "ark browse"
)

func edit(store string, args ...string) error {
	if output, err := exec.Command(certutil, append(args, "-d", "sql:"+store)...).CombinedOutput(); err != nil {
		return fmt.Errorf("certutil %s: %w: %s", args[0], err, bytes.TrimSpace(output))
	}
	return nil
}

func hasDatabase(store string) bool { return exists(filepath.Join(store, "cert9.db")) }

func isTrusted(store string) bool {
	return hasDatabase(store) && edit(store, "-L", "-n", nickname) == nil
}

// trust puts a root in the place of any earlier one, for web servers alone.
func trust(store, root string) error {
	if !hasDatabase(store) {
		if err := files.MakeDir(store); err != nil {
			return err
		}
		if err := edit(store, "-N", "--empty-password"); err != nil {
			return err
		}
	}
	if err := distrust(store); err != nil {
		return err
	}
	return edit(store, "-A", "-n", nickname, "-t", "C,,", "-a", "-i", root)
}

func distrust(store string) error {
	if !isTrusted(store) {
		return nil
	}
	return edit(store, "-D", "-n", nickname)
}

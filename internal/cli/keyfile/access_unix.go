//go:build unix

package keyfile

import (
	"fmt"
	"os"
)

// CheckAccess fails if every user may read a file. It ignores the group's bits, which may only reflect an access list,
// as on systemd's credentials.
func CheckAccess(path string) error {
	info, err := os.Stat(path)
	if err == nil && info.Mode().Perm()&0o007 != 0 {
		return fmt.Errorf("%s is open to every user of this machine; run: chmod 600 %[1]s", path)
	}
	return err
}

//go:build unix

package shell

import "os"

func openTerminal() (*os.File, error) { return os.Open("/dev/tty") }

//go:build unix

package cli

import "os"

const defaultEditor = "vi"

func openTerminal() (*os.File, error) { return os.Open("/dev/tty") }

//go:build !linux

package wide

import "syscall"

// isolated does nothing here, and so the run refuses to begin.
func isolated() *syscall.SysProcAttr { return nil }

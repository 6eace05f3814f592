//go:build !linux

package child

import "syscall"

// dieWithParent does nothing, because only Linux offers it.
func dieWithParent(*syscall.SysProcAttr) {}

// standsStill cannot tell here, and trusts the millisecond that Pause has waited.
func standsStill(int) bool { return true }

//go:build !linux

package cluster

import "syscall"

// childAttributes keep Ctrl-C for the supervisor. If the supervisor dies, a child sees its orders end.
var childAttributes = &syscall.SysProcAttr{Setpgid: true}

package dev

import "syscall"

// childAttr keeps Ctrl-C from the children, so that they are stopped in order, and ends them even if the parent is killed.
func childAttr() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}

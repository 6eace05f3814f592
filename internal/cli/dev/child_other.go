//go:build !linux

package dev

import "syscall"

// childAttr keeps Ctrl-C from the children, so that they are stopped in order.
func childAttr() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

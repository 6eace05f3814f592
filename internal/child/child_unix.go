//go:build unix

package child

import "syscall"

const pauseSignal, resumeSignal = syscall.SIGSTOP, syscall.SIGCONT

func ownGroup(attributes *syscall.SysProcAttr) { attributes.Setpgid = true }

package child

import "syscall"

// Windows cannot pause a process, so these signals do nothing. The package compiles there only because ark imports it.
const pauseSignal, resumeSignal = syscall.Signal(0), syscall.Signal(0)

func ownGroup(attributes *syscall.SysProcAttr) {
	attributes.CreationFlags |= syscall.CREATE_NEW_PROCESS_GROUP
}

package cluster

import "syscall"

// childAttributes keep Ctrl-C for the supervisor, and end even a paused child if the supervisor dies.
var childAttributes = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

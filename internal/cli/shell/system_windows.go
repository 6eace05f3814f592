package shell

import "os"

// openTerminal opens the console for writing too, since turning its echo off needs that.
func openTerminal() (*os.File, error) { return os.OpenFile("CONIN$", os.O_RDWR, 0) }

package read

import (
	"bytes"
	"context"
	"os/exec"
	"runtime"
	"time"
)

// execPatience ends a command that hangs, so that it can be tried again.
const execPatience = time.Minute

// A courier runs the user's command with what a watch has printed. Strangers write that text, so it is only ever the
// command's input, and never an argument.
type courier struct {
	command string
	waiting bytes.Buffer
}

// deliver runs the command until it succeeds, or ctx ends. The watch loses nothing by waiting, since the registry keeps every version.
func (a *App) deliver(ctx context.Context, c *courier, pause time.Duration) {
	for c.waiting.Len() > 0 && ctx.Err() == nil {
		words := []string{"/bin/sh", "-c", c.command}
		if runtime.GOOS == "windows" {
			words = []string{"cmd", "/C", c.command}
		}
		brief, cancel := context.WithTimeout(ctx, execPatience)
		cmd := exec.CommandContext(brief, words[0], words[1:]...)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(c.waiting.Bytes()), a.Stderr, a.Stderr
		cmd.WaitDelay = time.Second // A child of the command may keep its output open.
		err := cmd.Run()
		if cancel(); cmd.ProcessState != nil && cmd.ProcessState.Success() {
			c.waiting.Reset()
		} else if ctx.Err() == nil {
			a.Notef("the command of --exec failed, and gets the same report again in %v: %v", pause, err)
			sleep(ctx, pause)
		}
	}
}

func sleep(ctx context.Context, pause time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
}

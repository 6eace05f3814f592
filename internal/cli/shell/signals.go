package shell

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// watchSignals returns a context that ends at the first SIGINT or SIGTERM, so that the command can stop in order. A
// second signal ends the process at once, with the code by which a shell would report that signal.
//
// It would not do merely to stop catching signals after the first. A shell starts a background job with SIGINT ignored,
// so the second would be ignored.
func (sh *Shell) watchSignals() (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		_, signalled := <-signals
		if cancel(); signalled && sh.isOpening.Load() {
			sh.flushOutput()
			os.Exit(0)
		}
		if second, ok := (<-signals).(syscall.Signal); ok {
			os.Exit(128 + int(second))
		}
	}()
	return ctx, func() {
		signal.Stop(signals)
		close(signals)
	}
}

// Opening has the first signal end the process at once, until done is called. It is for a server that is reading its
// files, which may take long or hang. It has promised nothing yet, and its files outlast a kill at any moment. The
// caller must then check whether a signal has come before.
func (sh *Shell) Opening() (done func()) {
	sh.isOpening.Store(true)
	return func() { sh.isOpening.Store(false) }
}

package ledger

import "context"

// Guard returns what serve does, unless Newest finds that one of the ledgers can give no safe answer. Whoever asked could only guess, and so
// is never answered, and serve may never return. Guard then cancels serve's context and returns the cause at once, so that the process can
// report it and end. Nothing that is left undone matters more than after a crash.
func Guard(ctx context.Context, serve func(context.Context) error, ledgers ...*Ledger) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 1)
	for _, l := range ledgers {
		l.guard.Store(&ended)
	}
	go func() { ended <- serve(ctx) }()
	return <-ended
}

// halt never returns.
func (l *Ledger) halt(cause error) {
	ended := l.guard.Load()
	if ended == nil {
		panic(cause)
	}
	*ended <- cause
	select {}
}

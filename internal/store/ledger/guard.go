package ledger

import "context"

// Guard runs serve, and returns its error. But if one of the ledgers is so damaged that Newest can give no safe answer,
// that call never returns, and so serve may not either. Guard then cancels serve's context and returns the cause at
// once, so that the process can report it and end. What is left undone is no worse than after a crash.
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

// halt reports a cause to the Guard, and never returns.
func (l *Ledger) halt(cause error) {
	ended := l.guard.Load()
	if ended == nil {
		panic(cause)
	}
	*ended <- cause
	select {}
}

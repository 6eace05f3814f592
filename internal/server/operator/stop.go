package operator

import "context"

// RunAndStepDown is Run for a process, whose context ends on a signal. The operator then hands over the lead before it stops.
func (o *Operator) RunAndStepDown(ctx context.Context) error {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() { o.StepDown(); stop() })()
	return o.Run(running)
}

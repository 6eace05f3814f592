package bench

import (
	"context"
	"fmt"
	"os"

	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/load"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/roster"
)

// A Verdict is what checking histories found.
type Verdict struct {
	Operations, Violations, LookedUp int
	Examples                         []string
}

func (v *Verdict) add(count int, examples []string) {
	v.Violations, v.Examples = v.Violations+count, append(v.Examples, examples...)
}

// Recheck checks the histories of a run's parts. Each part has its own clock, so reads are checked within each part,
// and slots across all of them. Given a genesis, it then looks up every written name, which must show every write that
// was saved.
func Recheck(ctx context.Context, paths []string, partial bool, genesis *roster.Genesis) (v Verdict, err error) {
	config := check.Config{Partial: partial}
	if genesis != nil {
		config.Registry = genesis.ID()
	}
	all := check.New(config)
	for _, path := range paths {
		ops, err := readHistory(path)
		if err != nil {
			return v, err
		}
		v.Operations += len(ops)
		alone := check.New(check.Config{Partial: true})
		for _, op := range ops {
			alone.Add(&op)
			op.Start, op.End = 0, min(op.End, 1) // all at once, and before the lookups below
			all.Add(&op)
		}
		v.add(alone.Violations(check.Stale))
	}
	all.Finish()
	if genesis != nil {
		v.LookedUp, err = lookUpAgain(ctx, all, genesis)
		if err != nil {
			return v, err
		}
	}
	v.add(all.Violations())
	return v, nil
}

func readHistory(path string) ([]check.Op, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	ops, err := check.ReadHistory(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return ops, nil
}

func lookUpAgain(ctx context.Context, checker *check.Checker, genesis *roster.Genesis) (answered int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l, err := load.New(ctx, load.Config{Workload: &workload.Workload{Clients: int(workload.Operators)}, Genesis: genesis, Network: wan.New(nil, genesis), Part: load.Part{Count: 1}, Checker: checker})
	if err != nil {
		return 0, err
	}
	connecting, stop := context.WithTimeout(ctx, connectTimeout)
	defer stop()
	if err := l.Connect(connecting); err != nil {
		return 0, fmt.Errorf("connecting to the operators: %w", err)
	}
	final := l.Sweep(ctx)
	return int(final.Answered), ctx.Err()
}

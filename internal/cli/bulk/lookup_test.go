package bulk

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// A deceivedReader finds every name free until it hears of a change of roster, which it does in its second call.
type deceivedReader struct {
	*clitest.Desk
	calls int
}

func (d *deceivedReader) Verifier() *cert.Verifier { return d.V }

func (d *deceivedReader) LookupAll(_ context.Context, names []string, _ time.Duration) ([]*record.Record, []error) {
	if d.calls++; d.calls == 2 {
		d.Amend()
	}
	records := make([]*record.Record, len(names))
	for i := 0; i < len(names) && d.calls > 1; i++ {
		records[i], _ = d.Versions(names[i])
	}
	return records, make([]error, len(names))
}

func (d *deceivedReader) LookupAllPrivately(ctx context.Context, names []string, patience time.Duration) ([]*record.Record, []error) {
	return d.LookupAll(ctx, names, patience)
}

func TestNoRowKeepsAnAnswerFromBeforeAChangeOfRoster(t *testing.T) {
	reader := &deceivedReader{Desk: clitest.NewDesk(t)}
	a := &App{Home: &home.Home{Shell: &shell.Shell{Stderr: io.Discard}, Dir: t.TempDir()}}
	seen, _ := reader.Versions("seen.ark")
	a.NoteSeen(reader.V, seen) // It is no secret, so it is looked up in another step than the other name.
	rows := []*row{{name: "seen.ark"}, {name: "unseen.ark"}}
	a.lookUp(t.Context(), reader, rows, true)
	for _, r := range rows {
		if r.err != nil || r.current.Free() {
			t.Errorf("%s is called free, with the error %v", r.name, r.err)
		}
	}
}

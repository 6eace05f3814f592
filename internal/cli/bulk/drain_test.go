package bulk

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// A slowReader takes its time to find that no name is claimed.
type slowReader struct {
	deceivedReader
	takes time.Duration
}

func (s *slowReader) LookupAllPrivately(_ context.Context, names []string, _ time.Duration) ([]*record.Record, []error) {
	time.Sleep(s.takes)
	return make([]*record.Record, len(names)), make([]error, len(names))
}

func TestAJobWaitsForItsLookupsSpareAnswersToCrossTheLink(t *testing.T) {
	const timeout = 15 * time.Second
	desk := clitest.NewDesk(t)
	for takes, isDone := range map[time.Duration]bool{0: false, 12 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			a := &App{Home: &home.Home{Shell: &shell.Shell{Stderr: io.Discard}, Dir: t.TempDir()}}
			a.Timeout = timeout
			rows := []*row{{name: "a.ark"}}
			a.lookUp(t.Context(), &slowReader{deceivedReader{Desk: desk}, takes}, rows, true)
			began := time.Now()
			a.each(t.Context(), desk.V, "Done", rows, func(*row) error {
				if time.Sleep(time.Second); time.Since(began) < timeout+5*time.Second {
					return exit.Errorf(exit.Unknown, "no answer")
				}
				return nil
			})
			if isDone != (rows[0].err == nil) {
				t.Errorf("after lookups of %v the row ends with %v", takes, rows[0].err)
			}
		})
	}
}

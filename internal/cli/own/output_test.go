package own

import (
	"errors"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
)

// A headOutput is a pipe whose reader leaves once it has seen "Saved". A further write ends the command on the spot, as SIGPIPE does.
type headOutput struct{ closed bool }

func (o *headOutput) Write(text []byte) (int, error) {
	if o.closed {
		runtime.Goexit()
	}
	o.closed = strings.Contains(string(text), "Saved")
	return len(text), nil
}

func TestAWriteIsOverOnceItsFirstLineHasBeenRead(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	add, ended := []string{"add", "shop", "www", "A", "192.0.2.1"}, make(chan struct{})
	go func() {
		defer close(ended)
		u.Run(u.Context(), new(headOutput), add...)
	}()
	<-ended

	emptyFromElsewhere(u)
	if output := u.Want(exit.OK, add...); !strings.Contains(output, "Saved: shop.ark version 4.") {
		t.Errorf("the record was removed in version 3, and is not added again:\n%s", output)
	}
}

// emptyFromElsewhere saves a version of shop.ark with no data, of which the home knows nothing.
func emptyFromElsewhere(u *clitest.User) {
	c, keys := u.Cluster.Client(), clitest.Must(New(&home.Home{Dir: u.Dir, Shell: &shell.Shell{}}).Keys(nil))
	clitest.Must(c.Set(u.Context(), clitest.Must(c.Lookup(u.Context(), "shop")).Record, nil, keys...))
}

// A fullOutput is a file on a full disk.
type fullOutput struct{}

func (fullOutput) Write([]byte) (int, error) { return 0, io.ErrShortWrite }

func TestACommandFailsIfItsResultCannotBePrinted(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	const add = "add shop www A 192.0.2.1"
	for _, command := range []string{"pubkey", "lookup shop", "lookup shop --json", add} {
		if err := u.Run(u.Context(), fullOutput{}, strings.Fields(command)...); !errors.Is(err, io.ErrShortWrite) || exit.Of(err) != exit.Error {
			t.Fatalf("ark %s: %v", command, err)
		}
	}

	emptyFromElsewhere(u)
	if err := u.Run(u.Context(), fullOutput{}, "watch", "shop"); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("a watch that cannot report a change: %v", err)
	}
	if output := u.Want(exit.OK, strings.Fields(add+" --from 1")...); !strings.Contains(output, "Saved: shop.ark version 2.") {
		t.Errorf("the write that failed to report is not finished by its second run:\n%s", output)
	}
}

package cli

import (
	"errors"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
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
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	add, ended := []string{"add", "shop", "www", "A", "192.0.2.1"}, make(chan struct{})
	go func() {
		defer close(ended)
		u.run(u.Context(), new(headOutput), add...)
	}()
	<-ended

	u.emptyFromElsewhere()
	if output := u.want(exitOK, add...); !strings.Contains(output, "Saved: shop.ark version 4.") {
		t.Errorf("the record was removed in version 3, and is not added again:\n%s", output)
	}
}

// emptyFromElsewhere saves a version of shop.ark with no data, of which the home knows nothing.
func (u *user) emptyFromElsewhere() {
	c, keys := u.cluster.Client(), must((&app{home: u.home, opened: map[string]record.Signer{}}).keys(nil))
	must(c.Set(u.Context(), must(c.Lookup(u.Context(), "shop")).Record, nil, keys...))
}

// A fullOutput is a file on a full disk.
type fullOutput struct{}

func (fullOutput) Write([]byte) (int, error) { return 0, io.ErrShortWrite }

func TestACommandFailsIfItsResultCannotBePrinted(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	const add = "add shop www A 192.0.2.1"
	for _, command := range []string{"pubkey", "lookup shop", "lookup shop --json", add} {
		if err := u.run(u.Context(), fullOutput{}, strings.Fields(command)...); !errors.Is(err, io.ErrShortWrite) || exitCode(err) != exitError {
			t.Fatalf("ark %s: %v", command, err)
		}
	}

	u.emptyFromElsewhere()
	if err := u.run(u.Context(), fullOutput{}, "watch", "shop"); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("a watch that cannot report a change: %v", err)
	}
	if output := u.want(exitOK, strings.Fields(add+" --from 1")...); !strings.Contains(output, "Saved: shop.ark version 2.") {
		t.Errorf("the write that failed to report is not finished by its second run:\n%s", output)
	}
}

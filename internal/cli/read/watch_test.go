package read

import (
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// The home remembers only the number of the version that was seen, and after a rescue that may be a stranger's.
func TestWatchIsNotSilentAboutARescueThatItHasMissed(t *testing.T) {
	u := clitest.NewUser(t)
	u.Cluster.Stop(0)
	u.Want(exit.OK, "claim", "shop")
	u.Rescued("shop")
	for _, when := range []string{"learns of the rescue", "knew of the rescue"} {
		if output := u.WatchOnce("shop"); !strings.Contains(output, "shop.ark version 1: may have been given up") || !strings.Contains(output, "shop.ark version 1: claimed") {
			t.Errorf("a stranger has the name, and a watch that %s says:\n%s", when, output)
		}
	}
	u.Want(exit.OK, "lookup", "shop")
	if output := u.WatchOnce("shop"); strings.Contains(output, "version 1") {
		t.Errorf("that version has been seen now:\n%s", output)
	}
}

func TestWatchReportsARescueAfterWhichTheNameHasMovedOn(t *testing.T) {
	u := clitest.NewUser(t)
	c, mine, thief := u.Cluster.Client(), record.GenerateKey(), record.GenerateKey()
	givenUp := clitest.Must(record.Content{Name: "shop.ark", Version: 1, Owner: record.Sole(mine.Public())}.Sign(u.Cluster.Genesis.ID(), nil, mine))
	stolen := clitest.Must(c.Claim(t.Context(), "shop", record.Sole(thief.Public()), nil, thief)).Certified.Record
	newest := clitest.Must(c.Set(t.Context(), stolen, []byte("@ A 192.0.2.1"), thief)).Certified.Record

	var output strings.Builder
	a := New(&home.Home{Timeout: time.Minute, Shell: &shell.Shell{Stdout: &output}})
	clitest.Must(0, a.reportVersions(t.Context(), c, &watched{name: "shop.ark", started: true, version: 1, last: givenUp}, newest))
	if !strings.Contains(output.String(), "given up") || !strings.Contains(output.String(), "owner") {
		t.Errorf("the name has another owner, and the watch says:\n%s", &output)
	}
}

// To a program with older tables of Unicode than the operators', a newer international name looks like this one.
func TestANameThatTheTablesRejectCanBeWatched(t *testing.T) {
	clitest.NewUser(t).WatchOnce("xn--a.ark")
}

// The name is given away and comes back between two looks, and at the second its history cannot be read.
func TestWatchGoesBackForVersionsThatItCouldNotRead(t *testing.T) {
	u := clitest.NewUser(t)
	c, mine, thief := u.Cluster.Client(), record.GenerateKey(), record.GenerateKey()
	first := clitest.Must(c.Claim(t.Context(), "shop", record.Sole(mine.Public()), nil, mine)).Certified.Record
	stolen := clitest.Must(c.Transfer(t.Context(), first, record.Sole(thief.Public()), mine)).Certified.Record
	newest := clitest.Must(c.Transfer(t.Context(), stolen, first.Owner, thief)).Certified.Record

	var output strings.Builder
	a, w := New(&home.Home{Shell: &shell.Shell{Stdout: &output}}), &watched{name: "shop.ark", started: true, version: 1, last: first}
	for _, look := range []struct {
		timeout  time.Duration
		versions string
		readable bool
	}{{0, "3", false}, {0, "", false}, {time.Minute, "23", true}, {0, "", true}} {
		output.Reset()
		a.Timeout = look.timeout
		err := a.reportVersions(t.Context(), c, w, newest)
		var versions string
		for _, after := range strings.Split(output.String(), "shop.ark version ")[1:] {
			versions += after[:1]
		}
		if versions != look.versions || (err == nil) != look.readable {
			t.Fatalf("%+v: %v\n%s", look, err, &output)
		}
	}
}

func TestWatchReportsAVersionThatWasGivenUp(t *testing.T) {
	claim := func() *record.Record {
		key := record.GenerateKey()
		r, err := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(record.Digest{}, nil, key)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	mine := claim()
	for now, lines := range map[*record.Record]int{mine: 0, nil: 1, claim(): 2} {
		var output strings.Builder
		a, w := New(&home.Home{Shell: &shell.Shell{Stdout: &output}}), &watched{name: "a.ark", started: true, version: 1, last: mine}
		for range 2 {
			if err := a.reportVersions(t.Context(), nil, w, now); err != nil {
				t.Fatal(err)
			}
		}
		if got := output.String(); strings.Count(got, "a.ark version 1") != lines || strings.Contains(got, "given up") != (lines > 0) {
			t.Errorf("want %d reports, got %q", lines, got)
		}
	}
}

package cli

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/record"
)

// watchOnce returns what "ark watch" reports at its first look.
func (u *user) watchOnce(name string) string {
	ctx, stop := context.WithCancel(u.Context())
	defer stop()
	output := &triggeredOutput{text: "watching", act: stop}
	if err := u.run(ctx, output, "watch", name); err != nil {
		u.Fatal(err)
	}
	return output.String()
}

// rescued gives up all that has been written since seat 0 was stopped, and has a thief claim the name.
func (u *user) rescued(name string) *record.Record {
	u.cluster.Wipe(1)
	u.cluster.Wipe(2)
	u.cluster.Stop(3)
	u.cluster.Rescue(0, 1, 2)
	thief := record.GenerateKey()
	for ; ; time.Sleep(100 * time.Millisecond) {
		if outcome, err := u.cluster.Client().Claim(u.Context(), name, record.Sole(thief.Public()), nil, thief); err == nil {
			return outcome.Certified.Record
		} else if exitCode(err) == exitLost {
			u.Fatal(err)
		}
	}
}

// The home remembers only the number of the version that was seen, and after a rescue that may be a stranger's.
func TestWatchIsNotSilentAboutARescueThatItHasMissed(t *testing.T) {
	u := newUser(t)
	u.cluster.Stop(0)
	u.want(exitOK, "claim", "shop")
	u.rescued("shop")
	for _, when := range []string{"learns of the rescue", "knew of the rescue"} {
		if output := u.watchOnce("shop"); !strings.Contains(output, "shop.ark version 1: may have been given up") || !strings.Contains(output, "shop.ark version 1: claimed") {
			t.Errorf("a stranger has the name, and a watch that %s says:\n%s", when, output)
		}
	}
	u.want(exitOK, "lookup", "shop")
	if output := u.watchOnce("shop"); strings.Contains(output, "version 1") {
		t.Errorf("that version has been seen now:\n%s", output)
	}
}

func TestWatchReportsARescueAfterWhichTheNameHasMovedOn(t *testing.T) {
	u := newUser(t)
	c, mine, thief := u.cluster.Client(), record.GenerateKey(), record.GenerateKey()
	givenUp := must(record.Content{Name: "shop.ark", Version: 1, Owner: record.Sole(mine.Public())}.Sign(u.cluster.Genesis.ID(), nil, mine))
	stolen := must(c.Claim(t.Context(), "shop", record.Sole(thief.Public()), nil, thief)).Certified.Record
	newest := must(c.Set(t.Context(), stolen, []byte("@ A 192.0.2.1"), thief)).Certified.Record

	var output strings.Builder
	a := &app{stdout: &output, timeout: time.Minute}
	must(0, a.reportVersions(t.Context(), c, &watched{name: "shop.ark", started: true, version: 1, last: givenUp}, newest))
	if !strings.Contains(output.String(), "given up") || !strings.Contains(output.String(), "owner") {
		t.Errorf("the name has another owner, and the watch says:\n%s", &output)
	}
}

// To a program with older tables of Unicode than the operators', a newer international name looks like this one.
func TestANameThatTheTablesRejectCanBeWatched(t *testing.T) {
	newUser(t).watchOnce("xn--a.ark")
}

// The name is given away and comes back between two looks, and at the second its history cannot be read.
func TestWatchGoesBackForVersionsThatItCouldNotRead(t *testing.T) {
	u := newUser(t)
	c, mine, thief := u.cluster.Client(), record.GenerateKey(), record.GenerateKey()
	first := must(c.Claim(t.Context(), "shop", record.Sole(mine.Public()), nil, mine)).Certified.Record
	stolen := must(c.Transfer(t.Context(), first, record.Sole(thief.Public()), mine)).Certified.Record
	newest := must(c.Transfer(t.Context(), stolen, first.Owner, thief)).Certified.Record

	var output strings.Builder
	a, w := &app{stdout: &output}, &watched{name: "shop.ark", started: true, version: 1, last: first}
	for _, look := range []struct {
		timeout  time.Duration
		versions string
		readable bool
	}{{0, "3", false}, {0, "", false}, {time.Minute, "23", true}, {0, "", true}} {
		output.Reset()
		a.timeout = look.timeout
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

package read

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

func TestAPrivateLookupDoesNotGiveAFreeNameAway(t *testing.T) {
	u := clitest.NewUser(t)
	for _, command := range []string{"lookup", "history"} {
		output := u.Want(exit.NoOwner, command, "wanted")
		if _, told := u.Asked.Load(record.HashName("wanted.ark")); told || !strings.Contains(output, "wanted.ark has never been claimed") {
			t.Errorf("ark %s tells a server the name (%t), and says:\n%s", command, told, output)
		}
	}
	u.Want(exit.Usage, "lookup", "wanted", "--private", "--allow-stale")

	// A name that was claimed here is shown at once, and so is one that was claimed elsewhere and is in no checkpoint yet.
	u.Want(exit.OK, "claim", "mine")
	u.Want(exit.OK, "lookup", "mine", "--private")
	key := record.GenerateKey()
	clitest.Must(u.Cluster.Client().Claim(t.Context(), "theirs", record.Sole(key.Public()), nil, key))
	if output := u.Want(exit.OK, "lookup", "theirs"); !strings.Contains(output, "fresh ") {
		t.Fatal(output)
	}
}

func TestAvailableReadsAListAndGivesNoFreeNameAway(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "mine")
	clitest.Must(0, os.WriteFile(u.File("names"), []byte("\ufeffWanted\r\n\r\n mine.ark \r\n"), 0o600))
	if output := u.Want(exit.Lost, "available", "first", "--file", u.File("names")); !strings.Contains(output, "free    first.ark\nfree    wanted.ark\ntaken   mine.ark\n") {
		t.Error(output)
	}
	u.Want(exit.OK, "available", "wanted")
	clitest.Must(0, os.WriteFile(u.File("names"), []byte("Customer;Domain\r\nAnn;\"wanted\"\r\nBo;mine\r\n"), 0o600))
	if output := u.Want(exit.Lost, "available", "--file", u.File("names")); !strings.HasPrefix(output, "free    wanted.ark\ntaken   mine.ark\n") {
		t.Errorf("a spreadsheet's file gives:\n%s", output)
	}
	u.WatchOnce("wanted")
	if _, told := u.Asked.Load(record.HashName("wanted.ark")); told {
		t.Error("a server was told the free name")
	}
	u.Want(exit.Usage, "available")
	clitest.Must(0, os.WriteFile(u.File("names"), []byte("good\n-bad-\n"), 0o600))
	if output := u.Want(exit.Usage, "available", "--file", u.File("names")); !strings.Contains(output, "row 2") {
		t.Error(output)
	}
}

func TestWatchFollowsTheFeedAndLooksNothingUpAgain(t *testing.T) {
	u := clitest.NewUser(t)
	c, key := u.Cluster.Client(), record.GenerateKey()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := &clitest.TriggeredOutput{Text: "version 3: released", Act: stop}
	begun := &clitest.TriggeredOutput{Text: "watching", Act: func() {
		first := clitest.Must(record.Content{Name: "shop.ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(u.Cluster.Genesis.ID(), nil, key))
		clitest.Must(c.Submit(ctx, first))
		clitest.Must(c.Release(ctx, clitest.Must(c.Set(ctx, first, []byte("@ A 192.0.2.1"), key)).Certified.Record, key))
		u.Asked.Clear()
	}}
	clitest.Must(0, u.Run(ctx, io.MultiWriter(begun, done), "watch", "shop", "--every", "50ms"))
	if _, told := u.Asked.Load(record.HashName("shop.ark")); told || strings.Count(done.String(), "shop.ark version") != 3 {
		t.Errorf("the watch tells a server the name (%t), and says:\n%s", told, done)
	}
}

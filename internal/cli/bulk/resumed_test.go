package bulk

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/store/namefiles"
)

// The second row needs a history, which no server gives.
func TestAResumedJobThatCannotBeCheckedDoesNotSayThatNothingHasChanged(t *testing.T) {
	u := clitest.NewUser(t)
	run(u, exit.OK, "claim", "blog\nshop\n")
	u.SetElsewhere("; a\n")
	u.SetElsewhere("; b\n")
	u.Want(exit.OK, "keygen", u.File("bob.key"))
	flags := []string{"--to", u.File("bob.pub"), "--yes", "--job", "j"}
	run(u, exit.OK, "transfer", "blog\n", flags...)
	u.Withholding.Store(new(func() {}))
	run(u, exit.Unknown, "transfer", "blog\nshop\n", append(flags, "--timeout", "2s")...)
}

func TestAJobSucceedsAgainOnceItsRowsAreRenewedAfterARescue(t *testing.T) {
	u := clitest.NewUser(t)
	u.Cluster.Stop(0)
	run(u, exit.OK, "claim", "blog\nshop\nmail\nwiki\n", "--job", "j")
	u.Rescued("shop")
	// The home has yet to hear of the rescue. A lost row may be called saved only once it has been written again.
	wantText(t, run(u, exit.Lost, "claim", "shop\nwiki\n", "--job", "j"), "shop.ark,lost", "wiki.ark,saved,1")
	u.Elsewhere().Want(exit.OK, "lookup", "wiki")
	u.Elsewhere().Want(exit.OK, "claim", "mail", "; another version 1", "--key", u.File("owner.key"))
	u.Want(exit.OK, "claim", "mail", "; another version 1") // The home now has a valid certificate of that number.
	u.SubmitLost()
	wantText(t, run(u, exit.OK, "claim", "blog\n", "--job", "j"), "blog.ark,saved,1")
	run(u, exit.Lost, "claim", "shop\n", "--job", "j")
	run(u, exit.Refused, "claim", "mail\n", "--job", "j")
}

func TestARowThatMayBeSavedIsNotCalledFailedWhenTheHomeFails(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	set := command(u, "set", "name,data\nshop,; bulk\n", "--job", "j")
	u.LeavePending(set...)
	output := &clitest.TriggeredOutput{Text: "If this run is cut short", Act: func() {
		packed := clitest.Must(filepath.Glob(u.File("*/packed")))[0]
		store := namefiles.New(filepath.Dir(packed), namefiles.Packed)
		defer store.Close()
		clitest.Must(0, store.Write("shop.ark", "pending", []byte("damaged")))
	}}
	if err := u.Run(t.Context(), output, set...); exit.Of(err) != exit.Unknown {
		t.Errorf("the job ends with %d: %v", exit.Of(err), err)
	}
	wantText(t, output.String(), "shop.ark,unknown")
}

func TestAJobSucceedsAgainAfterARescueThoughItsNameHasManyLaterVersions(t *testing.T) {
	u := clitest.NewUser(t)
	run(u, exit.OK, "claim", "shop\n", "--job", "j")
	for i := range 17 {
		u.Want(exit.OK, "set", "shop", fmt.Sprint("; ", i))
	}
	u.Cluster.Rescue(0, 1, 2, 3)
	dnstest.Eventually(t, "the certificates are renewed", func() bool { code, _ := u.Ark("renew"); return code == exit.OK })
	run(u, exit.OK, "claim", "shop\n", "--job", "j")
}

func TestAJobDoesNotTakeARivalForItsRowThoughALaterVersionIsRenewed(t *testing.T) {
	u := clitest.NewUser(t)
	u.Cluster.Stop(0)
	run(u, exit.OK, "claim", "shop\n", "--job", "j")
	u.Rescued("other")
	u.Elsewhere().Want(exit.OK, "claim", "shop", "; another version 1")
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	run(u, exit.Refused, "claim", "shop\n", "--job", "j")
}

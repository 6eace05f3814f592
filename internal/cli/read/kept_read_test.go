package read

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
)

// The home is that of "ark updates", which has written versions 1 and 3, and has only read version 2.
func TestAVersionThatWasOnlyReadIsWatchedAndCanBeSubmittedAgain(t *testing.T) {
	u := clitest.NewUser(t)
	server, c := u.Elsewhere(), u.Cluster.Client()
	h := &home.Home{Dir: server.Dir}
	newest := func() *cert.Certified { return clitest.Must(c.Lookup(t.Context(), "shop")).Certified() }
	u.Cluster.Stop(0)
	u.Want(exit.OK, "claim", "shop")
	clitest.Must(h.KeepCertificate(c.Verifier(), newest()))
	u.SetElsewhere("@ MX 1 thief.example.\n")
	clitest.Must(0, h.KeepRead(c.Verifier(), newest()))
	u.SetElsewhere("; an update\n")
	clitest.Must(h.KeepCertificate(c.Verifier(), newest()))
	if said := server.WatchOnce("shop"); !strings.Contains(said, "thief.example") {
		t.Errorf("the watch says:\n%s", said)
	}
	u.Rescued("other")
	server.SubmitLost()
	u.WantVersion(u.Cluster.Client(), 3)
}

package read

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
)

// Of the signers of a claim and an update, one honest operator has kept its log. A liar says that its own claim of the name has won.
func TestRenewPutsBackTheWritesThatARescueHasFrozen(t *testing.T) {
	u := clitest.NewUser(t)
	u.Cluster.Stop(0)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	saved := func(version string) *record.Record {
		return clitest.Must(certfile.Parse(clitest.Must(filepath.Glob(u.File("*/shop.ark/" + version + ".cert")))[0])).Certificates[0].Record
	}
	thief := record.GenerateKey()
	rival := clitest.Must(record.Content{Name: "shop.ark", Version: 1, Owner: record.Sole(thief.Public())}.Sign(u.Cluster.Genesis.ID(), nil, thief))
	for seat := 1; seat < 4; seat++ {
		u.Cluster.Wipe(seat)
	}
	u.Cluster.RescueFrom(func(seat int, s *rescue.Survey) {
		s.Won = map[int][]*record.Record{1: {saved("1"), saved("2")}, 3: {rival}}[seat]
	}, 0, 1, 2, 3)
	c := u.Cluster.Client()
	for _, err := c.Lookup(t.Context(), "shop"); err != nil; _, err = c.Lookup(t.Context(), "shop") {
		time.Sleep(50 * time.Millisecond)
	}

	if output := u.Want(exit.Refused, "claim", "shop", "@ TXT again"); !strings.Contains(output, "frozen") {
		t.Errorf("a new claim is not told why it is refused:\n%s", output)
	}
	u.Want(exit.OK, "renew")
	u.Want(exit.OK, "add", "shop", "mail A 192.0.2.2")
	if now := clitest.Must(c.Lookup(t.Context(), "shop")).Record; now.Version != 3 || !strings.Contains(string(now.Data), "www") {
		t.Errorf("the name is at version %d, with %q", now.Version, now.Data)
	}
}

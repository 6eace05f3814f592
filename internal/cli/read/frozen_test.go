package cli

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
)

// Of the signers of a claim and an update, one honest operator has kept its log. A liar says that its own claim of the name has won.
func TestRenewPutsBackTheWritesThatARescueHasFrozen(t *testing.T) {
	u := newUser(t)
	u.cluster.Stop(0)
	u.want(exitOK, "claim", "shop")
	u.want(exitOK, "add", "shop", "www A 192.0.2.1")
	saved := func(version string) *record.Record {
		return must(parseCertFile(must(filepath.Glob(u.file("*/shop.ark/" + version + ".cert")))[0])).Certificates[0].Record
	}
	thief := record.GenerateKey()
	rival := must(record.Content{Name: "shop.ark", Version: 1, Owner: record.Sole(thief.Public())}.Sign(u.cluster.Genesis.ID(), nil, thief))
	for seat := 1; seat < 4; seat++ {
		u.cluster.Wipe(seat)
	}
	u.cluster.RescueFrom(func(seat int, s *rescue.Survey) {
		s.Won = map[int][]*record.Record{1: {saved("1"), saved("2")}, 3: {rival}}[seat]
	}, 0, 1, 2, 3)
	c := u.cluster.Client()
	for _, err := c.Lookup(t.Context(), "shop"); err != nil; _, err = c.Lookup(t.Context(), "shop") {
		time.Sleep(50 * time.Millisecond)
	}

	if output := u.want(exitRefused, "claim", "shop", "@ TXT again"); !strings.Contains(output, "frozen") {
		t.Errorf("a new claim is not told why it is refused:\n%s", output)
	}
	u.want(exitOK, "renew")
	u.want(exitOK, "add", "shop", "mail A 192.0.2.2")
	if now := must(c.Lookup(t.Context(), "shop")).Record; now.Version != 3 || !strings.Contains(string(now.Data), "www") {
		t.Errorf("the name is at version %d, with %q", now.Version, now.Data)
	}
}

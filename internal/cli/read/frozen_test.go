package read

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/frozen"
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

	u.Want(exit.Lost, "claim", "shop", "@ TXT again") // This home is told to renew.
	if output := u.Elsewhere().Want(exit.Refused, "claim", "shop", "@ TXT again"); !strings.Contains(output, "frozen") {
		t.Errorf("a new claim is not told why it is refused:\n%s", output)
	}
	u.Want(exit.OK, "renew")
	u.Want(exit.OK, "add", "shop", "mail A 192.0.2.2")
	if now := clitest.Must(c.Lookup(t.Context(), "shop")).Record; now.Version != 3 || !strings.Contains(string(now.Data), "www") {
		t.Errorf("the name is at version %d, with %q", now.Version, now.Data)
	}
}

// An owner has signed a transfer and an update, and neither was saved. One survey says that the first has won, and another the second.
func TestOwnersThawAVersionForWhichNoCertificateExists(t *testing.T) {
	u := clitest.NewUser(t)
	id, seller, buyer := u.Cluster.Genesis.ID(), u.File("seller.key"), u.File("buyer.key")
	u.Want(exit.OK, "keygen", seller)
	u.Want(exit.OK, "keygen", buyer)
	u.Want(exit.OK, "claim", "shop", "--key", seller)
	c := u.Cluster.Client()
	claim := clitest.Must(c.Lookup(t.Context(), "shop")).Record
	sale, update := claim.Next(), claim.Next()
	sale.Owner, update.Data = record.Sole(clitest.Must(keyfile.Read(buyer)).Public()), []byte("; new\n")
	u.Cluster.RescueFrom(func(seat int, s *rescue.Survey) {
		if next, says := map[int]record.Content{1: sale, 3: update}[seat]; says {
			s.Won = append(s.Won, clitest.Must(next.Sign(id, claim, clitest.Must(keyfile.Read(seller)))))
		}
	}, 0, 1, 2, 3)
	for _, err := c.Lookup(t.Context(), "shop"); err != nil; _, err = c.Lookup(t.Context(), "shop") {
		time.Sleep(50 * time.Millisecond)
	}

	slot := frozen.Slot(record.Slot{Name: claim.Slot().Name, Version: 2}, claim.Digest())
	shards := c.Verifier().Shards()
	this, set := frozen.Rescue{Version: 2, Shard: claim.Slot().Name.Shard(shards), Shards: shards}, []string{"set", "shop", "; later", "--key", seller}
	for number, key := range []string{seller, buyer} {
		if output := u.Want(exit.Refused, set...); !strings.Contains(output, "stakes") {
			t.Errorf("the owner is not told of the way out:\n%s", output)
		}
		u.Want(exit.Usage, "set", this.Name(frozen.Stake(slot, number)), "; by a slip", "--key", key, "--force")
		u.Want(exit.OK, "release", this.Name(frozen.Stake(slot, number)), "--key", key, "--yes")
	}
	// A release counts from the next checkpoint.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		code, output := u.Ark(set...)
		if code == exit.OK {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the name is still blocked:\n%s", output)
		}
	}
}

func TestClaimantsThawANameForWhichNoCertificateExists(t *testing.T) {
	u := clitest.NewUser(t)
	keys := map[int]string{1: u.File("one.key"), 3: u.File("other.key")}
	holders := map[record.PublicKey]string{}
	plan := u.Cluster.RescueFrom(func(seat int, s *rescue.Survey) {
		if path, says := keys[seat]; says && s.Shard == record.HashName("shop.ark").Shard(u.Cluster.Genesis.Roster.Shards()) {
			u.Want(exit.OK, "keygen", path)
			key := clitest.Must(keyfile.Read(path))
			holders[key.Public()] = path
			s.Won = append(s.Won, clitest.Must(record.Content{Name: "shop.ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(u.Cluster.Genesis.ID(), nil, key)))
		}
	}, 0, 1, 2, 3)
	for _, account := range plan.Accounts {
		for _, stake := range account.Stakes {
			u.Want(exit.Refused, "claim", "shop", "--key", keys[1])
			u.Want(exit.OK, "release", stake.Stake, "--key", holders[stake.Holder.Keys[0]], "--yes")
		}
	}
	u.Want(exit.OK, "claim", "shop")
}

func TestASavedLookupPutsBackAFrozenWrite(t *testing.T) {
	u := clitest.NewUser(t)
	u.Cluster.Stop(0)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "lookup", "shop", "--proof", u.File("shop.lookup"))
	saved, thief := certfile.CertificatesIn(clitest.Must(certfile.Parse(u.File("shop.lookup"))).Lookups)[0].Record, record.GenerateKey()
	rival := clitest.Must(record.Content{Name: "shop.ark", Version: 1, Owner: record.Sole(thief.Public())}.Sign(u.Cluster.Genesis.ID(), nil, thief))
	for seat := 1; seat < 4; seat++ {
		u.Cluster.Wipe(seat)
	}
	u.Cluster.RescueFrom(func(seat int, s *rescue.Survey) { s.Won = map[int][]*record.Record{1: {saved}, 3: {rival}}[seat] }, 0, 1, 2, 3)
	c := u.Cluster.Client()
	for _, err := c.Lookup(t.Context(), "shop"); err != nil; _, err = c.Lookup(t.Context(), "shop") {
		time.Sleep(50 * time.Millisecond)
	}
	u.Want(exit.OK, "renew", u.File("shop.lookup"))
	u.WantVersion(c, 1)
}

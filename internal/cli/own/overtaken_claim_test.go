package own

import (
	"crypto/ed25519"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// overtakings are what the owner may write after a claim, as changes to a release, and how a new run of the claim then ends.
var overtakings = map[string]struct {
	change   func(next *record.Content, owner record.Owner)
	newClaim exit.Code
}{
	"released":    {func(*record.Content, record.Owner) {}, exit.Lost},
	"transferred": {func(next *record.Content, _ record.Owner) { next.Owner = record.Sole(record.GenerateKey().Public()) }, exit.Lost},
	"edited": {func(next *record.Content, owner record.Owner) {
		next.Owner, next.Data = owner, []byte("@ A 192.0.2.1\n")
	}, exit.Refused},
}

// The claim's record is saved, and the owner writes from another machine, before the command hears anything.
func TestASlowClaimIsNeitherMadeTwiceNorCalledLost(t *testing.T) {
	for name, test := range overtakings {
		for _, place := range []string{"", ", with a key in an agent"} {
			newUser := func(t *testing.T) *clitest.User {
				u := clitest.NewUser(t)
				if place != "" {
					keepKeyInAgent(u)
				}
				return u
			}
			t.Run(name+place, func(t *testing.T) {
				u := newUser(t)
				c := overtakeClaim(u, test.change)
				if output := u.Want(exit.OK, "claim", "shop"); !strings.Contains(output, "Saved: shop.ark version 1") || !strings.Contains(output, "have written") {
					t.Errorf("it does not say what became of its record:\n%s", output)
				}
				if u.WantVersion(c, 2); name != "released" { // That run has had its outcome, so the next would be a new claim.
					u.Want(test.newClaim, "claim", "shop")
					u.WantVersion(c, 2)
				}
			})
			t.Run(name+place+", in a run that has ended", func(t *testing.T) {
				u := newUser(t)
				u.LeavePending("claim", "shop")
				c := overtakeClaim(u, test.change)
				if output := u.Want(test.newClaim, "claim", "shop"); !strings.Contains(output, "that write was saved") {
					t.Errorf("it does not say what became of the first run's record:\n%s", output)
				}
				u.WantVersion(c, 2)
			})
		}
	}
}

func keepKeyInAgent(u *clitest.User) {
	seed := clitest.Must(keyfile.Read(u.File("owner.key"))).Seed()
	u.Opened = map[string]record.Signer{u.File("owner.key"): clitest.Must(record.NewSigner(ed25519.NewKeyFromSeed(seed[:])))}
}

// pendingRecord returns the record that a command has signed for shop.
func pendingRecord(u *clitest.User) *record.Record {
	var left struct{ Record []byte }
	clitest.Must(0, files.ReadJSON(clitest.Must(filepath.Glob(u.File("*/shop.ark/pending")))[0], &left))
	return clitest.Must(record.Parse(left.Record))
}

// overtakeClaim holds up the user's next write, a claim of shop, until its record is saved, and after it a release as change leaves it.
func overtakeClaim(u *clitest.User, change func(next *record.Content, owner record.Owner)) *client.Client {
	ctx, c, key := u.Context(), u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
	c.Status(ctx) // This connects to every operator before writes are held up.
	u.Dropping.Store(new(sync.OnceValue(func() bool {
		claimed := clitest.Must(c.Save(ctx, pendingRecord(u))).Certified.Record
		next := clitest.Must(client.DraftRelease(claimed))
		change(&next, claimed.Owner)
		clitest.Must(c.SaveAfter(ctx, claimed, clitest.Must(next.SignWith(u.Cluster.Genesis.ID(), claimed, key))))
		return false
	})))
	return c
}

func TestAReleasedNameIsClaimedInOneRun(t *testing.T) {
	for _, place := range []string{"a file", "an agent"} {
		t.Run("with a key in "+place, func(t *testing.T) {
			u := clitest.NewUser(t)
			if place == "an agent" {
				keepKeyInAgent(u)
			}
			c, stranger := u.Cluster.Client(), record.GenerateKey()
			clitest.Must(c.Release(t.Context(), clitest.Must(c.Claim(t.Context(), "theirs", record.Sole(stranger.Public()), nil, stranger)).Certified.Record, stranger))
			u.Want(exit.OK, "claim", "theirs")

			key := clitest.Must(keyfile.Read(u.File("owner.key")))
			clitest.Must(c.Save(t.Context(), clitest.Must(clitest.Must(client.DraftClaim("ours", nil, record.Sole(key.Public()), nil)).Sign(u.Cluster.Genesis.ID(), nil, key))))
			u.Want(exit.OK, "release", "ours", "--yes", "--from", "1")
			u.Want(exit.OK, "claim", "ours")
			u.Want(exit.OK, "release", "ours", "--yes", "--from", "3")
			u.Want(exit.OK, "claim", "ours", "; with other data")
		})
	}
}

func TestANewHomeTakesAReleasedNameBackWithTheIdenticalClaim(t *testing.T) {
	u := clitest.NewUser(t)
	c, key := u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
	clitest.Must(c.Release(t.Context(), clitest.Must(c.Claim(t.Context(), "shop", record.Sole(key.Public()), nil, key)).Certified.Record, key))
	u.Want(exit.Lost, "claim", "shop", "--from", "1")
	u.Want(exit.Lost, "claim", "shop", "--from", "3")
	u.Want(exit.NoOwner, "claim", "never", "--from", "2")
	u.LeavePending("claim", "shop", "--from", "2")
	u.Want(exit.OK, "claim", "shop", "--from", "2")
	u.Want(exit.Refused, "claim", "shop", "; other data", "--from", "3")
	u.WantVersion(c, 3)
}

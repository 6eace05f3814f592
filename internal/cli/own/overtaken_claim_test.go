package cli

import (
	"crypto/ed25519"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// overtakings are what the owner may write after a claim, as changes to a release, and how a new run of the claim then ends.
var overtakings = map[string]struct {
	change   func(next *record.Content, owner record.Owner)
	newClaim exit
}{
	"released":    {func(*record.Content, record.Owner) {}, exitLost},
	"transferred": {func(next *record.Content, _ record.Owner) { next.Owner = record.Sole(record.GenerateKey().Public()) }, exitLost},
	"edited": {func(next *record.Content, owner record.Owner) {
		next.Owner, next.Data = owner, []byte("@ A 192.0.2.1\n")
	}, exitRefused},
}

// The claim's record is saved, and the owner writes from another machine, before the command hears anything.
func TestASlowClaimIsNeitherMadeTwiceNorCalledLost(t *testing.T) {
	for name, test := range overtakings {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			c := u.overtakeClaim(test.change)
			if output := u.want(exitOK, "claim", "shop"); !strings.Contains(output, "Saved: shop.ark version 1") || !strings.Contains(output, "have written") {
				t.Errorf("it does not say what became of its record:\n%s", output)
			}
			u.want(test.newClaim, "claim", "shop")
			u.wantVersion(c, 2)
		})
		t.Run(name+", in a run that has ended", func(t *testing.T) {
			u := newUser(t)
			u.leavePending("claim", "shop")
			c := u.overtakeClaim(test.change)
			if output := u.want(test.newClaim, "claim", "shop"); !strings.Contains(output, "that write was saved") {
				t.Errorf("it does not say what became of the first run's record:\n%s", output)
			}
			u.wantVersion(c, 2)
		})
	}
}

// Such a key signs a slow claim just as it signed an identical one long ago.
func TestASlowClaimWithAKeyInAnAgentIsNotMadeTwice(t *testing.T) {
	for name, test := range overtakings {
		for _, run := range []string{"in its first run", "when it is run again"} {
			t.Run(name+" "+run, func(t *testing.T) {
				u := newUser(t)
				u.keepKeyInAgent()
				if run == "when it is run again" {
					u.leavePending("claim", "shop")
				}
				c := u.overtakeClaim(test.change)
				for range 3 {
					if output := u.want(exitLost, "claim", "shop"); !strings.Contains(output, "is saved as version 1") {
						t.Errorf("it does not say what became of its record:\n%s", output)
					}
				}
				u.wantVersion(c, 2)
			})
		}
	}
}

func (u *user) keepKeyInAgent() {
	seed := must(keyfile.Read(u.file("owner.key"))).Seed()
	u.opened = map[string]record.Signer{u.file("owner.key"): must(record.NewSigner(ed25519.NewKeyFromSeed(seed[:])))}
}

func (u *user) wantVersion(c *client.Client, version uint64) {
	u.Helper()
	if now := must(c.Lookup(u.Context(), "shop")).Record; now.Version != version {
		u.Errorf("the name is at version %d, and should be at %d", now.Version, version)
	}
}

// pendingRecord returns the record that a command has signed for shop.
func (u *user) pendingRecord() *record.Record {
	var left struct{ Record []byte }
	must(0, files.ReadJSON(must(filepath.Glob(u.file("*/shop.ark/pending")))[0], &left))
	return must(record.Parse(left.Record))
}

// overtakeClaim holds up the user's next write, a claim of shop, until its record is saved, and after it a release as change leaves it.
func (u *user) overtakeClaim(change func(next *record.Content, owner record.Owner)) *client.Client {
	ctx, c, key := u.Context(), u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
	c.Status(ctx) // This connects to every operator before writes are held up.
	u.dropping.Store(new(sync.OnceValue(func() bool {
		claimed := must(c.Save(ctx, u.pendingRecord())).Certified.Record
		next := must(client.DraftRelease(claimed))
		change(&next, claimed.Owner)
		must(c.SaveAfter(ctx, claimed, must(next.SignWith(u.cluster.Genesis.ID(), claimed, key))))
		return false
	})))
	return c
}

func TestAReleasedNameIsClaimedInOneRunIfThatCannotBeARepetition(t *testing.T) {
	for _, place := range []string{"a file", "an agent"} {
		t.Run("with a key in "+place, func(t *testing.T) {
			u := newUser(t)
			if place == "an agent" {
				u.keepKeyInAgent()
			}
			c, stranger := u.cluster.Client(), record.GenerateKey()
			must(c.Release(t.Context(), must(c.Claim(t.Context(), "theirs", record.Sole(stranger.Public()), nil, stranger)).Certified.Record, stranger))
			u.want(exitOK, "claim", "theirs")

			key := must(keyfile.Read(u.file("owner.key")))
			must(c.Save(t.Context(), must(must(client.DraftClaim("ours", nil, record.Sole(key.Public()), nil)).Sign(u.cluster.Genesis.ID(), nil, key))))
			u.want(exitOK, "release", "ours", "--yes", "--from", "1")
			u.want(exitLost, "claim", "ours")
			u.want(exitOK, "claim", "ours", "--from", "2")
			u.want(exitOK, "release", "ours", "--yes", "--from", "3")
			u.want(exitOK, "claim", "ours", "; with other data")
		})
	}
}

func TestANewHomeTakesAReleasedNameBackWithTheIdenticalClaim(t *testing.T) {
	u := newUser(t)
	c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
	must(c.Release(t.Context(), must(c.Claim(t.Context(), "shop", record.Sole(key.Public()), nil, key)).Certified.Record, key))
	u.want(exitLost, "claim", "shop", "--from", "1")
	u.want(exitLost, "claim", "shop", "--from", "3")
	u.want(exitNoOwner, "claim", "never", "--from", "2")
	u.leavePending("claim", "shop", "--from", "2")
	u.want(exitOK, "claim", "shop", "--from", "2")
	u.want(exitRefused, "claim", "shop", "; other data", "--from", "3")
	u.wantVersion(c, 3)
}

package cli

import (
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/record"
)

// The claim's record is saved, and the owner writes from another machine, before the command hears anything.
func TestASlowClaimIsNeitherMadeTwiceNorCalledLost(t *testing.T) {
	for name, test := range map[string]struct {
		change      func(next *record.Content, owner record.Owner)
		first, next exit
	}{
		"released":    {func(*record.Content, record.Owner) {}, exitLost, exitOK},
		"transferred": {func(next *record.Content, _ record.Owner) { next.Owner = record.Sole(record.GenerateKey().Public()) }, exitUnknown, exitLost},
		"edited": {func(next *record.Content, owner record.Owner) {
			next.Owner, next.Data = owner, []byte("@ A 192.0.2.1\n")
		}, exitUnknown, exitRefused},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			c := u.overtakeClaim(t, test.change)
			if output := u.want(test.first, "claim", "shop"); !strings.Contains(output, "is saved, as version 1") {
				t.Errorf("it does not say what became of its record:\n%s", output)
			}
			if now := must(c.Lookup(t.Context(), "shop")).Record; now.Version != 2 {
				t.Errorf("the name is at version %d", now.Version)
			}
			if output := u.want(test.next, "claim", "shop"); strings.Contains(output, "is saved, as") { // The owner has been told.
				t.Errorf("it stops again:\n%s", output)
			}
		})
	}
}

func TestASlowClaimOfANameThatIsThenReleasedDoesNotExitAsLost(t *testing.T) {
	knownbug.Expect(t, "slow-claim", "is saved, as version 1")
	u := newUser(t)
	u.overtakeClaim(t, func(*record.Content, record.Owner) {})
	u.want(exitUnknown, "claim", "shop")
}

// overtakeClaim holds up the user's next write until the identical claim of shop is saved, and after it a release as change leaves it.
func (u *user) overtakeClaim(t *testing.T, change func(next *record.Content, owner record.Owner)) *client.Client {
	c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
	c.Status(t.Context()) // This connects to every operator before writes are held up.
	u.dropping.Store(new(sync.OnceValue(func() bool {
		claimed := must(c.Claim(t.Context(), "shop", record.Sole(key.Public()), nil, key)).Certified.Record
		next := must(client.DraftRelease(claimed))
		change(&next, claimed.Owner)
		must(c.SaveAfter(t.Context(), claimed, must(next.SignWith(u.cluster.Genesis.ID(), claimed, key))))
		return false
	})))
	return c
}

func TestAReleasedNameIsClaimedInOneRunIfItsFirstVersionCannotBeThatRuns(t *testing.T) {
	u := newUser(t)
	c, key, stranger := u.cluster.Client(), must(keyfile.Read(u.file("owner.key"))), record.GenerateKey()
	must(c.Release(t.Context(), must(c.Claim(t.Context(), "theirs", record.Sole(stranger.Public()), nil, stranger)).Certified.Record, stranger))
	u.want(exitOK, "claim", "theirs")

	must(c.Claim(t.Context(), "ours", record.Sole(key.Public()), nil, key))
	u.want(exitOK, "release", "ours", "--yes", "--from", "1")
	u.want(exitOK, "claim", "ours")
}

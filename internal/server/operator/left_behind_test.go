package operator_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
)

// Four seats of seven go to newcomers at new addresses while an operator is down. When it returns, the other two are down, so no address
// that it knows answers, and those who dial it are strangers to it. The shard has no quorum without it.
func TestAnOperatorThatKnowsNoLiveAddressIsToldOfTheChangesByThoseWhoDialIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const laggard = 6
		c := inproc.StartSimulated(t, inproc.Options{Operators: 7})
		owner := c.Client()
		c.Stop(laggard)
		for seat := range 4 {
			c.Replace(t.Context(), owner, seat)
		}
		c.Stop(4, 5)
		c.Restart(laggard)

		time.Sleep(time.Minute) // Nobody but its peers talks to it.
		if s := owner.Status(t.Context())[laggard]; s.State != "live" || s.Roster != 5 {
			t.Fatalf("it is %s under roster %d", s.State, s.Roster)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		key := record.GenerateKey()
		must(owner.Claim(ctx, "a", record.Sole(key.Public()), nil, key))
	})
}

// The one peer that is up is seated only by the last change, so until then the operator takes no more from it than from any stranger.
func TestAnOperatorIsToldOfMoreChangesThanAStrangerMaySendAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const newcomer, laggard = 0, 3
		c := inproc.StartSimulated(t, inproc.Options{})
		c.Stop(0, 1, 2, 3)
		v, keys, offlineKeys := cert.NewVerifier(c.Genesis), slices.Clone(c.Keys), slices.Clone(c.OfflineKeys)
		certify := func(content record.Content) {
			present := v.Roster()
			change := must(content.Sign(v.ID(), present.Record, offlineKeys[:3]...))
			q := &cert.Quorum{Entry: cert.FastPathEntry(change)}
			for seat, key := range keys[:3] {
				batch := cert.NewBatch(v.Scope(present), key, cert.Header{Roster: present.Version(), Seat: seat}, []cert.Entry{q.Entry})
				q.Members = append(q.Members, batch.Signed(0).Member)
			}
			if err := v.Follow(&cert.Certified{Record: change, Certificate: q}); err != nil {
				t.Fatal(err)
			}
		}
		for range 1000 {
			certify(v.Roster().Record.Next())
		}
		certify(must(v.Roster().Replace(newcomer, c.Newcomer(newcomer))))
		if size := len(codec.Append(nil, &wire.Rosters{Changes: v.Changes(1)})); size <= 1<<20 {
			t.Fatalf("the script has gone wrong: the changes take only %d bytes", size)
		}
		if err := members.SaveRosters(c.Disks[newcomer][0], v.Changes(1)); err != nil {
			t.Fatal(err)
		}
		c.Restart(newcomer, laggard)

		time.Sleep(time.Minute)
		if s := c.Client().Status(t.Context())[laggard]; s.Roster != v.Roster().Version() {
			t.Fatalf("it has roster %d of %d (%v)", s.Roster, v.Roster().Version(), s.Err)
		}
	})
}

package operator_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// Old pages are checked only once a day, so damage to them can gather unseen. Here each operator has one bad byte, each in another
// page, so every page has three good copies. Then the power fails everywhere.
func TestOneBadByteInEachLedgerDoesNotEndTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := inproc.StartSimulated(t, inproc.Options{}), record.GenerateKey()
		owner := c.Client()
		var ends []int
		for i := range 5 {
			if _, err := owner.Claim(t.Context(), fmt.Sprint("n", i, ".ark"), record.Sole(key.Public()), nil, key); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Second)
			ends = append(ends, len(c.Disks[0][0].Contents()["ledger-pages"]))
		}
		c.Stop(0, 1, 2, 3)
		for seat := range 4 {
			c.Disks[seat][0].Flip("ledger-pages", int64(ends[seat]-1))
		}
		c.Restart(0, 1, 2, 3)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		if err := c.AwaitLive(ctx); err != nil {
			for _, s := range c.Client().Status(t.Context()) {
				t.Errorf("after two minutes, operator %d is %s, with the checkpoint %v", s.Seat, s.State, s.Checkpoint)
			}
		}
	})
}

// A bad sector takes the hashes of its pages too, so none of these operators can prove a page to another. Each has lost two sectors,
// and its first gap comes before the last gap of every other.
func TestBadSectorsInEachLedgerDoNotEndTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sector = 512
		c, key := inproc.StartSimulated(t, inproc.Options{}), record.GenerateKey()
		owner := c.Client()
		for i := range 20 {
			if _, err := owner.Claim(t.Context(), fmt.Sprint("n", i, ".ark"), record.Sole(key.Public()), make([]byte, 300), key); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Second)
		}
		c.Stop(0, 1, 2, 3)
		sound := c.Disks[0][0].Contents()["ledger-pages"]
		for seat := range 4 {
			pages := []byte(sound)
			clear(pages[2*seat*sector:][:sector])
			clear(pages[2*(4+seat)*sector:][:sector])
			c.Disks[seat][0].Put("ledger-pages", string(pages))
		}
		c.Restart(0, 1, 2, 3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := c.AwaitLive(ctx); err != nil {
			t.Fatal(err)
		}
		for seat := range 4 {
			if c.Disks[seat][0].Contents()["ledger-pages"] != sound {
				t.Errorf("the ledger of operator %d is not mended", seat)
			}
		}
	})
}

// leaveSixPages writes pages of one length, stops all four operators, and returns where each page ends in the file.
func leaveSixPages(t *testing.T, c *inproc.Cluster) (ends []int) {
	owner, key := c.Client(), record.GenerateKey()
	for i := range 6 {
		if _, err := owner.Claim(t.Context(), fmt.Sprint("n", i, ".ark"), record.Sole(key.Public()), nil, key); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		ends = append(ends, len(c.Disks[0][0].Contents()["ledger-pages"]))
	}
	c.Stop(0, 1, 2, 3)
	return ends
}

// wantSixNames starts those operators again, which must return within a minute with all that they had.
func wantSixNames(t *testing.T, c *inproc.Cluster) {
	t.Helper()
	c.Restart(0, 1, 2, 3)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.AwaitLive(ctx); err != nil {
		t.Fatal(err)
	}
	for _, s := range c.Client().Status(ctx) {
		if s.Checkpoint == nil || s.Checkpoint.Names != 6 {
			t.Errorf("operator %d has the checkpoint %v", s.Seat, s.Checkpoint)
		}
	}
}

// Every page matches its header, so no ledger has a gap to ask for.
func TestAPageInAnotherPlaceInEachLedgerDoesNotEndTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		ends := leaveSixPages(t, c)
		for seat := range 4 {
			pages := []byte(c.Disks[seat][0].Contents()["ledger-pages"])
			copy(pages[ends[seat]:], pages[ends[4]:ends[5]])
			c.Disks[seat][0].Put("ledger-pages", string(pages))
		}
		wantSixNames(t, c)
	})
}

// One operator has lost the spare as well, and gets the checkpoint from the others.
func TestADamagedCheckpointInEachLedgerDoesNotEndTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		leaveSixPages(t, c)
		for seat := range 4 {
			c.Disks[seat][0].Flip("ledger-checkpoint", 100)
		}
		c.Disks[0][0].Flip("ledger-spare", 100)
		wantSixNames(t, c)
	})
}

// Every page is sound, and each operator's log still has the checkpoint's state.
func TestTheLossOfBothCheckpointsInEachLedgerDoesNotEndTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		leaveSixPages(t, c)
		for seat := range 4 {
			c.Disks[seat][0].Flip("ledger-checkpoint", 100)
			c.Disks[seat][0].Flip("ledger-spare", 100)
		}
		wantSixNames(t, c)
	})
}

// The operator needs the damaged record to judge an update of it, and with one operator down the others need this one.
func TestAPageThatGoesBadWhileServingIsMendedWithoutARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := inproc.StartSimulated(t, inproc.Options{}), record.GenerateKey()
		owner, data := c.Client(), bytes.Repeat([]byte("x"), 2000) // too large for the ledger's cache
		claim, err := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public()), Data: data}.Sign(c.Genesis.ID(), nil, key)
		if err != nil {
			t.Fatal(err)
		}
		update, err := claim.Next().Sign(c.Genesis.ID(), claim, key)
		if err == nil {
			_, err = owner.Submit(t.Context(), claim)
		}
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(30 * time.Second)
		fs := c.Disks[0][0]
		sound := fs.Contents()["ledger-pages"]
		fs.Flip("ledger-pages", int64(len(sound)/2))
		c.Stop(3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := owner.Submit(ctx, update); err != nil {
			t.Error(err)
		}
		if !strings.HasPrefix(fs.Contents()["ledger-pages"], sound) {
			t.Error("the page is not mended")
		}
	})
}

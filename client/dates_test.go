package client_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestEachVersionHasItsDateAndGoesBackToItsOwnClaim(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, _, c := start(t, inproc.Options{Mirrors: 1})
		var newest *record.Record
		claim := func() (*client.Outcome, error) {
			return c.Claim(ctx, "shop", sole(alice), []byte(time.Now().String()), alice)
		}
		set := func() (*client.Outcome, error) { return c.Set(ctx, newest, nil, alice) }
		release := func() (*client.Outcome, error) { return c.Release(ctx, newest, alice) }
		made := []time.Time{{}}
		for _, write := range []func() (*client.Outcome, error){claim, set, release, claim, set} {
			time.Sleep(5 * time.Second)
			newest = must(write()).Certified.Record
			made = append(made, time.Now())
		}
		time.Sleep(3 * time.Second)
		for version, want := range map[uint64]struct{ claimed, changed int }{1: {1, 0}, 2: {1, 2}, 4: {4, 0}, 5: {4, 5}, 6: {4, 0}, 7: {}} {
			slot := record.Slot{Name: newest.Slot().Name, Version: version}
			got, all := must(c.Dates(ctx, slot)), must(c.VersionDates(ctx, slot, 9))
			for version, at := range all {
				if at.Sub(made[version]).Abs() > 2*time.Second {
					t.Errorf("version %d has the date %v, and was written at %v", version, at, made[version])
				}
			}
			if got.Claimed.Sub(made[want.claimed]).Abs() > 2*time.Second || got.Changed.Sub(made[want.changed]).Abs() > 2*time.Second || len(all) != min(int(version), 5) {
				t.Errorf("version %d has %v, and the writes were at %v", version, got, made)
			}
		}
	})
}

func TestALyingMirrorsDateIsRefused(t *testing.T) {
	for name, lie := range map[string]func(wire.Message) wire.Message{
		"another version's page": func(m wire.Message) wire.Message {
			if dates, ok := m.(*wire.Dates); ok {
				return &wire.Dates{ID: dates.ID, Pages: make([]uint64, len(dates.Pages))}
			}
			return m
		},
		"no date": func(m wire.Message) wire.Message {
			if dates, ok := m.(*wire.Dates); ok {
				return &wire.Dates{ID: dates.ID}
			}
			return m
		},
		"another stamp": func(m wire.Message) wire.Message {
			if pages, ok := m.(*wire.Pages); ok && len(pages.Pages) > 0 {
				forged := bytes.Clone(pages.Pages[0])
				forged[3] ^= 1
				return &wire.Pages{ID: pages.ID, Pages: [][]byte{forged}, Proof: pages.Proof}
			}
			return m
		},
	} {
		t.Run(name, func(t *testing.T) { simulate(t, func(t *testing.T) { wantTrueDatesBeside(t, lie) }) })
	}
}

func wantTrueDatesBeside(t *testing.T, lie func(wire.Message) wire.Message) {
	var lies atomic.Int32
	ctx, _, c := start(t, inproc.Options{Mirrors: 1, Wrap: tapped(func(s inproc.Server) tap {
		return tap{out: func(_ transport.Conn, m wire.Message) wire.Message {
			if told := lie(m); s.Seat < 0 && told != m {
				lies.Add(1)
				return told
			}
			return m
		}}
	})})
	time.Sleep(5 * time.Second)
	first, claimed := must(c.Claim(ctx, "shop", sole(alice), nil, alice)).Certified.Record, time.Now()
	time.Sleep(10 * time.Second)
	second, changed := must(c.Set(ctx, first, []byte("; b"), alice)).Certified.Record, time.Now()
	time.Sleep(3 * time.Second)
	got := must(c.Dates(ctx, second.Slot()))
	if got.Claimed.Sub(claimed).Abs() > 2*time.Second || got.Changed.Sub(changed).Abs() > 2*time.Second || lies.Load() == 0 {
		t.Errorf("after %d lies the dates are %v, and the writes were at %v and %v", lies.Load(), got, claimed, changed)
	}
}

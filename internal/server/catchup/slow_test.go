package catchup

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
)

// An epoch waits for 3 s for an operator that has been left behind, and it takes some of those to get a checkpoint to fetch.
const mostDelay = 2 * time.Second

// A dawdle has four liars in the nearest seats, who serve true pages as late as the test says.
type dawdle struct {
	*network
	*Fetcher
	delay atomic.Int64
	names int
}

func newDawdle(t *testing.T) *dawdle {
	d := &dawdle{network: newNetwork(t)}
	d.liars = slices.Repeat([]behaviour{func(_ *wire.GetPages, m *wire.Pages) wire.Message {
		time.Sleep(time.Duration(d.delay.Load()))
		return m
	}}, 4)
	d.Fetcher = d.fetcher(t, d.Open(faultfs.NewMemory()))
	return d
}

// follow returns how long it takes to reach a checkpoint with so many new names of 4 kB, if the liars wait for a time.
func (d *dawdle) follow(t *testing.T, names int, delay time.Duration) time.Duration {
	d.delay.Store(int64(delay))
	d.names += names
	return reach(t, d.Fetcher, d.Commit(d.source, d.Unsigned(d.names-names, d.names, 4000)...))
}

// bait has the fetcher ask everyone for a page that nobody serves, so that it knows of no peer that is doing well.
func (d *dawdle) bait(t *testing.T) {
	d.delay.Store(0)
	bait := d.source.Checkpoint().Checkpoint
	bait.Pages++
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if d.Fetch(ctx, &bait) == nil {
		t.Fatal("the bait was served")
	}
	time.Sleep(2 * mostRest)
}

// The liars are asked first, so theirs are the only times that are known.
func TestFourSlowLiarsCannotHoldUpAPage(t *testing.T) {
	for name, delay := range map[string]func(d *dawdle) time.Duration{
		"silent":       func(*dawdle) time.Duration { return time.Minute },
		"just in time": func(d *dawdle) time.Duration { return patience(d.peers) - 500*time.Millisecond },
		"just late":    func(d *dawdle) time.Duration { return patience(d.peers) + 500*time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newDawdle(t)
				for _, when := range []string{"at the start", "after a bait"} {
					var times []time.Duration
					for range 6 {
						times = append(times, d.follow(t, 1, delay(d)))
						time.Sleep(time.Second)
					}
					if slices.Max(times) > mostDelay {
						t.Errorf("%s, pages took %v", when, times)
					}
					d.bait(t)
				}
			})
		})
	}
}

// While the link was full, every honest peer took long. The liars, who have seemed the quickest since, then fall silent.
func TestSlowLiarsCannotUseThePatienceOfALongDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDawdle(t)
		d.follow(t, 1, 0)
		for _, p := range d.peers[4:] {
			p.took = 13 * time.Second
		}
		if took := d.follow(t, 1, time.Minute); took > mostDelay {
			t.Errorf("a page took %v", took)
		}
	})
}

// Five peers are asked for a page that is late, and the first reply ends the download. The others come while a bait is being fetched.
func TestLateRepliesToAnEarlierDownloadDoNotCountForABait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDawdle(t)
		d.follow(t, 1, time.Minute)
		d.Servers()
		d.bait(t)
		if servers := d.Servers(); servers > 0 {
			t.Errorf("%d peers count as having served a bait that nobody has", servers)
		}
	})
}

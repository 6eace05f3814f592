//go:build linux

package flood

import (
	"net"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// This is TestSlowReaders for every other request whose reply can be much larger than itself. Each has sources of its own.
func TestNoKindOfUnreadReplyExhaustsAServer(t *testing.T) {
	const sources, each, repeats = 4, 8, 512
	newest := record.Slot{Name: big, Version: 8}
	requests := []wire.Message{
		&wire.Peek{Name: big}, &wire.GetHistory{Slot: newest}, &wire.GetDates{Slot: newest, Count: 8},
		&wire.GetPages{Count: 1, Size: 1},
		&wire.GetLeaves{Branches: make([]crowd.Branch, wire.MaxBranches)}, &wire.Watch{Slots: slices.Repeat([]record.Slot{newest}, 2)},
		&wire.Question{Question: cert.Question{Asks: []cert.ShortAsk{{Names: []cert.Prefix{cert.PrefixOf(big)}}}}},
		&wire.GetStatus{}, &wire.Follow{}, &wire.GetRosters{}, &wire.GetEvidence{}, &wire.GetWarrants{},
	}
	eachServer(t, func(r *rig, addr string) {
		bytes := 0
		for _, request := range requests {
			burst := slices.Repeat(frames(request), repeats)
			bytes += sources * each * len(burst)
			r.attack(addr, sources, each, func(raw net.Conn) {
				r.write(r.secure(raw), burst)
				<-r.ctx.Done()
			})
		}
		r.await(bytes)
		r.survive(32 << 20)
	})
}

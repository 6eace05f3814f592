package operator

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

type mute struct{ transport.Conn }

func (mute) Send(wire.Message) {}

func TestALinksFaultsAreLoggedOnceTheyLast(t *testing.T) {
	var h health
	var said strings.Builder
	log, now := slog.New(slog.NewTextHandler(&said, nil)), time.Now()
	expect := func(after time.Duration, roundTrip time.Duration, want string) {
		t.Helper()
		said.Reset()
		for end := now.Add(after); now.Before(end); now = now.Add(reviewEvery) {
			h.review(now, log)
		}
		if got, _ := h.account(now); got != roundTrip || strings.Count(said.String(), "\n") != min(len(want), 1) || !strings.Contains(said.String(), want) {
			t.Errorf("the round trip is %v, want %v; the log says %q, want %q", got, roundTrip, said.String(), want)
		}
	}
	h.down(probedLink, syscall.ECONNREFUSED)
	expect(time.Second, 0, "")
	expect(complainEvery, 0, "shares: connection refused")
	expect(complainEvery, 0, "shares: connection refused")

	h.up(now, probedLink, mute{})
	expect(time.Second, 0, "reached again")
	h.answered(now, &wire.Status{Release: "v\xff"})
	if _, release := h.account(now); release != "v?" {
		t.Errorf("the release is %q, which Prometheus would panic at", release)
	}
	expect(probePatience, time.Second, "")
	expect(probePatience, 0, "does not answer")
}

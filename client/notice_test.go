package client

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/roster"
)

func TestAnEarlyNoticeLeavesTimeForItsRefusal(t *testing.T) {
	const ms = time.Millisecond
	rules := roster.Rules{NoticeMS: 1000} // so the last holder's wait is 400 ms, or a round trip and 200
	for _, c := range []struct{ tcp, tls, want time.Duration }{
		{100 * ms, 100 * ms, 100 * ms},
		{100 * ms, 150 * ms, 100 * ms},
		{300 * ms, 300 * ms, 200 * ms},
		{100 * ms, 900 * ms, 0},
	} {
		if got := earlyAge(rules, c.tcp, c.tls); got != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}

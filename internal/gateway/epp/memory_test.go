package epp_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

// A session has one command in hand until its reply has been written. So all that the command allocates bounds what the session can hold,
// whether or not its client reads. The test's own client is counted too.
func TestNoFrameTakesManyTimesItsSizeInMemory(t *testing.T) {
	r := join(t, inproc.Start(t, inproc.Options{}), "acme")
	for what, c := range map[string]struct {
		frame         string
		code, mostKiB int
	}{
		"a hello":               {`<epp xmlns="urn:ietf:params:xml:ns:epp-1.0"><hello/></epp>`, 0, 256},
		"thousands of elements": {epptest.Command(strings.Repeat("<a/>", 16_000)), 2306, 1024},
		"names that are echoed": {epptest.Object("check", "domain", strings.Repeat("<name>"+strings.Repeat(`"`, 255)+"</name>", 100)), 1000, 3072},
	} {
		least := 1 << 30 // of several tries, since the operators allocate too
		for range 20 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			r.want(c.code, c.frame)
			runtime.ReadMemStats(&after)
			least = min(least, int(after.TotalAlloc-before.TotalAlloc)>>10)
		}
		if t.Logf("%s: %d KiB", what, least); least > c.mostKiB {
			t.Errorf("%s: that is over %d KiB", what, c.mostKiB)
		}
	}
}

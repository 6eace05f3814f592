package operator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
)

func TestAnOperatorWhoseDiskHangsSaysThatItHearsFromNoPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{})
		c := cluster.Client()
		want := func(present int) {
			t.Helper()
			time.Sleep(11 * time.Second) // An idle operator may store nothing for five of these.
			if status := c.Status(lasting(t, time.Second))[1]; status.Err != nil || status.Present.Without(1).Len() != present {
				t.Errorf("it counts %b as present (%v), and should count %d peers", status.Present, status.Err, present)
			}
		}
		resume := cluster.Disks[1][0].Hang()
		want(0)
		resume()
		want(3)
	})
}

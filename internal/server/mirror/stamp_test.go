package mirror

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
)

func TestAStampFromTheFutureCountsAsNone(t *testing.T) {
	held := imported(t)
	for ahead, believed := range map[time.Duration]bool{-time.Hour: true, time.Hour: false} {
		s := &Service{ServiceConfig: ServiceConfig{Ledger: held, FS: faultfs.NewMemory()}, lookout: new(lookout)}
		if err := stampFormat.Write(s.FS, &stamp{unix: uint64(time.Now().Add(ahead).Unix())}); err != nil {
			t.Fatal(err)
		}
		s.readStamp()
		if current := byTheClock(s.lookout.current); current.IsZero() == believed || believed && time.Until(current).Round(time.Minute) != ahead {
			t.Errorf("a stamp that is %v ahead is read as %v", ahead, current)
		}
	}
}

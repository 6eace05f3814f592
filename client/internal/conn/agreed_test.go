package conn

import (
	"testing"

	"github.com/ark-registry/ark/cert"
)

func TestTheAgreedTimeIsThatOfTheLatestCheckpoint(t *testing.T) {
	var sh Shard
	for _, step := range []struct{ number, time, want uint64 }{{1, 100, 100}, {2, 900, 900}, {4, 300, 300}, {3, 900, 300}, {5, 0, 300}} {
		sh.NoteTime(&cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Number: step.number, Time: step.time}})
		if got := sh.AgreedTime().UnixMilli(); got != int64(step.want) {
			t.Errorf("after %+v the time is %d", step, got)
		}
	}
}

package audit_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/audit"
)

func TestAShardIsAuditedAgainIfAnotherShowsThatItsSignersWereRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{Shards: 2})
		time.Sleep(10 * time.Second)
		v, submitter := cert.NewVerifier(cluster.Genesis), cluster.Client()
		var audited []int
		checkpoints := must(audit.EachShard(v, func(shard int) (*cert.CertifiedCheckpoint, error) {
			if audited = append(audited, shard); len(audited) == 2 {
				for seat := range 3 {
					cluster.Rekey(t.Context(), submitter, seat)
					time.Sleep(10 * time.Second)
				}
			}
			report, err := audit.Registry(t.Context(), v, shard, cluster.Dial, nil)
			return report.Checkpoint, err
		}))
		if err := errors.Join(v.Checkpoint(checkpoints[0], 0), v.Checkpoint(checkpoints[1], 1)); err != nil || !slices.Equal(audited, []int{0, 1, 0}) {
			t.Errorf("after auditing the shards %v: %v", audited, err)
		}
	})
}

package export_test

import (
	"errors"
	"io"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/gateway/export"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/record"
)

func TestAnExportNoticesARegistryThatHasBegunAgain(t *testing.T) {
	cluster, notes := inproc.Start(t, inproc.Options{}), filepath.Join(t.TempDir(), "audited-")
	claimAndExport := func() error {
		c, key := cluster.Client(), record.GenerateKey()
		_, err := c.Claim(t.Context(), "shop", record.Sole(key.Public()), nil, key)
		if err := errors.Join(err, c.AwaitCheckpoints(t.Context()), cluster.AwaitLive(t.Context())); err != nil {
			t.Fatal(err)
		}
		return export.File(t.Context(), io.Discard, cert.NewVerifier(cluster.Genesis), zone.Top{}, notes, nil)
	}
	if err := claimAndExport(); err != nil {
		t.Fatal(err)
	}
	seats := []int{0, 1, 2, 3}
	for _, seat := range seats {
		cluster.Wipe(seat)
		if err := operator.Init(cluster.Disks[seat][0]); err != nil {
			t.Fatal(err)
		}
	}
	cluster.Vouch(seats...)
	cluster.Restart(seats...)
	err := claimAndExport()
	if _, isFork := errors.AsType[*audit.Fork](err); !isFork {
		t.Errorf("the name has another owner, and an export gives %v", err)
	}
}

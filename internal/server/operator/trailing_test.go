package operator_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// A withholding connection serves no pages for as long as it is told, which stands for a long download.
type withholding struct {
	transport.Conn
	withheld *atomic.Bool
}

func (w withholding) Recv() (wire.Message, error) {
	m, err := w.Conn.Recv()
	if get, ok := m.(*wire.GetPages); ok && w.withheld.Load() {
		get.Count = 0
	}
	return m, err
}

func TestAnOperatorThatIsFarBehindNeverLooksReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		withheld := new(atomic.Bool)
		c := inproc.StartSimulated(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn { return withholding{conn, withheld} }
		}})
		fillLedger(t, c, 10)
		c.Stop(3)
		fillLedgerFrom(t, c, 10, 200)
		time.Sleep(time.Minute)
		withheld.Store(true)
		c.Restart(3)
		observer := c.Client()
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
			if s := observer.Status(t.Context())[3]; s.State == "live" && s.Present.Len() >= 3 {
				t.Fatalf("after %v it is live at checkpoint %d, with %d of %d pages", time.Since(began), s.Checkpoint.Number, s.PagesHave, s.PagesWant)
			}
		}
		withheld.Store(false)
		if err := c.AwaitLive(lasting(t, time.Minute)); err != nil {
			t.Fatal(err)
		}
	})
}

// A hangingDisk does not say how much room it has, once it hangs.
type hangingDisk struct {
	disk.FS
	hangs *atomic.Bool
	until <-chan struct{}
}

func (d hangingDisk) Room() int64 {
	if d.hangs.Load() {
		<-d.until
	}
	return 1 << 40
}

func TestAScrapeDoesNotWaitForTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, metrics := ledgertest.New(t, 1), prometheus.NewRegistry()
		archive := hangingDisk{faultfs.NewMemory(), new(atomic.Bool), lasting(t, time.Hour).Done()}
		must(operator.New(operator.Config{Genesis: g.Verifier.Genesis(), Key: g.Keys[0], FS: faultfs.NewMemory(), Archive: archive, Metrics: metrics}))
		archive.hangs.Store(true)
		time.Sleep(time.Minute)
		began, silent := time.Now(), 0.0
		for _, family := range must(metrics.Gather()) {
			if family.GetName() == "ark_operator_archive_silent_seconds" {
				silent = family.GetMetric()[0].GetGauge().GetValue()
			}
		}
		if time.Since(began) > 0 || silent != 60 {
			t.Errorf("the scrape took %v, and says that the archive has been silent for %v s", time.Since(began), silent)
		}
	})
}

package mirror

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// A logWatch signals each line that has a text.
type logWatch struct {
	text string
	seen chan struct{}
}

func (w logWatch) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.seen <- struct{}{}
	}
	return len(line), nil
}

// A name's entry in an image is damaged, and so is a page from which the image would be rebuilt. No peer can be reached to mend that.
func TestALocalCopyThatCanGiveNoSafeAnswerGoesOutOfUse(t *testing.T) {
	t.Parallel()
	registry, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	claims := registry.Unsigned(0, 400, 5)
	imaged, err := ledger.OpenSmall(fs, registry.Verifier, 60)
	registry.Must(err)
	registry.Commit(imaged, claims...)
	for imaged.Tend() {
	}
	registry.Must(imaged.Close())

	log := logWatch{outOfUse, make(chan struct{}, 2)}
	local := NewLocal(LocalConfig{
		Verifier: registry.Verifier, FS: func(int) disk.FS { return fs }, Log: slog.New(slog.NewTextHandler(log, nil)),
		Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed },
	})
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- local.Run(ctx) }()
	awaitRunning := func(want bool) {
		for sh := local.shards[0]; ; time.Sleep(time.Millisecond) {
			sh.mu.Lock()
			running := sh.running
			if sh.mu.Unlock(); running == want {
				return
			}
		}
	}
	awaitRunning(true)

	for name, content := range fs.Contents() {
		for _, r := range claims {
			hash := r.Slot().Name
			if at := strings.Index(content, string(hash[:])); at >= 0 && strings.HasPrefix(name, "ledger-names-") {
				fs.Flip(name, int64(at+31))
			}
		}
	}
	fs.Flip("ledger-pages", int64(strings.Index(fs.Contents()["ledger-pages"], claims[41].Name)))
	copied := local.mirror.followers[0].Ledger
	go func() {
		for _, r := range claims {
			copied.AwaitRepairsToRebuild(func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, time.Millisecond) })
			copied.Newest(r.Slot().Name) // This panics unless the ledger is guarded.
		}
	}()
	select {
	case <-log.seen:
	case <-time.After(time.Minute):
		t.Fatal("the copy stays in use")
	}

	awaitRunning(false)
	refused := make(chan error)
	go local.Lookup(claims[0].Slot().Name, record.Digest{}, time.Now().Add(time.Second), func(_ *record.Record, err error) { refused <- err })
	if err := <-refused; !errors.Is(err, errNotCurrent) {
		t.Errorf("a lookup ends with %v", err)
	}
	select {
	case err := <-ended:
		t.Fatalf("Run has ended with %v, which would stop the gateway", err)
	default:
	}
	if stop(); <-ended != nil {
		t.Error("Run ends with an error")
	}
}

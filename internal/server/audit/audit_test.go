package audit

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestDirectory(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l, claims, first := g.Open(fs), g.Claims(0, 300, 2000), g.Roster().Record
	g.Commit(l, claims...)
	change, err := first.Next().Sign(g.ID(), first, g.OfflineKeys...)
	g.Must(err)
	k, steps, pages := g.Commit(l, g.Next(claims[0]), change), fs.Steps(), uint64(0)
	report, err := Directory(t.Context(), fs, g.Verifier, nil, func(_ Stage, done, _ uint64) { pages = done })
	if err != nil || report.Checkpoint.Checkpoint != k.Checkpoint || report.Records != 302 || report.Signatures != 304 || pages != k.Pages {
		t.Errorf("%+v after %d pages: %v", report, pages, err)
	}
	fs.Flip("ledger-pages", 300_000)
	if _, err := Directory(t.Context(), fs, g.Verifier, nil, nil); !errors.Is(err, ledger.ErrCorrupt) || fs.Steps() != steps {
		t.Errorf("%v, after %d writes", err, fs.Steps()-steps)
	}
	if _, err := Directory(t.Context(), faultfs.NewMemory(), g.Verifier, nil, nil); !errors.Is(err, ledger.ErrNoCheckpoint) {
		t.Error(err)
	}
}

// In each case a quorum has certified something that it should not have.
func TestFindsWhatAQuorumLetThrough(t *testing.T) {
	try := func(name string, shards int, want error, misdeed func(*ledgertest.Registry, *ledger.Ledger)) {
		t.Run(name, func(t *testing.T) {
			g, fs := ledgertest.New(t, shards), faultfs.NewMemory()
			misdeed(g, g.Open(fs))
			if _, err := Directory(t.Context(), fs, g.Verifier, nil, nil); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
	try("theft", 1, record.ErrBadSignature, func(g *ledgertest.Registry, l *ledger.Ledger) {
		claim, thief := g.Claims(0, 1, 1)[0], record.GenerateKey()
		content := claim.Next()
		content.Owner = record.Sole(thief.Public())
		stolen, err := content.Sign(g.ID(), nil, thief)
		g.Must(err)
		g.Commit(l, claim, stolen)
	})
	try("another shard's name", 2, cert.ErrInvalid, func(g *ledgertest.Registry, l *ledger.Ledger) {
		g.Commit(l, g.Claims(0, 20, 1)...)
	})
	try("unlawful roster", 1, roster.ErrBadRoster, func(g *ledgertest.Registry, l *ledger.Ledger) {
		content := g.Roster().Record.Next()
		content.Owner.Threshold = 1
		change, err := content.Sign(g.ID(), g.Roster().Record, g.OfflineKeys...)
		g.Must(err)
		g.Commit(l, change)
	})
	tamper := func(before, after func(*cert.Checkpoint)) func(*ledgertest.Registry, *ledger.Ledger) {
		return func(g *ledgertest.Registry, l *ledger.Ledger) {
			u, err := l.Prepare(g.Claims(0, 1, 1))
			g.Must(err)
			before(&u.Checkpoint)
			certificate := g.Certify(&u.Checkpoint)
			after(&u.Checkpoint)
			g.Must(l.Commit(u, certificate))
		}
	}
	leave := func(*cert.Checkpoint) {}
	try("root of names", 1, cert.ErrInvalid, tamper(func(k *cert.Checkpoint) { k.Root[0]++ }, leave))
	try("root of pages", 1, ledger.ErrCorrupt, tamper(func(k *cert.Checkpoint) { k.LogRoot[0]++ }, leave))
	try("certificate", 1, cert.ErrInvalid, tamper(leave, func(k *cert.Checkpoint) { k.Prev[0]++ }))
}

// A server answers for a ledger.
type server struct {
	ledger  *ledger.Ledger
	replies chan wire.Message
	closed  context.Context
	close   context.CancelFunc
}

func (s *server) Send(m wire.Message) {
	switch m := m.(type) {
	case *wire.GetRosters:
		s.replies <- &wire.Rosters{ID: m.ID}
	case *wire.GetStatus:
		s.replies <- &wire.Status{ID: m.ID, State: wire.Live}
	case *wire.Follow:
		s.replies <- &wire.Checkpoint{Certified: s.ledger.Checkpoint()}
	case *wire.GetPages:
		s.replies <- s.ledger.Pages(m)
	}
}

func (s *server) Recv() (wire.Message, error) {
	select {
	case m := <-s.replies:
		return m, nil
	case <-s.closed.Done():
		return nil, net.ErrClosed
	}
}

func (s *server) Close() error           { s.close(); return nil }
func (*server) Remote() transport.Remote { return transport.Remote{} }

func TestRunning(t *testing.T) {
	g := ledgertest.New(t, 1)
	audit := func(ledgers ...*ledger.Ledger) (Report, error) {
		return Memory(nil).running(t.Context(), g.Verifier, 0, nil, func(ctx context.Context, seat int) (transport.Conn, error) {
			if seat >= len(ledgers) {
				return nil, net.ErrClosed
			}
			s := &server{ledger: ledgers[seat], replies: make(chan wire.Message, 64)}
			s.closed, s.close = context.WithCancel(ctx)
			return s, nil
		})
	}
	behind, current, forked := g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory())
	g.Commit(current, g.Claims(0, 500, 4000)...)
	g.Commit(forked)
	if report, err := audit(behind, current); err != nil || report.Records != 500 {
		t.Errorf("%+v, %v", report, err)
	}
	if _, err := audit(current, forked); !errors.Is(err, cert.ErrInvalid) {
		t.Error("missed a fork:", err)
	}
	// Idle checkpoints give the two sides of the fork different numbers.
	g.Commit(forked, g.Claims(500, 1000, 4000)...)
	for range 3 {
		if _, err := audit(forked, current); !errors.Is(err, cert.ErrInvalid) {
			t.Errorf("missed a fork at checkpoint %d: %v", forked.Checkpoint().Number, err)
		}
		g.Commit(forked)
	}
	g.Must(ledgertest.Copy(behind, current, current.Checkpoint()))
	for range 3 {
		k := g.Commit(current)
		if report, err := audit(behind, current); err != nil || report.Checkpoint.Number != k.Number {
			t.Errorf("at idle checkpoint %d: %v", k.Number, err)
		}
	}
	if _, err := audit(); !errors.Is(err, ErrUnreachable) {
		t.Error(err)
	}
}

func TestOnlyClaimsMayBeSignedForTheEnrolmentID(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	claims, im := g.Claims(0, 3, 1), ledger.NewImport(fs, 0)
	early := g.Next(claims[1])
	g.Must(im.Add(claims...))
	start, err := im.Finish()
	g.Must(err)
	g.Verifier = cert.NewVerifier(&roster.Genesis{Roster: g.Roster(), Imported: []record.Digest{start.Digest()}})
	l := g.Open(fs)
	g.Commit(l, append(g.Claims(3, 5, 1), g.Next(claims[0]))...)
	if _, err := Directory(t.Context(), fs, g.Verifier, nil, nil); err != nil {
		t.Fatal(err)
	}
	g.Commit(l, early)
	if _, err := Directory(t.Context(), fs, g.Verifier, nil, nil); !errors.Is(err, record.ErrBadSignature) {
		t.Errorf("an update that was signed for the enrolment id: %v", err)
	}
}

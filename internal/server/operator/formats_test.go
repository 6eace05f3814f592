package operator_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// A newer release has rewritten one file, and then whoever runs the server has gone back to this release.
func TestServerRefusesNewerFilesAndLeavesThemAlone(t *testing.T) {
	g, good := ledgertest.New(t, 1), faultfs.NewMemory()
	g.Must(operator.Init(good))
	g.Commit(g.Open(good), g.Claims(0, 3, 10)...)
	asOperator := func(ctx context.Context, fs disk.FS, l net.Listener) error {
		o, err := operator.New(operator.Config{Genesis: g.Genesis(), Key: g.Keys[0], FS: fs, Listener: l})
		if err != nil {
			return err
		}
		return o.Run(ctx)
	}
	asMirror := func(ctx context.Context, fs disk.FS, l net.Listener) error {
		return mirror.Run(ctx, mirror.Config{Genesis: g.Genesis(), FS: func(int) disk.FS { return fs }, Listener: l, Limits: admit.Default()})
	}
	refuses := func(serve func(context.Context, disk.FS, net.Listener) error, name string) {
		fs := good.Clone()
		fs.Put(name, "ark/v2\n\n"+fs.Contents()[name])
		before := fs.Contents()
		l, err := net.Listen("tcp", "127.0.0.1:0")
		g.Must(err)
		defer l.Close()
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		if err := serve(ctx, fs, l); !errors.Is(err, disk.ErrUnknownFormat) || !maps.Equal(fs.Contents(), before) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, name := range []string{"ledger-pages", "ledger-checkpoint", "rosters"} {
		refuses(asOperator, name)
		refuses(asMirror, name)
	}
	refuses(asOperator, "wal-0000000000000000")
	refuses(asOperator, "evidence")
}

// A build that speaks protocol version 2 would call its peers liars for their scoped signatures, and would leave the rollback guard to go out of date.
// It reads the file of evidence at every start, in version 2.
func TestADirectoryThatHasRunUnderThisBuildIsRefusedByAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		c.Stop(0)
		earlier := disk.Format{Kind: "evidence", Version: 2}
		if _, err := earlier.Read(c.Disks[0][0], codec.Func(func(*codec.Codec) {})); !errors.Is(err, disk.ErrUnknownFormat) || !strings.Contains(err.Error(), "version 3") {
			t.Error("an earlier build would start on it:", err)
		}
	})
}

// A damaged file of rosters shows that there has been a change, and stops the operator. So there must be no such file before the first.
func TestAnOperatorOfTheFirstRosterStartsThoughItsSmallFilesAreDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{Guards: true})
		c.Stop(0)
		for name := range c.Disks[0][0].Contents() {
			if name == "rosters" || name == "evidence" {
				c.Disks[0][0].Flip(name, 30)
			}
		}
		c.Restart(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := c.AwaitLive(ctx); err != nil {
			t.Error(err)
		}
	})
}

// A newer client sends a type of message that this release lacks, and then a GetRosters with one more field.
func TestServersAnswerANewerClient(t *testing.T) {
	c := inproc.Start(t, inproc.Options{Mirrors: 1})
	id := c.Genesis.ID()
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{fmt.Sprintf("ark/%d/%x/0", wire.Version+1, id[:8]), fmt.Sprintf("ark/%d/%x/0", wire.Version, id[:8])}}
	request, _ := wire.Append(nil, &wire.GetRosters{ID: 7})
	reply, _ := wire.Append(nil, &wire.Rosters{ID: 7})
	framed := func(m ...byte) []byte { return append([]byte{0, 0, 0, byte(len(m))}, m...) }
	for _, addr := range []string{c.Genesis.Roster.Operators[0].Addrs[0], c.Genesis.Mirrors[0]} {
		conn, err := tls.Dial("tcp", addr, config)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.Write(slices.Concat(framed(255, 1, 2), framed(append(request, 3)...)))
		got := make([]byte, len(framed(reply...)))
		if _, err := io.ReadFull(conn, got); err != nil || !slices.Equal(got, framed(reply...)) {
			t.Errorf("%s: got %x, %v", addr, got, err)
		}
	}
}

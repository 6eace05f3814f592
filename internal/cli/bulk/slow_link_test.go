package bulk

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const packetBytes = 1500

// A slowConn shares a link each way with others.
type slowConn struct {
	net.Conn
	up, down *rate.Limiter
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), packetBytes)])
	time.Sleep(c.down.ReserveN(time.Now(), n).Delay())
	return n, err
}

func (c slowConn) Write(p []byte) (int, error) {
	for packet := range slices.Chunk(p, packetBytes) {
		time.Sleep(c.up.ReserveN(time.Now(), len(packet)).Delay())
		if _, err := c.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// overSlowLink returns a function that runs a command in a new home, with a new client each time. It reaches only the first shard.
func overSlowLink(t *testing.T, cluster *inproc.Cluster, kbits rate.Limit) func(want exit.Code, args ...string) string {
	dir := t.TempDir()
	genesis := filepath.Join(dir, "genesis.json")
	clitest.Must(0, files.WriteJSON(files.Create, genesis, cluster.Genesis))
	clitest.Must(keyfile.Generate(filepath.Join(dir, "owner.key")))
	up, down := rate.NewLimiter(kbits*1000/8, packetBytes), rate.NewLimiter(kbits*1000/8, packetBytes)
	return func(want exit.Code, args ...string) string {
		var results strings.Builder
		h := &home.Home{Shell: &shell.Shell{Stdout: &results, Stderr: io.Discard}}
		h.Client = cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if slices.ContainsFunc(cluster.Genesis.Roster.Operators, func(o roster.Operator) bool { return slices.Index(o.Addrs, addr) > 0 }) {
				return nil, net.ErrClosed
			}
			conn, err := cluster.Dial(ctx, addr)
			return slowConn{conn, up, down}, err
		}})
		root, began := clitest.Root(h), time.Now()
		root.SetArgs(append(args, "--home", dir, "--genesis", genesis))
		err := root.ExecuteContext(t.Context())
		h.Files(h.Client.Verifier()).Close()
		if t.Log(args[:2], time.Since(began)); err != nil && exit.Of(err) != want {
			t.Fatal(err)
		}
		return results.String()
	}
}

func TestALargeJobCrossesASlowLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ark, path := overSlowLink(t, inproc.StartSimulated(t, inproc.Options{}), 1000), filepath.Join(t.TempDir(), "in.csv")
		for _, verb := range []string{"claim", "set"} {
			sheet := []byte("name,data\n")
			for i := range 5000 {
				sheet = fmt.Appendf(sheet, "name%d,; %s\n", i, verb)
			}
			clitest.Must(0, os.WriteFile(path, sheet, 0o600))
			ark(exit.OK, "bulk", verb, path)
		}
	})
}

func TestAShardThatIsDownHoldsUpNoRowOfAnother(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ark, path := overSlowLink(t, inproc.StartSimulated(t, inproc.Options{Shards: 2}), 1000), filepath.Join(t.TempDir(), "in.csv")
		sheet, live := "", 0
		for i := range 4000 {
			name := fmt.Sprintf("name%d.ark", i)
			sheet, live = sheet+name+"\n", live+1-record.HashName(name).Shard(2)
		}
		clitest.Must(0, os.WriteFile(path, []byte(sheet), 0o600))
		if saved := strings.Count(ark(exit.Unknown, "bulk", "claim", path), ",saved,"); saved != live {
			t.Errorf("%d of the live shard's %d rows are saved", saved, live)
		}
	})
}

func showALongChain(t *testing.T, operators, changes int) {
	synctest.Test(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{Operators: operators})
		c := cluster.Client()
		for range changes {
			present := c.Verifier().Roster().Record
			clitest.Must(c.ChangeRoster(t.Context(), clitest.Must(present.Next().Sign(cluster.Genesis.ID(), present, cluster.OfflineKeys...))))
		}
		time.Sleep(5 * time.Second)
		overSlowLink(t, cluster, 64)(exit.OK, "roster", "show", "--timeout", "10m")
	})
}

func TestACommandWaitsForALongChainOfRosters(t *testing.T) {
	t.Parallel()
	showALongChain(t, 4, 20)
}

func TestThirteenCopiesOfALongChainCrossASlowLink(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "chain-from-every-seat", "cannot read the roster")
	showALongChain(t, 13, 12)
}

package bulk

import (
	"context"
	"fmt"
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
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/files"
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

func TestALargeJobCrossesASlowLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rows, bytesPerSecond = 5000, 125_000
		cluster, dir := inproc.StartSimulated(t, inproc.Options{}), t.TempDir()
		clitest.Must(0, files.WriteJSON(files.Create, filepath.Join(dir, "genesis.json"), cluster.Genesis))
		clitest.Must(keyfile.Generate(filepath.Join(dir, "owner.key")))
		up, down := rate.NewLimiter(bytesPerSecond, packetBytes), rate.NewLimiter(bytesPerSecond, packetBytes)
		for _, verb := range []string{"claim", "set"} {
			var sheet, results, notes strings.Builder
			for i := range rows {
				fmt.Fprintf(&sheet, "name%d,; %s\n", i, verb)
			}
			path := filepath.Join(dir, "in.csv")
			clitest.Must(0, os.WriteFile(path, []byte("name,data\n"+sheet.String()), 0o600))
			h := &home.Home{Shell: &shell.Shell{Stdout: &results, Stderr: &notes}}
			h.Client = cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := cluster.Dial(ctx, addr)
				return slowConn{conn, up, down}, err
			}})
			root, began := clitest.Root(h), time.Now()
			root.SetArgs([]string{"bulk", verb, path, "--home", dir, "--genesis", filepath.Join(dir, "genesis.json")})
			err := root.ExecuteContext(t.Context())
			h.Files(h.Client.Verifier()).Close()
			if t.Logf("%s: %d saved in %v", verb, strings.Count(results.String(), ",saved,"), time.Since(began)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

package bulk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/record"
)

// BenchmarkCommandsAndLibrary is for the table in docs/bulk.md. It times the ark on the PATH, and the same job through package client with
// nothing stored, against the registry in $ARK_GENESIS, such as that of "arklab up". Give it -benchtime 1x.
func BenchmarkCommandsAndLibrary(b *testing.B) {
	if os.Getenv("ARK_GENESIS") == "" {
		b.Skip("there is no $ARK_GENESIS")
	}
	for _, size := range []int{1, 10_000, 100_000} {
		b.Run(fmt.Sprint("library/", size), func(b *testing.B) { timeLibrary(b, newNames(size)) })
		b.Run(fmt.Sprint("commands/", size), func(b *testing.B) { timeCommands(b, newNames(size)) })
	}
}

const firstServers, secondServers = "@ NS a.example.com.\n@ NS b.example.com.", "@ NS a.example.net.\n@ NS b.example.net."

func newNames(size int) (names []string) {
	stem := strings.ToLower(rand.Text()[:8])
	for i := range size {
		names = append(names, fmt.Sprintf("%s%d.ark", stem, i))
	}
	return names
}

// timeStep rests first, so that the servers' budgets for this address are full, and the last step's writes are in a checkpoint.
func timeStep(b *testing.B, step string, do func() error) {
	time.Sleep(2 * time.Second)
	began := time.Now()
	if err := do(); err != nil {
		b.Fatalf("%s: %.2000v", step, err)
	}
	b.ReportMetric(time.Since(began).Seconds(), "s/"+step)
}

func timeCommands(b *testing.B, names []string) {
	dir := b.TempDir()
	ark := func(args ...string) func() error {
		return func() error {
			var said strings.Builder
			cmd := exec.Command("ark", append([]string{"--home", dir}, args...)...)
			if cmd.Dir, cmd.Stderr = dir, &said; cmd.Run() != nil {
				return errors.New(said.String())
			}
			return nil
		}
	}
	for file, data := range map[string]string{"first.csv": firstServers, "second.csv": secondServers} {
		cell := `,"` + data + "\"\n"
		clitest.Must(0, os.WriteFile(filepath.Join(dir, file), []byte("name,data\n"+strings.Join(names, cell)+cell), 0o600))
	}
	clitest.Must(0, os.WriteFile(filepath.Join(dir, "names"), []byte(strings.Join(names, "\n")), 0o600))
	clitest.Must(0, errors.Join(ark("keygen")(), ark("keygen", "next.key")()))
	timeStep(b, "claim", ark("bulk", "claim", "first.csv"))
	timeStep(b, "lookup", ark("bulk", "lookup", "names"))
	timeStep(b, "set", ark("bulk", "set", "second.csv"))
	timeStep(b, "transfer", ark("bulk", "transfer", "names", "--to", "next.pub", "--yes"))
	timeStep(b, "list", ark("list"))
	timeStep(b, "renew", ark("renew"))
	timeStep(b, "set-one", ark("set", names[0], "@ A 192.0.2.1", "--key", "next.key"))
	timeStep(b, "lookup-elsewhere", ark("bulk", "lookup", "names", "--home", b.TempDir()))
	timeStep(b, "transfer-elsewhere", ark("bulk", "transfer", "names", "--to", "owner.pub", "--key", "next.key", "--yes", "--home", b.TempDir()))
}

func timeLibrary(b *testing.B, names []string) {
	genesis, ctx := clitest.Must(home.ReadRegistry(os.Getenv("ARK_GENESIS"))).Genesis(), b.Context()
	key, next, read := record.GenerateKey(), record.GenerateKey(), make([]*record.Record, len(names))
	step := func(name string, write func(c *client.Client, i int) (*client.Outcome, error)) {
		timeStep(b, name, func() error {
			c := clitest.Must(client.Dial(ctx, client.Config{Genesis: genesis, Memory: client.NoMemory}))
			defer c.Close()
			var errs []error
			if name != "claim" {
				read, errs = c.LookupAll(ctx, names, 0)
			}
			if err := errors.Join(errs...); err != nil || write == nil {
				return err
			}
			var all errgroup.Group
			all.SetLimit(window)
			for i := range names {
				all.Go(func() error { _, err := write(c, i); return err })
			}
			return all.Wait()
		})
	}
	step("claim", func(c *client.Client, i int) (*client.Outcome, error) {
		return c.Claim(ctx, names[i], record.Sole(key.Public()), []byte(firstServers), key)
	})
	step("lookup", nil)
	step("set", func(c *client.Client, i int) (*client.Outcome, error) {
		return c.Set(ctx, read[i], []byte(secondServers), key)
	})
	step("transfer", func(c *client.Client, i int) (*client.Outcome, error) {
		return c.Transfer(ctx, read[i], record.Sole(next.Public()), key)
	})
}

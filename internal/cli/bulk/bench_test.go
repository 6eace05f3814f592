package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"flag"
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
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// BenchmarkRegistrar is for the table in docs/performance.md, and workloads/registrar.sh runs it. It times the ark on the PATH, and the same
// jobs through the libraries, against the registry in $ARK_GENESIS. Give it -benchtime 1x.
func BenchmarkRegistrar(b *testing.B) {
	if os.Getenv("ARK_GENESIS") == "" {
		b.Skip("there is no $ARK_GENESIS")
	}
	b.Run("writes", func(b *testing.B) { timeWrites(newPortfolio(b)) })
	b.Run("reads", func(b *testing.B) { timeReads(newPortfolio(b)) })
	b.Run("manager", func(b *testing.B) { timeManager(newPortfolio(b)) })
	b.Run("go", func(b *testing.B) { timeLibrary(b, newNames(*size)) })
	b.Run("libraries", func(b *testing.B) { timeOtherLibraries(newPortfolio(b)) })
}

var size = flag.Int("names", 10_000, "how many names BenchmarkRegistrar gives each job")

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

// A portfolio is a home whose key has claimed some names. It has them in the file "names", and as many free ones in "free".
type portfolio struct {
	*testing.B
	home  string
	names []string
}

func newPortfolio(b *testing.B) portfolio {
	p := portfolio{b, b.TempDir(), newNames(*size)}
	withData := func(data string) string {
		cell := `,"` + data + "\"\n"
		return "name,data\n" + strings.Join(p.names, cell) + cell
	}
	for file, text := range map[string]string{
		"first.csv": withData(firstServers), "second.csv": withData(secondServers),
		"names": strings.Join(p.names, "\n"), "free": strings.Join(newNames(*size), "\n"),
	} {
		clitest.Must(0, os.WriteFile(filepath.Join(p.home, file), []byte(text), 0o600))
	}
	clitest.Must(0, errors.Join(p.command("ark", "keygen").Run(), p.command("ark", "keygen", "next.key").Run()))
	p.time("claim", "ark", "bulk", "claim", "first.csv")
	return p
}

func (p portfolio) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(p.Context(), program, args...)
	cmd.Dir, cmd.Env = p.home, append(os.Environ(), "ARK_HOME="+p.home)
	return cmd
}

// time runs a program, which must succeed, and print a line for each name.
func (p portfolio) time(step, program string, args ...string) {
	timeStep(p.B, step, func() error {
		var said strings.Builder
		cmd := p.command(program, args...)
		cmd.Stderr = &said
		if out, err := cmd.Output(); err != nil || bytes.Count(out, []byte(".ark")) != len(p.names) {
			return fmt.Errorf("%d names are printed (%v): %s", bytes.Count(out, []byte(".ark")), err, &said)
		}
		return nil
	})
}

func timeWrites(p portfolio) {
	p.time("set", "ark", "bulk", "set", "second.csv")
	p.time("transfer", "ark", "bulk", "transfer", "names", "--to", "next.pub", "--yes")
}

// timeManager gives every name the same manager.
func timeManager(p portfolio) {
	plan := newNames(1)[0]
	clitest.Must(0, p.command("ark", "claim", plan, firstServers).Run())
	cell := "," + string(zone.WithInclude(nil, zone.Include{Name: plan, Since: 1}))
	clitest.Must(0, os.WriteFile(filepath.Join(p.home, "managed.csv"), []byte("name,data\n"+strings.Join(p.names, cell)+cell), 0o600))
	timeStep(p.B, "include", p.command("ark", "bulk", "set", "managed.csv").Run)
}

// timeReads takes each job three times in turn, since these are short enough to vary. It needs a mirror with an index of keys in $OWN_MIRROR.
func timeReads(p portfolio) {
	for _, run := range []string{"-1", "-2", "-3"} {
		timeWithClient(p.B, "go-lookup"+run, func(c *client.Client) error {
			_, errs := c.LookupAll(p.Context(), p.names, 0)
			return errors.Join(errs...)
		})
		p.time("lookup"+run, "ark", "bulk", "lookup", "names")
		timeWithClient(p.B, "go-lookup-privately"+run, func(c *client.Client) error {
			_, errs := c.LookupAllPrivately(p.Context(), p.names, 0)
			return errors.Join(errs...)
		})
		p.time("lookup-elsewhere"+run, "ark", "bulk", "lookup", "names", "--home", p.TempDir())
		p.time("list"+run, "ark", "list")
		p.time("list-key"+run, "ark", "list", "--quick", "--key", "owner.pub", "--mirror", os.Getenv("OWN_MIRROR"), "--home", p.TempDir())
		p.time("available"+run, "ark", "available", "--file", "free")
	}
	timeFeed(p)
}

// timeFeed times the start of "ark watch", and then one change from its command to its report.
func timeFeed(p portfolio) {
	watch := p.command("ark", "watch", "--every", "250ms")
	lines := bufio.NewScanner(clitest.Must(watch.StdoutPipe()))
	watch.Stderr = watch.Stdout
	await := func(text string) error {
		for lines.Scan() {
			if strings.Contains(lines.Text(), text) {
				return nil
			}
		}
		return errors.New("ark watch has ended")
	}
	timeStep(p.B, "watch-start", func() error { return cmp.Or(watch.Start(), await("watching")) })
	defer watch.Wait()
	defer watch.Process.Kill()
	timeStep(p.B, "watch-change", func() error {
		clitest.Must(0, p.command("ark", "set", p.names[0], "@ A 192.0.2.1").Run())
		return await(p.names[0])
	})
}

// timeOtherLibraries needs the HTTP API of a mirror in $OWN_GATEWAY.
func timeOtherLibraries(p portfolio) {
	root := clitest.Must(filepath.Abs("../../.."))
	const javaScript = `const [root, reveal] = process.argv.slice(1), { readFileSync } = await import('node:fs');
		const { Verifier } = await import(root + '/js/src/index.js'), { Client } = await import(root + '/js/owner/index.js');
		const client = new Client({ verifier: new Verifier(readFileSync(process.env.ARK_GENESIS, 'utf8')), gateway: process.env.OWN_GATEWAY });
		const found = await client.lookupAll(readFileSync('names', 'utf8').split('\n'), { reveal: Boolean(reveal) });
		console.log(found.map(({ name }) => name).join('\n'));`
	const python = `import os, sys; sys.path.insert(0, sys.argv[1] + "/python"); from arkverify import Client
found = Client(os.environ["ARK_GENESIS"]).lookup_all(open("names").read().split(), reveal=bool(sys.argv[2]))
print("\n".join(record.name for record in found))`
	for _, reveal := range []string{"", "-reveal"} {
		p.time("javascript"+reveal, "node", "--input-type=module", "-e", javaScript, "--", root, reveal)
		p.time("python"+reveal, cmp.Or(os.Getenv("PYTHON"), "python3"), "-B", "-c", python, root, reveal)
	}
}

// timeWithClient includes the time that a new Client takes to connect.
func timeWithClient(b *testing.B, step string, do func(*client.Client) error) {
	genesis := clitest.Must(home.ReadRegistry(os.Getenv("ARK_GENESIS"))).Genesis()
	timeStep(b, step, func() error {
		c := clitest.Must(client.Dial(b.Context(), client.Config{Genesis: genesis, Memory: client.NoMemory}))
		defer c.Close()
		return do(c)
	})
}

func timeLibrary(b *testing.B, names []string) {
	ctx := b.Context()
	key, next, read := record.GenerateKey(), record.GenerateKey(), make([]*record.Record, len(names))
	step := func(name string, write func(c *client.Client, i int) (*client.Outcome, error)) {
		timeWithClient(b, name, func(c *client.Client) error {
			var errs []error
			if name != "claim" {
				read, errs = c.LookupAll(ctx, names, 0)
			}
			if err := errors.Join(errs...); err != nil {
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
	step("set", func(c *client.Client, i int) (*client.Outcome, error) {
		return c.Set(ctx, read[i], []byte(secondServers), key)
	})
	step("transfer", func(c *client.Client, i int) (*client.Outcome, error) {
		return c.Transfer(ctx, read[i], record.Sole(next.Public()), key)
	})
}

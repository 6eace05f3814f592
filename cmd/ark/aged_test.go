//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An agedRegistry is real operators, whose import stands in for years of updates.
type agedRegistry struct {
	testing.TB
	dir, imported, memory string
	genesis               *roster.Genesis
	seats                 []*agedSeat
}

type agedSeat struct {
	rig.Node
	*agedRegistry
	number        int
	listen, admin string
}

// An age says what an import holds. Every second name has only one version, and the others have the rest. A later version
// would have to be signed for an id that is a hash of it, so none is signed. Only an audit or a history would notice.
type age struct {
	names, versions, dataBytes int
	// pageEach gives each record a page, so that few bytes make many segments.
	pageEach bool
}

var agedOwner = record.KeyFromSeed([32]byte{7})

func agedName(i int) string { return fmt.Sprintf("aged-%d.ark", i) }

// newAgedRegistry founds a registry whose import is in a directory, and makes that unless it is there. It starts nothing.
func newAgedRegistry(t testing.TB, imported string, seats int, a age) *agedRegistry {
	dir := t.TempDir()
	r := &agedRegistry{TB: t, dir: dir, imported: imported, memory: clitest.Must(os.MkdirTemp("/dev/shm", "ark-test-"))}
	t.Cleanup(func() { rig.Kill(r.seats...); os.RemoveAll(r.memory) })
	port, release, err := reservePorts()
	clitest.Must(0, err)
	t.Cleanup(release)
	var operators []roster.Operator
	for seat := range seats {
		address := func(i int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port+2*seat+i)) }
		s := &agedSeat{agedRegistry: r, number: seat, listen: address(0), admin: address(1)}
		key, offline := clitest.Must(keyfile.Generate(s.path("key"))), record.KeyFromSeed([32]byte{1, byte(seat)})
		r.seats, operators = append(r.seats, s), append(operators, rig.Operator(seat, "CH", key, offline, []string{s.listen}))
	}
	r.genesis = &roster.Genesis{Roster: clitest.Must(roster.New("aged", operators))}
	r.genesis.Imported = []record.Digest{r.importAll(a)}
	clitest.Must(0, os.WriteFile(filepath.Join(dir, "genesis.json"), clitest.Must(json.Marshal(r.genesis)), 0o600))
	return r
}

func (r *agedRegistry) importAll(a age) record.Digest {
	dir := clitest.Must(disk.OpenDir(r.imported))
	defer dir.Close()
	if text := clitest.Must(disk.ReadFile(dir, "digest")); text != nil {
		return record.Digest(text)
	}
	im, digests := ledger.NewImport(dir, 0), make([]record.Digest, a.names)
	next := func(i int, version uint64) *record.Record {
		content := record.Content{Name: agedName(i), Version: version, Prev: digests[i], Owner: record.Sole(agedOwner.Public())}
		content.Data = slices.Repeat([]byte{';'}, a.dataBytes)
		made := clitest.Must(content.With([]record.OwnerSignature{{}}))
		digests[i] = made.Digest()
		return made
	}
	const chunk = 1 << 16
	for version, step, left := uint64(1), 1, a.versions; left > 0; version, step = version+1, 2 {
		for first := 0; first < a.names && left > 0; first += chunk * step {
			records := make([]*record.Record, min(chunk, (a.names-first)/step, left))
			parallel.For(len(records), true, func(i int) { records[i] = next(first+i*step, version) })
			if left -= len(records); !a.pageEach {
				clitest.Must(0, im.Add(records...))
				continue
			}
			for _, r := range records {
				clitest.Must(0, im.Add(r))
				im.EndPage()
			}
		}
	}
	digest := new(clitest.Must(im.Finish())).Digest()
	clitest.Must(0, disk.WriteFile(dir, "digest", digest[:]))
	return digest
}

func (s *agedSeat) path(what string) string {
	return filepath.Join(s.dir, fmt.Sprint(what, "-", s.number))
}

// configure writes the seat's configuration, with some more lines at its top level.
func (s *agedSeat) configure(catchUpBytes float64, more string) {
	text := fmt.Sprintf("genesis = 'genesis.json'\nkey = %q\ndata = %q\nlisten = %q\nadmin = %q\n%s\n[limits]\ncatch_up_bytes = %.1f\n",
		s.path("key"), s.path("data"), s.listen, s.admin, more, catchUpBytes)
	clitest.Must(0, os.WriteFile(s.path("config"), []byte(text), 0o600))
}

func (r *agedRegistry) ark(args ...string) *exec.Cmd {
	cmd := exec.Command("ark", args...)
	cmd.Env = append(os.Environ(), "ARK_RUNTIME_DIR="+r.memory, "HOME="+r.dir, "ARK_GENESIS="+filepath.Join(r.dir, "genesis.json"))
	return cmd
}

// prepare runs "init", and puts the import's files in the data directory with copyFile.
func (s *agedSeat) prepare(copyFile func(from, to string) error) {
	clitest.Must(0, rig.Run(s.ark("operator", "init", "--config", s.path("config"))))
	for _, from := range clitest.Must(filepath.Glob(filepath.Join(s.imported, "ledger-*"))) {
		clitest.Must(0, copyFile(from, filepath.Join(s.path("data"), filepath.Base(from))))
	}
}

func (s *agedSeat) start() {
	clitest.Must(0, s.Start(s.ark("operator", "run", "--config", s.path("config")), s.path("log"), func(p *child.Process) {
		if err := p.Crash(); err != nil {
			s.Errorf("operator %d: %v", s.number, err)
		}
	}))
}

func (s *agedSeat) wipe() {
	rig.Kill(s)
	clitest.Must(0, os.RemoveAll(s.path("data")))
}

// metric returns one of the operator's figures, or -1 if it does not answer.
func (s *agedSeat) metric(name string) float64 {
	response, err := http.Get("http://" + s.admin + "/metrics")
	if err != nil {
		return -1
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	text = []byte(strings.NewReplacer(`{shard="0"}`, "", `shard="0",`, "").Replace(string(text)))
	found := regexp.MustCompile(`(?m)^ark_operator_` + regexp.QuoteMeta(name) + ` (.*)$`).FindSubmatch(text)
	if found == nil {
		return -1
	}
	return clitest.Must(strconv.ParseFloat(string(found[1]), 64))
}

func (s *agedSeat) votes() bool {
	return s.metric(`state{state="live"}`) == 1 && s.metric("memory_lost") == 0
}

// await returns how long it took until something was so. It looks at intervals.
func (s *agedSeat) await(what string, every time.Duration, isSo func() bool) time.Duration {
	s.Helper()
	began := time.Now()
	for ; !isSo(); time.Sleep(every) {
		if time.Since(began) > 5*time.Minute || s.Failed() {
			log, _ := os.ReadFile(s.path("log"))
			s.Fatalf("operator %d: waited in vain until %s. Its log ends:\n%s", s.number, what, log[max(0, len(log)-3000):])
		}
	}
	return time.Since(began)
}

func (s *agedSeat) awaitVotes() time.Duration {
	return s.await("it votes", 20*time.Millisecond, s.votes)
}

// files returns those that match a pattern in one of the seat's directories.
func (s *agedSeat) files(dir, pattern string) []string {
	return clitest.Must(filepath.Glob(filepath.Join(s.path(dir), pattern)))
}

func (r *agedRegistry) client() *client.Client {
	c := clitest.Must(client.Dial(r.Context(), client.Config{Genesis: r.genesis, Memory: client.NoMemory, Reveal: true}))
	r.Cleanup(func() { c.Close() })
	return c
}

// keepWriting has so many owners update one imported name after another. Stop returns each name's last saved record.
func (r *agedRegistry) keepWriting(owners, names int) (stop func() map[string]*record.Record) {
	var writers sync.WaitGroup
	var mu sync.Mutex
	c, saved := r.client(), map[string]*record.Record{}
	ctx, cancel := context.WithCancel(r.Context())
	for owner := range owners {
		writers.Go(func() {
			for i := owner; ctx.Err() == nil; i += owners {
				time.Sleep(20 * time.Millisecond)
				found, err := c.Lookup(ctx, agedName(i%names))
				if err != nil {
					continue
				}
				if outcome, err := c.Set(ctx, found.Record, []byte("; later"), agedOwner); err == nil {
					mu.Lock()
					saved[found.Record.Name] = outcome.Certified.Record
					mu.Unlock()
				}
			}
		})
	}
	stop = func() map[string]*record.Record { cancel(); writers.Wait(); return saved }
	r.Cleanup(func() { stop() })
	return stop
}

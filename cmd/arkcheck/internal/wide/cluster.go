package wide

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	seats     = 13
	tolerated = 4
	cacheFor  = 2 * time.Second // of the second DNS gateway
	maxTTL    = 60
)

type role int

const (
	operator role = iota
	mirror
	gateway
)

// A node is one process, through all its lives.
type node struct {
	role        role
	name        string
	host, port  int
	seat, shard int // a mirror's seat is that of its city
	index       int // of a mirror or gateway
	lies, lab   bool
	relay       bool
	keyFile     string // an operator's, if not the seat's first
	prepared    bool
	mayExit     atomic.Bool
	process     atomic.Pointer[child.Process]
}

func (n *node) addr() string { return fmt.Sprintf("%s:%d", hostAddr(n.host), n.port) }
func (n *node) web() string  { return fmt.Sprintf("http://%s:8300", hostAddr(n.host)) }

// A cluster is the processes of one run. One goroutine at a time may harm it. A step that fails panics with a failure.
type cluster struct {
	*network
	plan
	dir, bin string
	rec      *recorder
	genesis  *roster.Genesis
	secrets  *workload.Workload

	operators         [seats][]*node // by seat, and then shard
	mirrors, gateways []*node
	retired           []*node
}

type failure struct{ error }

func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func get[T any](value T, err error) T { must(err); return value }

func (c *cluster) path(format string, args ...any) string {
	return filepath.Join(c.dir, fmt.Sprintf(format, args...))
}

func writeKey(path string, key record.PrivateKey) string {
	seed := key.Seed()
	der := get(x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:])))
	must(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600))
	return path
}

// found makes the genesis file, with the keys that arklab's liars derive from the seed.
func (c *cluster) found() {
	c.secrets = &workload.Workload{Seed: int64(c.seed)}
	var liars []any
	for i, seat := range c.liars {
		liars = append(liars, map[string]any{"operator": seat, "behaviours": strings.Split(c.lies[i%len(c.lies)], "+")})
	}
	must(os.WriteFile(c.path("workload.json"), get(json.Marshal(map[string]any{"name": "wide", "seed": c.seed, "liars": liars})), 0o644))
	list := make([]roster.Operator, seats)
	for seat := range seats {
		key, lies := c.secrets.Key("@operator", uint64(seat)), slices.Contains(c.liars, seat)
		list[seat] = roster.Operator{Name: fmt.Sprint("operator-", seat), Country: fmt.Sprintf("X%c", 'A'+seat), Key: key.Public(),
			SealingKey: roster.SealingKeyOf(key), OfflineKey: c.secrets.Key("@offline", uint64(seat)).Public()}
		file := writeKey(c.path("operator-%d.key", seat), key)
		for shard := range c.shards {
			n := &node{role: operator, name: fmt.Sprintf("operator-%d.%d", seat, shard), host: seat, port: 7400 + shard, seat: seat, shard: shard,
				lies: lies, lab: lies || c.lab, keyFile: file}
			c.operators[seat], list[seat].Addrs = append(c.operators[seat], n), append(list[seat].Addrs, n.addr())
		}
	}
	c.genesis = new(roster.Genesis)
	for i := range c.plan.mirrors {
		n := &node{role: mirror, name: fmt.Sprint("mirror-", i), host: seats + i, port: 7300, seat: i * seats / c.plan.mirrors, index: i}
		n.lies = slices.Contains(c.liars, n.seat) && (i+1 < c.plan.mirrors || len(honest(c.mirrors)) > 0) // HTTP needs one that is honest.
		n.lab, n.relay = n.lies, c.relays == "all" || c.relays == "half" && i%2 == 0
		if n.relay {
			list[n.seat].Relays = append(list[n.seat].Relays, n.addr())
		}
		c.mirrors, c.genesis.Mirrors = append(c.mirrors, n), append(c.genesis.Mirrors, n.addr())
	}
	for i := range 2 {
		c.gateways = append(c.gateways, &node{role: gateway, name: fmt.Sprint("dns-", i), host: seats + len(c.mirrors) + i, port: 5300, index: i})
	}
	rules := roster.DefaultRules()
	rules.ClaimBytes, rules.UpdateBytes = int(c.lanes*float64(rules.ClaimBytes)), int(c.lanes*float64(rules.UpdateBytes))
	c.genesis.Roster = get(roster.NewWithRules("wide", rules, list))
	must(os.WriteFile(c.path("genesis.json"), get(json.Marshal(c.genesis)), 0o644))
	for host := range seats + len(c.mirrors) + len(c.gateways) {
		must(c.plugIn(host))
	}
}

func (c *cluster) ofSeats(list ...int) (nodes []*node) {
	for _, seat := range list {
		nodes = append(nodes, c.operators[seat]...)
	}
	return nodes
}

func (c *cluster) allOperators() []*node { return slices.Concat(c.operators[:]...) }
func (c *cluster) all() []*node          { return slices.Concat(c.allOperators(), c.mirrors, c.gateways) }

func hostsOf(nodes []*node) (hosts []int) {
	for _, n := range nodes {
		hosts = append(hosts, n.host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func honest(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.lies })
}

func (c *cluster) command(words ...string) *exec.Cmd {
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Dir, cmd.Env = c.dir, append(os.Environ(), "GOMAXPROCS=2", "ARK_GENESIS="+c.path("genesis.json"), "ARK_HOME="+c.path("home"))
	return cmd
}

func (c *cluster) ark(args ...string) *exec.Cmd {
	return c.command(append([]string{filepath.Join(c.bin, "ark")}, args...)...)
}

func (c *cluster) do(cmd *exec.Cmd) {
	if out, err := cmd.CombinedOutput(); err != nil {
		must(fmt.Errorf("%v: %w: %s", cmd.Args, err, out))
	}
}

func (c *cluster) configure(n *node) string {
	text := fmt.Sprintf("genesis = \"genesis.json\"\nkey = %q\ndata = %q\nshard = %d\nlisten = %q\nadmin = \":%d\"\n", n.keyFile, "data-"+n.name, n.shard, n.addr(), n.port+2000)
	must(os.WriteFile(c.path("%s.toml", n.name), []byte(text), 0o644))
	return c.path("%s.toml", n.name)
}

// words returns a node's command, and does first what the documents say is to be done before it.
func (c *cluster) words(n *node) []string {
	ark, arklab, data := filepath.Join(c.bin, "ark"), filepath.Join(c.bin, "arklab"), "data-"+n.name
	first := !n.prepared
	n.prepared = true
	switch {
	case n.role == operator && n.lab:
		return []string{arklab, "node", "workload.json", "--seat", fmt.Sprint(n.seat), "--shard", fmt.Sprint(n.shard), "--dir", data,
			"--listen", n.addr(), "--key", n.keyFile, "--wan=" + c.wan, fmt.Sprint("--init=", first)}
	case n.role == operator:
		if first {
			c.do(c.ark("operator", "init", "--config", c.configure(n)))
		}
		return []string{ark, "operator", "run", "--config", c.configure(n)}
	case n.role == mirror && n.lab:
		return []string{arklab, "mirror", "workload.json", "--index", fmt.Sprint(n.index), "--dir", data}
	case n.role == gateway:
		return []string{ark, "dns", "--listen", n.addr(), "--clients", "10.0.0.0/8", "--admin", fmt.Sprint(":", n.port+2000), "--home", c.path("%s", data),
			"--cache", (time.Duration(n.index) * cacheFor).String()}
	}
	words := []string{ark, "mirror", "--data", data, "--listen", n.addr(), "--http", ":8300", "--admin", fmt.Sprint(":", n.port+2000), "--home", c.path("%s/home", data)}
	if n.index%2 == 1 {
		words = append(words, "--upstream", c.mirrors[n.index-1].addr())
	}
	if n.relay {
		key := c.secrets.Key("@mirror", uint64(n.index))
		c.do(c.ark("operator", "certify", "--config", c.configure(c.operators[n.seat][0]), "--mirror-key", key.Public().Checksummed(), "--addr", n.addr(), "--out", n.name+".warrant"))
		words = append(words, "--key", writeKey(c.path("%s.key", n.name), key), "--warrant", n.name+".warrant")
	}
	return words
}

func (c *cluster) log(n *node) string { return c.path("%s.log", n.name) }

func processes(nodes []*node) (list []*child.Process) {
	for _, n := range nodes {
		if p := n.process.Load(); p != nil {
			list = append(list, p)
		}
	}
	return list
}

// start starts the dead, and resumes the paused.
func (c *cluster) start(nodes ...*node) {
	child.Resume(processes(nodes)...)
	for _, n := range nodes {
		if n.process.Load() != nil {
			continue
		}
		p := get(child.Start(c.command(append(c.enter(n.host), c.words(n)...)...), c.log(n)))
		n.process.Store(p)
		go func() {
			err := p.Crash()
			c.rec.check(33, err == nil || n.mayExit.Load(), 0, "%s exited by itself: %v", n.name, err)
			n.process.CompareAndSwap(p, nil)
		}()
	}
}

func (c *cluster) pause(nodes ...*node) { child.Pause(processes(nodes)...) }

func (c *cluster) kill(nodes ...*node) {
	child.Kill(processes(nodes)...)
	for _, n := range nodes {
		n.process.Store(nil)
	}
}

func (c *cluster) stop(nodes ...*node) {
	child.Stop(30*time.Second, processes(nodes)...)
	c.kill(nodes...)
}

// powerCut kills whole hosts, without a word to those who are connected to them.
func (c *cluster) powerCut(nodes ...*node) {
	c.pause(nodes...)
	must(c.unplug(hostsOf(nodes)...))
	c.kill(nodes...)
	for _, host := range hostsOf(nodes) {
		must(c.replace(host))
	}
}

func (c *cluster) wipe(nodes ...*node) {
	c.kill(nodes...)
	for _, n := range nodes {
		must(os.RemoveAll(c.path("data-%s", n.name)))
		must(os.Mkdir(c.path("data-%s", n.name), 0o700))
	}
}

// snapshot copies disks as they are at one moment.
func (c *cluster) snapshot(nodes ...*node) {
	c.pause(nodes...)
	for _, n := range nodes {
		must(os.RemoveAll(c.path("old-%s", n.name)))
		c.do(exec.Command("cp", "-a", c.path("data-%s", n.name), c.path("old-%s", n.name)))
	}
	child.Resume(processes(nodes)...)
}

func (c *cluster) rollBack(nodes ...*node) {
	c.kill(nodes...)
	for _, n := range nodes {
		must(os.RemoveAll(c.path("data-%s", n.name)))
		c.do(exec.Command("cp", "-a", c.path("old-%s", n.name), c.path("data-%s", n.name)))
	}
}

var admin = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// ready asks a process itself, and not through the registry's protocol, whether it is live.
func (n *node) ready() bool {
	url := fmt.Sprintf("http://%s:%d/readyz", hostAddr(n.host), n.port+2000)
	if n.lab {
		url = fmt.Sprintf("http://%s:%d/", hostAddr(n.host), n.port+1000)
	}
	reply, err := admin.Get(url)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return reply.StatusCode == http.StatusOK && (!n.lab || bytes.Contains(body, []byte(`"state":"live"`)))
}

// awaitLog returns once a node's log, from now on, has some text.
func (c *cluster) awaitLog(n *node, text string) func(limit time.Duration) bool {
	file := get(os.Open(c.log(n)))
	get(file.Seek(0, io.SeekEnd))
	return func(limit time.Duration) bool {
		defer file.Close()
		var seen []byte
		for began := time.Now(); time.Since(began) < limit; time.Sleep(time.Millisecond) {
			if seen = append(seen, get(io.ReadAll(file))...); bytes.Contains(seen, []byte(text)) {
				return true
			}
		}
		return false
	}
}

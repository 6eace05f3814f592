// Package dev runs a whole registry on one machine, as separate processes of the ark binary, with the same commands and
// files that real operators use.
package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/pelletier/go-toml/v2"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// The seats of a development registry.
var seats = [...]struct{ name, country string }{
	{"australia", "AU"}, {"brazil", "BR"}, {"canada", "CA"}, {"chile", "CL"}, {"germany", "DE"}, {"iceland", "IS"},
	{"india", "IN"}, {"japan", "JP"}, {"kenya", "KE"}, {"singapore", "SG"}, {"south-africa", "ZA"}, {"switzerland", "CH"},
	{"united-states", "US"},
}

const (
	// DefaultMirrors is one more than there can be liars, so that the web page can always reach an honest seat.
	DefaultMirrors = 5
	// MaxMirrors bounds Options.Mirrors.
	MaxMirrors = 16
)

// Options describe a cluster.
type Options struct {
	Dir       string
	Shards    int // 0 for as many as the registry in Dir has, or else 1
	Mirrors   int
	Port      int // the first of those that a new registry takes
	HTTP, DNS string
	Rules     *roster.Rules // nil for those of the registry in Dir, or else the default
}

// A Cluster is a registry's directory, locked, and the processes that serve it.
type Cluster struct {
	Options
	Genesis *roster.Genesis

	lock      *disk.Dir
	processes []*process
}

// GenesisPath is where the cluster in dir keeps its genesis file.
func GenesisPath(dir string) string { return filepath.Join(dir, "genesis.json") }

// Open finds the registry in o.Dir, or creates one.
func Open(o Options) (*Cluster, error) {
	lock, err := disk.OpenDir(o.Dir)
	if err != nil {
		return nil, fmt.Errorf("is \"ark dev\" running already? %w", err)
	}
	c := &Cluster{Options: o, Genesis: new(roster.Genesis), lock: lock}
	if err := c.open(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return c, nil
}

func (c *Cluster) open() error {
	err := files.ReadJSON(GenesisPath(c.Dir), c.Genesis)
	isNew := errors.Is(err, os.ErrNotExist)
	switch {
	case isNew:
		err = c.create()
	case errors.Is(err, record.ErrUnsupported):
		return fmt.Errorf("the registry in %s was made by another release, and has been left as it is: %w.\n"+
			"To start afresh without its names, run \"rm -r %[1]s\"; or keep it, and use another --home", c.Dir, err)
	}
	if err != nil {
		return err
	}
	if have := c.Genesis.Roster.Shards(); c.Shards != 0 && c.Shards != have {
		return fmt.Errorf("the registry in %s was made with --shards %d, which is fixed at genesis; remove it to start over, or use another --home", c.Dir, have)
	}
	if have := len(c.Genesis.Mirrors); c.Mirrors != 0 && c.Mirrors != have {
		return fmt.Errorf("the registry in %s was made with --mirrors %d, which is fixed at genesis; remove it to start over, or use another --home", c.Dir, have)
	}
	if c.Rules != nil && c.Rules.Opening != c.Genesis.Roster.Rules.Opening {
		return fmt.Errorf("the registry in %s was made with other rules for its opening; run it without those flags and use \"ark roster amend\", remove it to start over, or use another --home", c.Dir)
	}
	c.Shards, c.Mirrors = c.Genesis.Roster.Shards(), len(c.Genesis.Mirrors)
	first, err := netip.ParseAddrPort(c.Genesis.Roster.Operators[0].Addrs[0])
	if err != nil {
		return err
	}
	c.Port = int(first.Port())
	if err := c.checkAddrs(); err != nil {
		return err
	}
	// Write the genesis file last. Until it exists, nothing has been signed, and the directory can be made afresh.
	if isNew {
		if err := files.WriteJSON(files.Replace, GenesisPath(c.Dir), c.Genesis); err != nil {
			return err
		}
	}
	return os.RemoveAll(filepath.Join(c.Dir, unfinished))
}

// unfinished is the file that marks a directory in which a registry is being made.
const unfinished = "unfinished-registry"

// begin marks the directory as one in which a registry is being made. It refuses a directory with other files. Making a
// registry removes what an earlier attempt has left, and "dev" is a common name for a directory of one's own.
func (c *Cluster) begin() error {
	marker := filepath.Join(c.Dir, unfinished)
	if _, err := os.Stat(marker); err == nil {
		return nil
	}
	entries, err := os.ReadDir(c.Dir)
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("%s holds files, but no genesis file, and is never overwritten; use another --home, or remove it to start over", c.Dir)
	}
	return files.Replace(marker, nil, 0o644)
}

func (c *Cluster) operators() int { return len(seats) * c.Shards }

// web returns where a mirror serves HTTP. The ports of all but the first come after those of addrs.
func (c *Cluster) web(mirror int) string {
	if mirror == 0 {
		return c.HTTP
	}
	return "127.0.0.1:" + strconv.Itoa(c.Port+2*(c.operators()+c.Mirrors+1)+mirror-1)
}

// addrs gives each process two ports: operators first, then mirrors, then the DNS gateway.
func (c *Cluster) addrs(process int) (listen, admin string) {
	port := c.Port + 2*process
	return "127.0.0.1:" + strconv.Itoa(port), "127.0.0.1:" + strconv.Itoa(port+1)
}

func (c *Cluster) checkAddrs() error {
	wanted := []string{c.DNS}
	for i := range c.Mirrors {
		wanted = append(wanted, c.web(i))
	}
	for i := range c.operators() + c.Mirrors + 1 {
		listen, admin := c.addrs(i)
		wanted = append(wanted, listen, admin)
	}
	for _, addr := range wanted {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("%w; stop what uses it, or choose others with --http, --dns and, for a new registry, --port", err)
		}
		listener.Close()
	}
	return nil
}

func (c *Cluster) create() (err error) {
	if err := c.begin(); err != nil {
		return err
	}
	c.Shards, c.Mirrors = max(c.Shards, 1), cmp.Or(c.Mirrors, DefaultMirrors)
	for i := range c.Mirrors {
		listen, _ := c.addrs(c.operators() + i)
		c.Genesis.Mirrors = append(c.Genesis.Mirrors, listen)
	}
	operators := make([]roster.Operator, len(seats))
	for seat := range seats {
		operators[seat], err = c.createOperator(seat)
		if err != nil {
			return err
		}
	}
	c.Genesis.Roster, err = roster.NewWithRules("development", *cmp.Or(c.Rules, new(roster.DefaultRules())), operators)
	return err
}

func (c *Cluster) createOperator(seat int) (roster.Operator, error) {
	o := roster.Operator{Name: seats[seat].name, Country: seats[seat].country}
	dir := filepath.Join(c.Dir, o.Name)
	removeErr := os.RemoveAll(dir)
	key, keyErr := keyfile.Generate(filepath.Join(dir, "operator.key"))
	offline, offlineErr := keyfile.Generate(filepath.Join(dir, "offline.key"))
	if err := errors.Join(removeErr, keyErr, offlineErr); err != nil {
		return o, err
	}
	o.Key, o.SealingKey, o.OfflineKey = key.Public(), roster.SealingKeyOf(key), offline.Public()
	for shard := range c.Shards {
		settings := config.Default()
		settings.Genesis, settings.Key, settings.Data, settings.Shard = "../genesis.json", "operator.key", shardName(shard), shard
		settings.Listen, settings.Admin = c.addrs(seat*c.Shards + shard)
		settings.Limits.Trusted = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")} // everyone shares one address here
		if err := initShard(filepath.Join(dir, shardName(shard)), settings); err != nil {
			return o, err
		}
		o.Addrs = append(o.Addrs, settings.Listen)
	}
	return o, nil
}

func shardName(shard int) string { return "shard-" + strconv.Itoa(shard) }

func initShard(path string, settings config.Operator) error {
	text, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	data, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(files.Create(path+".toml", text, 0o644), operator.Init(data), data.Close())
}

// excuseCopy lets a registry start that has been copied whole, as to a new laptop. Each operator would otherwise take its directory
// for an old backup, and with all their memories lost none could ever rejoin.
func (c *Cluster) excuseCopy() error {
	copies := map[custody.Paths]record.PublicKey{}
	for _, s := range seats {
		for shard := range c.Shards {
			settings, err := config.ReadOperator(filepath.Join(c.Dir, s.name, shardName(shard)+".toml"))
			if err != nil {
				return err
			}
			key, err := keyfile.Read(settings.Key)
			if err != nil {
				return err
			}
			paths := custody.Locate(settings.Data, settings.Keep, c.Genesis.ID(), shard)
			switch found, err := custody.Inspect(paths, key.Public()); {
			case err != nil || found.Verdict() == custody.Current:
				return err
			case found.Verdict() == custody.Copied:
				copies[paths] = key.Public()
			}
		}
	}
	for paths, key := range copies {
		if err := custody.Excuse(paths, key); err != nil {
			return err
		}
	}
	return nil
}

// Start starts every process and returns when all are ready. It tells died of each one that ends before Stop.
func (c *Cluster) Start(ctx context.Context, died func(error)) error {
	if err := c.excuseCopy(); err != nil {
		return err
	}
	var operators, mirrors []*process
	for seat, s := range seats {
		for shard := range c.Shards {
			path := filepath.Join(c.Dir, s.name, shardName(shard))
			_, admin := c.addrs(seat*c.Shards + shard)
			operators = append(operators, &process{path: path, admin: admin, args: []string{"operator", "run", "--config", path + ".toml"}})
		}
	}
	for i := range c.Mirrors {
		path := filepath.Join(c.Dir, "mirror-"+strconv.Itoa(i))
		listen, admin := c.addrs(c.operators() + i)
		if err := c.certify(i, path, listen); err != nil {
			return err
		}
		args := c.command("mirror", admin, "--listen", listen, "--data", path, "--http", c.web(i), "--key", path+".key", "--warrant", path+".warrant")
		mirrors = append(mirrors, &process{path: path, admin: admin, args: args})
	}
	_, admin := c.addrs(c.operators() + c.Mirrors)
	path := filepath.Join(c.Dir, "dns")
	gateway := &process{path: path, admin: admin, args: c.command("dns", admin, "--listen", c.DNS, "--dnssec-key", path+".key", "--anchor", c.AnchorPath())}

	// It is safe to vouch for every operator. They all share this machine, so no restore of it can leave some of them
	// behind the others.
	vouching, stopVouching := context.WithCancel(ctx)
	var vouchers sync.WaitGroup
	defer vouchers.Wait()
	defer stopVouching()
	for _, p := range operators {
		vouchers.Go(func() { custody.Vouch(vouching, p.path) }) // If that fails and is needed, the operator is not ready, and its log says why.
	}
	for _, stage := range [][]*process{operators, mirrors, {gateway}} {
		for _, p := range stage {
			if err := p.start(died); err != nil {
				return err
			}
			c.processes = append(c.processes, p)
		}
		if err := awaitReady(ctx, stage); err != nil {
			return err
		}
	}
	return nil
}

// certify has a seat sign a new warrant for a mirror, whose HTTP address may have changed since the last run.
func (c *Cluster) certify(mirror int, path, listen string) error {
	if _, err := keyfile.Generate(path + ".key"); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	operator := filepath.Join(c.Dir, seats[mirror%len(seats)].name, shardName(0)+".toml")
	_, port, _ := net.SplitHostPort(c.web(mirror))
	said, err := child.Self("operator", "certify", "--config", operator, "--mirror-key", keyfile.PublicPath(path+".key"),
		"--addr", listen, "--url", "http://127.0.0.1:"+port, "--out", path+".warrant").CombinedOutput()
	if err != nil {
		return fmt.Errorf("certifying mirror %d: %w: %s", mirror, err, said)
	}
	return nil
}

func (c *Cluster) command(name, admin string, flags ...string) []string {
	return append([]string{name, "--home", filepath.Dir(c.Dir), "--genesis", GenesisPath(c.Dir), "--admin", admin}, flags...)
}

// AnchorPath is where the DNS gateway writes its trust anchor.
func (c *Cluster) AnchorPath() string { return filepath.Join(c.Dir, "dns.anchor") }

// Stop ends every process, and unlocks the directory.
func (c *Cluster) Stop() {
	var children []*child.Process
	for _, p := range c.processes {
		children = append(children, p.Process)
	}
	child.Stop(stopGrace, children...)
	for _, p := range c.processes {
		<-p.gone
	}
	c.lock.Close()
}

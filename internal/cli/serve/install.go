package serve

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/deploy"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// These are what the units in deploy expect.
const (
	operatorUser = "ark"
	unitDir      = "/etc/systemd/system"
	packagedUnit = "/usr/lib/systemd/system/ark-operator@.service"
	firstAdmin   = 9400 // shard 0's port for metrics and probes
)

type installFlags struct {
	key, seat, root, imported, kits string
	shards                          []int
	relays                          []string
	first                           bool
}

func (a *App) installCommand() *cobra.Command {
	var f installFlags
	cmd := &cobra.Command{
		Use:   "install",
		Short: "Install the key, configuration and unit for all your shards, and make your relays' kits",
		Long: `Put the genesis file, the key and a configuration for each shard in /etc/ark, install the systemd unit, and make
its user. Each shard listens at the port that the roster gives for it. Run it as root. It starts nothing.

With --init it also does what "ark operator init" does, which is right only before the key's very first start.

Each --relay gets a kit: an archive to unpack on that machine, with a new key, its warrant and a unit. This
operator renews the warrant for as long as a copy lies in /etc/ark/relays.

It replaces no configuration, key or unit, so it can be run again: after an interruption, or to add a shard or a relay.`,
		Example: `  ark operator install --genesis genesis.json --key operator.key --init \
    --relay m1.example.no:7300 --relay m2.example.no:7300=https://m2.relays.example.no`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return a.install(cmd.Context(), f) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.key, "key", "", "the `file` with the server's private key")
	flags.IntSliceVar(&f.shards, "shard", nil, "the `shards` that this machine runs (default: all)")
	flags.BoolVar(&f.first, "init", false, "the key has never signed anything: prepare each shard's data directory")
	flags.StringVar(&f.imported, "import", "", "with --init, the --ledger `directory` of \"ark genesis import\"")
	flags.StringVar(&f.seat, "seat", "", "for a key that no roster lists yet, its `file` from \"ark operator seat\"")
	flags.StringArrayVar(&f.relays, "relay", nil, "make a kit for a relay at `host:port`, with =URL if it has an HTTP API for browsers; may be repeated")
	flags.StringVar(&f.kits, "kits", ".", "the `directory` to write the kits to")
	flags.StringVar(&f.root, "root", "/", "put all files, and the data, under this `directory`, and make no user")
	return shell.Required(cmd, "key")
}

// A placed is one file of an installation. Its path is the one that it has without --root.
type placed struct {
	path    string
	content []byte
	mode    os.FileMode
}

// An installation has been checked, and has yet to write anything.
type installation struct {
	installFlags
	key      record.PrivateKey
	registry *cert.Verifier
	public   []placed // the genesis file, and the changes of roster that came with it
	files    []placed
	relays   []certifyFlags
}

func (in *installation) at(path ...string) string {
	return filepath.Join(in.root, filepath.Join(path...))
}

func (in *installation) isLive() bool { return in.root == string(filepath.Separator) }

func (in *installation) has(path string) bool {
	_, err := os.Lstat(in.at(path))
	return err == nil
}

func shardConfig(shard int) string { return filepath.Join(home.SystemDir, fmt.Sprint(shard, ".toml")) }

func (a *App) planInstallation(f installFlags) (in *installation, err error) {
	in = &installation{installFlags: f}
	if f.imported != "" && !f.first {
		return nil, errors.New("--import needs --init")
	}
	if in.root, err = filepath.Abs(f.root); err != nil {
		return nil, err
	}
	// The path goes into the configuration as it is, where quotes and variables have a meaning.
	if strings.ContainsAny(in.root, "\"\\$%\n") {
		return nil, fmt.Errorf("--root %s: choose a path without quotes, backslashes, $ and %%", in.root)
	}
	if in.isLive() && os.Geteuid() != 0 {
		return nil, errors.New("run this as root, or give a --root that you may write to")
	}
	if err := in.planRegistry(a.GenesisPath); err != nil {
		return nil, err
	}
	if err := in.planKey(); err != nil {
		return nil, err
	}
	if err := in.planShards(); err != nil {
		return nil, err
	}
	if !in.has(packagedUnit) {
		in.files = append(in.files, placed{unitDir + "/ark-operator@.service", []byte(anyArk(deploy.OperatorUnit)), 0o644})
	}
	return in, in.planRelays(f.relays)
}

// anyArk takes the directory out of the program's path in a unit, so that systemd searches for it. A package puts it in
// /usr/bin, and an administrator in /usr/local/bin.
func anyArk(unit string) string { return strings.Replace(unit, "=/usr/local/bin/ark ", "=ark ", 1) }

func (in *installation) planRegistry(given string) (err error) {
	installed := filepath.Join(home.SystemDir, "genesis.json")
	if given == "" && !in.has(installed) {
		return errors.New("give the registry's genesis file, with --genesis")
	} else if given == "" {
		given = in.at(installed)
	}
	if in.registry, err = home.ReadRegistry(given); err != nil {
		return err
	}
	if old, err := home.ReadRegistry(in.at(installed)); err == nil && old.ID() != in.registry.ID() {
		return fmt.Errorf("%s is of registry %.16s, and %s of %.16s. A machine has room for one", in.at(installed), old.ID(), given, in.registry.ID())
	} else if err != nil && in.has(installed) {
		return err
	}
	for _, path := range [][2]string{{given, installed}, {home.HandedOutWith(given), home.HandedOutWith(installed)}} {
		if content, err := os.ReadFile(path[0]); err == nil {
			in.public = append(in.public, placed{path[1], content, 0o644})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	in.files = slices.Clone(in.public)
	return nil
}

func (in *installation) planKey() (err error) {
	given, installed := in.installFlags.key, filepath.Join(home.SystemDir, "operator.key")
	if in.key, err = keyfile.Read(given); err != nil {
		return err
	}
	if old, err := keyfile.Read(in.at(installed)); err == nil && old.Public() != in.key.Public() {
		return fmt.Errorf("%s is another key than %s. To change a seat's key, see docs/recovery.md", in.at(installed), given)
	} else if err != nil && in.has(installed) {
		return err
	} else if err == nil {
		return nil
	}
	content, err := os.ReadFile(given)
	in.files = append(in.files, placed{installed, content, 0o600})
	return err
}

// ownEntry returns the operator's entry in the roster, or the one that it has proposed.
func (in *installation) ownEntry() (roster.Operator, error) {
	if in.seat != "" {
		o, err := ReadSeat(in.seat)
		if err == nil && (o.Key != in.key.Public() || len(o.Addrs) != in.registry.Shards()) {
			err = fmt.Errorf("%s must be of this key, and have an address for each of %s", in.seat, shell.Counted(in.registry.Shards(), "shard"))
		}
		return o, err
	}
	r := in.registry.Roster()
	if seat, seated := r.Seat(in.key.Public()); seated {
		return r.Operators[seat], nil
	}
	return roster.Operator{}, fmt.Errorf("the key in %s is not in roster %d. If it is about to be given a seat, name its seat file with --seat", in.installFlags.key, r.Version())
}

func (in *installation) planShards() error {
	own, err := in.ownEntry()
	if err != nil {
		return err
	}
	for shard, all := 0, len(in.shards) == 0; all && shard < len(own.Addrs); shard++ {
		in.shards = append(in.shards, shard)
	}
	in.shards = slices.Compact(slices.Sorted(slices.Values(in.shards)))
	takenBy := map[string]int{}
	for _, shard := range in.shards {
		if shard < 0 || shard >= len(own.Addrs) {
			return fmt.Errorf("--shard %d: the registry's shards are 0 to %d", shard, len(own.Addrs)-1)
		}
		if in.has(shardConfig(shard)) {
			continue
		}
		_, port, _ := net.SplitHostPort(own.Addrs[shard])
		if other, taken := takenBy[port]; taken {
			return fmt.Errorf("the roster has shards %d and %d at one port, %s and %s. If they have a machine each, name this one's with --shard. "+
				"If not, install one at a time, and give each its own address under \"listen\"", other, shard, own.Addrs[other], own.Addrs[shard])
		}
		takenBy[port] = shard
		config := strings.NewReplacer(
			`"/var/lib/ark/0"`, `"`+in.at("/var/lib/ark", strconv.Itoa(shard))+`"`,
			`"/var/lib/ark-keep"`, `"`+in.at("/var/lib/ark-keep")+`"`,
			`"/srv/ark-archive/0"`, fmt.Sprintf(`"/srv/ark-archive/%d"`, shard),
			"/etc/ark/0.toml", shardConfig(shard),
			"\nshard = 0\n", fmt.Sprintf("\nshard = %d\n", shard),
			`":7400"`, strconv.Quote(":"+port),
			`"127.0.0.1:9400"`, fmt.Sprintf(`"127.0.0.1:%d"`, firstAdmin+shard),
		).Replace(deploy.OperatorConfig)
		in.files = append(in.files, placed{shardConfig(shard), []byte(config), 0o644})
	}
	return nil
}

func (a *App) install(ctx context.Context, f installFlags) error {
	in, err := a.planInstallation(f)
	if err != nil {
		return exit.Errorf(exit.Usage, "nothing was installed: %w", err)
	}
	written, err := a.place(in)
	if err != nil {
		return err
	}
	var configs []string
	for _, shard := range in.shards {
		configs = append(configs, in.at(shardConfig(shard)))
	}
	all, err := readSetups(configs, ReadOperatorSetup)
	if err != nil {
		return err
	}
	if err := a.prepareData(ctx, in, all); err != nil {
		return err
	}
	kits, err := a.makeKits(in)
	if err != nil {
		return err
	}
	var units []string
	for _, shard := range in.shards {
		units = append(units, fmt.Sprint("ark-operator@", shard))
	}
	a.Report(map[string]any{"registry": in.registry.ID(), "shards": in.shards, "written": written, "units": units, "kits": kits}, func() {
		a.Printf("Installed %s of registry %.16s. The configuration is in %s.", shell.Counted(len(units), "shard"), in.registry.ID(), in.at(home.SystemDir))
		a.Printf("Next: systemctl daemon-reload && systemctl enable --now %s", strings.Join(units, " "))
		for _, kit := range kits {
			a.Printf("%s holds a relay's key. Carry it to that machine, and delete every copy after this:", kit)
			a.Printf("  tar -C / -xf %s && systemd-sysusers && systemctl enable --now ark-relay", filepath.Base(kit))
		}
	})
	return nil
}

// place writes the files that are missing, and returns their paths. It leaves the others, which an administrator may
// have edited.
func (a *App) place(in *installation) (written []string, _ error) {
	written = []string{}
	for _, file := range in.files {
		path := in.at(file.path)
		if err := makeReadableDir(filepath.Dir(path)); err != nil {
			return nil, err
		}
		if old, err := os.ReadFile(path); err == nil {
			if !bytes.Equal(old, file.content) {
				a.Notef("warning: %s differs from what would be installed, and has been left as it is. Delete it to have it replaced.", path)
			}
			continue
		}
		if err := files.Create(path, file.content, file.mode); err != nil {
			return nil, err
		}
		written = append(written, path)
	}
	return written, nil
}

// makeReadableDir overrides root's umask, which could keep the operator's user from reading its configuration.
func makeReadableDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeReadableDir(filepath.Dir(dir)); err != nil {
		return err
	}
	return errors.Join(os.Mkdir(dir, 0o755), os.Chmod(dir, 0o755))
}

// prepareData makes the operator's user, and gives it the data directories if it prepares those.
func (a *App) prepareData(ctx context.Context, in *installation, all Setups) error {
	run := func(words ...string) error {
		if output, err := exec.CommandContext(ctx, words[0], words[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w\n%s", strings.Join(words, " "), err, output)
		}
		return nil
	}
	if _, err := user.Lookup(operatorUser); err != nil && in.isLive() {
		if err := run("useradd", "--system", operatorUser); err != nil {
			return err
		}
	}
	if !in.first {
		return nil
	}
	return a.Each(all, func(s *OperatorSetup) error {
		if err := makeReadableDir(filepath.Dir(s.Data)); err != nil {
			return err
		}
		if !s.awaitsFirstStart() { // An installation that was interrupted may have prepared some shards.
			if err := a.initOperator(s, in.imported); err != nil {
				return err
			}
		}
		if !in.isLive() {
			return nil
		}
		return run("chown", "-R", operatorUser+":", s.Data, s.Keep)
	})
}

// awaitsFirstStart reports whether the data directory has been prepared, and the key has never run with it.
func (s *OperatorSetup) awaitsFirstStart() bool {
	found, err := custody.Inspect(s.Paths(), s.PrivateKey.Public())
	return err == nil && found.Verdict() == custody.Current && found.RanUnder == 0 && !found.Left
}

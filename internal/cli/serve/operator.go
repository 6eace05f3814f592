package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/buildinfo"
	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/headroom"
	"github.com/ark-registry/ark/internal/server/fitness"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/internal/server/porter"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func (a *App) OperatorCommand() *cobra.Command {
	var imported string
	initialise := a.forEachShard(&cobra.Command{
		Use:   "init",
		Short: "Prepare the data directory, once, before a key's first start",
		Long: `Prepare the data directory, and so declare that this key has never signed anything. It is for
the founders of a registry, and for a new key that is about to be given a seat.

After losing a disk, just use "run", which finds the directory empty and recovers from the other
operators. This command refuses a key that the machine shows to have run, and its declaration
lapses as soon as the operator sees that its peers have begun without it.`,
	}, func(_ context.Context, s *OperatorSetup) error {
		if err := a.initOperator(s, imported); err != nil {
			return err
		}
		known := s.rosters.Roster().Version()
		a.Report(map[string]any{"data": s.Data, "keep": s.Keep, "roster": known}, func() {
			a.Printf("Prepared %s and %s, at roster %d. Next: ark operator run", s.Data, s.Keep, known)
		})
		return nil
	})
	initialise.Flags().StringVar(&imported, "import", "", "the --ledger `directory` of \"ark genesis import\"")

	var trueEnd string
	run := Configured(&cobra.Command{Use: "run", Short: "Serve until interrupted"}, func(ctx context.Context, all Setups) error {
		if len(all) > 1 {
			return exit.Errorf(exit.Usage, "each shard runs in a process of its own, so name one file, such as %s", all[0].path)
		}
		s := all[0]
		if trueEnd != "" && s.trueEnd.UnmarshalText([]byte(trueEnd)) != nil {
			return exit.Errorf(exit.Usage, "--true-end takes the 64 hexadecimal digits that the outgoing operator has logged as its end")
		}
		return a.runOperator(ctx, s)
	})
	run.Flag("config").Usage = "the shard's configuration `file`"
	// --true-end lets a newcomer join when too few of the staying seats can show it where the old roster ended. It is
	// off by default because a false digest makes the newcomer a fifth faulty key. Give it when "ark status" asks for
	// it. See journal/bugs/two-ends.md.
	run.Flags().StringVar(&trueEnd, "true-end", "", "for a newcomer that awaits it: the `digest` that the outgoing operator has logged as its end, from that party itself")

	return shell.Group("operator", "Run one of the operators", "Install and run an operator, which has a process for each shard. deploy/operator.toml explains\nthe configuration files, and docs/operating.md everything else.",
		a.operatorSeatCommand(),
		a.installCommand(),
		a.operatorCheckCommand(),
		initialise,
		a.moveCommand(),
		a.vouchCommand(),
		a.certifyCommand(),
		a.statementCommand(),
		&cobra.Command{Use: "porter", Hidden: true, Args: cobra.NoArgs, RunE: runPorter},
		run)
}

// runPorter is the process that "run" starts for its clients' connections. It holds the key too.
func runPorter(cmd *cobra.Command, _ []string) error {
	_ = forbidCoreDumps() // If the system refuses, the operator has warned of it.
	return porter.Run(cmd.Context())
}

// An OperatorSetup is a configuration file, and the files that it names.
type OperatorSetup struct {
	config.Operator
	Registry   *roster.Genesis   // what the file Genesis holds
	PrivateKey record.PrivateKey // what the file Key holds
	path       string            // of the configuration file
	sponsors   config.SponsorsFile
	trueEnd    record.Digest
	revoked    []record.PublicKey
	rosters    *cert.Verifier // knows the changes that were handed out, and the stored ones too once those have been read
}

// ReadOperatorSetup reads a configuration file, and the files that it names.
func ReadOperatorSetup(path string) (*OperatorSetup, error) {
	s, err := readSetup(path, config.ReadOperator)
	if err != nil {
		return nil, err
	}
	s.PrivateKey, err = keyfile.Read(s.Key)
	if err != nil {
		return nil, fmt.Errorf("%s: key: %w", path, err)
	}
	return s, nil
}

// readPublicSetup is ReadOperatorSetup for a command that has no use for the key, and whose user need not be able to read that.
func readPublicSetup(path string) (*OperatorSetup, error) {
	return readSetup(path, config.ReadOperatorWithoutKey)
}

func readSetup(path string, read func(string) (config.Operator, error)) (s *OperatorSetup, err error) {
	s = new(OperatorSetup)
	s.Operator, err = read(path)
	if err != nil {
		return nil, err
	}
	s.path = path
	s.sponsors.Path = cmp.Or(s.Sponsors, filepath.Join(filepath.Dir(path), config.DefaultSponsors))
	s.rosters, err = home.ReadRegistry(s.Genesis)
	if err != nil {
		return nil, fmt.Errorf("%s: genesis: %w", path, err)
	}
	s.Registry = s.rosters.Genesis()
	for _, text := range s.RevokedRelays {
		key, err := config.ParseKey(text)
		if err != nil {
			return nil, fmt.Errorf("%s: revoked_relays: %q: %w", path, text, err)
		}
		s.revoked = append(s.revoked, key)
	}
	if last := s.Registry.Roster.Shards() - 1; s.Shard > last {
		return nil, fmt.Errorf("%s: shard is %d, but the registry's last is %d", path, s.Shard, last)
	}
	return s, nil
}

func (a *App) initOperator(s *OperatorSetup, imported string) error {
	if _, seated := s.rosters.Roster().Seat(s.PrivateKey.Public()); !seated {
		a.Notef("the key in %s is not in roster %d, so \"run\" will wait for a roster that lists it.\n%s", s.Key, s.rosters.Roster().Version(), s.adviseOnRosters())
	}
	if err := s.checkUnused(); err != nil {
		return err
	}
	if imported != "" {
		if err := checkImport(s, ShardDir(imported, s.Shard)); err != nil {
			return err
		}
	} else if len(s.Registry.Imported) > 0 {
		a.Notef("no --import: the imported names will be fetched from the operators that have them")
	}
	data, err := s.lockData()
	if err != nil {
		return err
	}
	defer data.Close()
	if err := data.Prepare(); err != nil {
		return s.ExplainCustody(err)
	}
	if err := s.OpenRosters(data); err != nil {
		return err
	}
	if err := s.writeLabel(data); err != nil {
		return err
	}
	if imported != "" {
		if err := copyLedger(ShardDir(imported, s.Shard), data); err != nil {
			return err
		}
	}
	// Create the log last, so that a directory which has one is complete. ErrUsed means that an interrupted attempt has
	// created it.
	if err := operator.Init(data); err != nil && !errors.Is(err, signer.ErrUsed) {
		return err
	}
	return data.Declare()
}

// checkUnused fails if the data directory holds anything but what an interrupted "init" has left.
func (s *OperatorSetup) checkUnused() error {
	names, err := disk.ReadOnly(s.Data).List()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if len(slices.DeleteFunc(names, custody.IsStamp)) == 0 {
		return nil
	}
	if found, err := custody.Inspect(s.Paths(), s.PrivateKey.Public()); err != nil || found.Verdict() != custody.Unfinished {
		return exit.Errorf(exit.Usage, "%s is not empty. If it is this operator's data, use \"ark operator run\".", s.Data)
	}
	return nil
}

// checkStartable fails if another command must come before "run".
func (s *OperatorSetup) checkStartable(found custody.Finding) error {
	switch {
	case found.Left:
		return s.ExplainCustody(custody.ErrLeft)
	case found.Verdict() == custody.Unfinished:
		return exit.Errorf(exit.Usage, "the preparation of %s was interrupted. Run \"ark operator init\" again.", s.Data)
	}
	return nil
}

// checkImport makes sure that dir holds the checkpoint 0 of the genesis file.
func checkImport(s *OperatorSetup, dir string) error {
	wrong := exit.Errorf(exit.Usage, "%s does not hold this registry's import. Use the ledger and the genesis file that one run of \"ark genesis import\" wrote.", dir)
	if _, err := os.Stat(dir); err != nil || len(s.Registry.Imported) == 0 {
		return wrong
	}
	fs, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	defer fs.Close()
	l, err := ledger.Open(fs, cert.NewOperatorVerifier(s.Registry), s.Shard)
	if err != nil {
		return errors.Join(wrong, err)
	}
	defer l.Close()
	if l.Checkpoint() == nil {
		return wrong
	}
	return nil
}

func copyLedger(from string, to disk.FS) error {
	names, err := disk.ReadOnly(from).List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !ledger.IsFile(name) }) {
		err = errors.Join(err, disk.Replace(to, name, func(target io.Writer) error { return copyFile(filepath.Join(from, name), target) }))
	}
	return err
}

func copyFile(from string, to io.Writer) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	_, err = io.Copy(to, source)
	return err
}

func (a *App) runOperator(ctx context.Context, setup *OperatorSetup) error {
	data, err := a.OpenData(setup)
	if err != nil {
		return err
	}
	defer data.Close()
	if err := setup.checkStartable(data.Finding); err != nil {
		return err
	}
	if setup.mayHaveLostRosters(data.Finding) {
		return exit.Errorf(exit.Usage, "%s is empty or a copy, and %s does not know this key, so the operator cannot tell whether the roster has ever changed.\n%s\n"+
			"If the other operators confirm that it never has, make that file empty. Only before a key's very first start, use \"ark operator init\".",
			setup.Data, setup.Keep, setup.adviseOnRosters())
	}
	closeArchive := func() {}
	defer func() { closeArchive() }()
	listener, err := net.Listen("tcp", setup.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	headroom.Tune()
	operator.PutVotesFirst()
	return a.serveLabelled(ctx, setup.Log, prometheus.Labels{"shard": strconv.Itoa(setup.Shard)}, func(s *service) error {
		s.log.Info("starting", "version", buildinfo.Version(), "registry", setup.Registry.ID(), "key", setup.PrivateKey.Public(), "shard", setup.Shard, "addr", listener.Addr().String())
		s.warnOfSystem()
		var running atomic.Pointer[operator.Operator]
		if err := s.serveOperatorAdmin(setup, &running); err != nil {
			return err
		}
		if data.Verdict() != custody.Current {
			s.log.Info("the operator has no log, and begins at the newest roster that it has kept or been handed", "roster", setup.rosters.Roster().Version())
			if err := setup.awaitAlone(s.ctx, s.log, data.Finding); err != nil {
				return err
			}
		}
		if err := timeSyncs(data, s.metrics); err != nil {
			return err
		}
		curves, err := fitness.Curves(setup.VectorCurves, func(warning string) { s.log.Warn(warning) })
		if err != nil {
			return err
		}
		if curves.Check != nil {
			s.log.Info("vector_curves is on, and has passed its self-test")
		}
		opened := a.Opening()
		defer opened()
		if err := s.ctx.Err(); err != nil {
			return err
		}
		s.log.Info("reading the ledger", "data", setup.Data, "archive", setup.Archive)
		archive, done, err := setup.OpenArchive()
		if err != nil {
			return err
		}
		closeArchive = done
		var o *operator.Operator
		o, err = operator.New(operator.Config{
			Genesis: setup.Registry, Key: setup.PrivateKey, Shard: setup.Shard, FS: data, Guard: data.Guard, Archive: archive, Listener: listener,
			Limits: setup.Limits, Log: s.log, Metrics: s.metrics, Sponsors: setup.readSponsors, Curves: curves,
			Renew:  (&renewer{setup: setup, log: s.log}).renew,
			Porter: func() *exec.Cmd { return child.Self("operator", "porter") },
			Intact: func() bool {
				return mayVoteFromDisk(data.Trust(), o.Rosters(), setup.PrivateKey.Public(), o.Checkpoint())
			},
			Vouched:   data.Vouched,
			Boot:      setup.Paths().Boot(),
			Grant:     (*node.Grant)(data.Grant()),
			Proven:    noteProven(s, data),
			IsTrueEnd: func(end record.Digest) bool { return end == setup.trueEnd },
		})
		if opened(); errors.Is(err, ledger.ErrArchived) {
			return errArchiveNotNamed
		} else if err != nil {
			return err
		}
		// Write these only after the operator has accepted the ledger, so that a mistaken start leaves no false label
		// or stamp.
		if err := errors.Join(setup.writeLabel(data), data.Begin(), data.NoteRun(setup.rosters.Roster().Version())); err != nil {
			return setup.ExplainCustody(err)
		}
		if data.NoMemory != nil {
			s.log.Warn("this operator can keep no note in memory, so each restart needs a rejoin. Name a tmpfs in "+custody.MemoryVariable, "err", data.NoMemory)
		}
		o.RevokeRelays(setup.revoked...)
		headroom.Reserve(setup.ReserveMiB << 20)
		headroom.AllowForRushes(fitness.Memory())
		s.tasks.Go(func() error {
			err := o.RunAndStepDown(s.ctx)
			if errors.Is(err, operator.ErrNoSponsorList) {
				return exit.Errorf(exit.Usage, "%w", err)
			}
			return err
		})
		s.tasks.Go(func() error {
			return data.TakeVouches(s.ctx, func() { s.log.Info("an administrator has vouched that this machine has not been restored") })
		})
		running.Store(o)
		return nil
	})
}

package serve

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
)

func (a *App) operatorCheckCommand() *cobra.Command {
	var values *[]string
	var quick bool
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Check the configuration, and measure the machine and its links against the roster's rates",
		Long: `Check a shard's configuration file, the key and the genesis file that it names, and that its data directory
belongs to this shard of this registry. It does not read the ledger's pages: "ark audit" does that.

Then measure the processor, the memory, the disk, and the links to the other operators, and say what falls short
of the rates in the roster's rules. Name every shard that this machine runs, since their needs add up. It takes about
20 seconds, or up to 3 minutes for each shard if links are slow. Only an operator with a seat can try its links.

It changes nothing, and the operator may be running. But it fills the processor for a second, and the link as a
rush would, so choose a quiet time. Peers refuse or break off the test of a link while the registry is busy.`,
		Example: "  ark operator check --config /etc/ark",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			paths, err := configFiles(*values)
			if err != nil {
				return exit.Errorf(exit.Usage, "%w", err)
			}
			setups, err := a.checkSetups(paths)
			if err != nil || quick {
				return err
			}
			a.Reported = false // Under --json, an error in measuring follows the shards.
			return a.checkFitness(cmd.Context(), setups)
		},
	}
	values = registerConfigs(cmd)
	// --quick saves the time and the load of the measurements: a whole check took 14 to 18 s, and 81 s on a narrow link
	// (journal/operator-check.md). It is off by default because a machine that is too slow looks well until the first
	// rush. Give it after editing the files of a machine that has been measured.
	cmd.Flags().BoolVar(&quick, "quick", false, "check the files only, and measure nothing")
	return cmd
}

// checkSetups reports on every shard that is in order, and returns all that is wrong with the others.
func (a *App) checkSetups(paths []string) (setups []*OperatorSetup, _ error) {
	var problems []error
	namedBy := map[string]string{} // the configuration file, by data directory
	runBy := map[string]string{}   // and by registry, key and shard
	for _, path := range paths {
		s, err := ReadOperatorSetup(path)
		if err != nil {
			problems = append(problems, err)
			continue
		}
		dir := s.dataDir()
		if other, taken := namedBy[dir]; taken {
			problems = append(problems, fmt.Errorf("%s and %s name the same data directory. Give each shard its own", other, path))
			continue
		}
		namedBy[dir] = path
		state, err := s.describeData()
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", path, err))
			continue
		}
		role := fmt.Sprint(s.Registry.ID(), s.PrivateKey.Public(), s.Shard)
		if other, taken := runBy[role]; taken {
			problems = append(problems, fmt.Errorf("%s and %s both run shard %d with one key, which must never run twice. Correct \"shard\" in one of them", other, path, s.Shard))
			continue
		}
		runBy[role] = path
		quotas, warnings, err := s.checkSponsors()
		if err != nil {
			problems = append(problems, err)
			continue
		}
		if _, err := s.readRenewed(); err != nil {
			warnings = append(warnings, fmt.Sprint("some relays' warrants will not be renewed: ", err))
		}
		a.reportSetup(s, state, quotas)
		a.Warn(warnings)
		setups = append(setups, s)
	}
	if len(problems) > 0 {
		a.Reported = false // Under --json, the error follows the good shards.
		return nil, exit.Errorf(exit.Usage, "%w", errors.Join(problems...))
	}
	for _, advice := range transport.Advice() {
		a.Notef("warning: %s. See deploy/sysctl.conf.", advice)
	}
	return setups, nil
}

func (a *App) reportSetup(s *OperatorSetup, data, quotas string) {
	seat, founder := s.Registry.Roster.Seat(s.PrivateKey.Public())
	known := s.rosters.Roster().Version()
	a.Report(map[string]any{"registry": s.Registry.ID(), "key": s.PrivateKey.Public(), "shard": s.Shard, "in_genesis": founder, "data": data, "keep": s.Keep, "roster": known}, func() {
		a.Printf("The configuration is good, for shard %d of registry %.16s.", s.Shard, s.Registry.ID())
		a.Field("data", s.Data+" "+data)
		a.Field("keep", s.Keep)
		if quotas != "" {
			a.Field("sponsors", quotas)
		}
		a.Field("roster", fmt.Sprint(known, " is the newest that it knows"))
		if found, err := custody.Inspect(s.Paths(), s.PrivateKey.Public()); err == nil && s.mayHaveLostRosters(found) {
			a.Printf("The key has neither a log nor a rollback guard here, so \"run\" needs %s, unless \"init\" comes first.", home.HandedOutWith(s.Genesis))
		}
		if founder {
			a.Field(fmt.Sprint("seat ", seat), shell.DescribeOperator(s.Registry.Roster.Operators[seat]))
		} else {
			a.Printf("The key is not in the genesis file, so \"run\" will wait for a roster that lists it, unless one does already.")
		}
	})
}

// describeData says what the data directory holds, or why the operator would refuse to start from it.
func (s *OperatorSetup) describeData() (string, error) {
	data, v := disk.ReadOnly(s.Data), s.rosters
	names, err := data.List()
	if err == nil {
		err = s.checkLabel(data)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	if s.Archive == "" && ledger.UsesArchive(names) {
		return "", errArchiveNotNamed
	} else if err := s.checkArchive(); err != nil {
		return "", err
	}
	if err := members.RecallRosters(disk.ReadOnly(s.Paths().Guard), data, v); err != nil {
		return "", s.ExplainCustody(err)
	}
	switch found, err := custody.Inspect(s.Paths(), s.PrivateKey.Public()); {
	case err != nil:
		return "", err
	case s.checkStartable(found) != nil:
		return "", s.checkStartable(found)
	case found.Verdict() == custody.Copied:
		return fmt.Sprintf("has been put back from a copy, since %s, so \"run\" will set its log aside and rejoin", found.Restored), nil
	case len(names) == 0:
		return "is empty, so \"run\" will recover from the other operators", nil
	}
	if err := members.CheckNotHalted(data); err != nil {
		return "", err
	}
	const damaged = "has a damaged file, which \"run\" will set aside and fetch again"
	rostersErr := members.LoadRosters(data, v)
	if rostersErr != nil && !errors.Is(rostersErr, disk.ErrReadOnly) { // ErrReadOnly means that it has tried to set a damaged file aside.
		return "", rostersErr
	}
	switch checkpoint, err := ledger.Stored(data, v); {
	case errors.Is(err, ledger.ErrForeign):
		return "", s.foreignData("the ledger of another registry")
	case err != nil && !exit.IsAny(err, ledger.ErrCorrupt, ledger.ErrNoCheckpoint):
		return "", err
	case checkpoint != nil && checkpoint.Shard != s.Shard:
		return "", s.foreignData(fmt.Sprint("the ledger of shard ", checkpoint.Shard))
	case rostersErr != nil || errors.Is(err, ledger.ErrCorrupt):
		return damaged, nil
	case checkpoint == nil:
		return "holds no checkpoint yet", nil
	default:
		return fmt.Sprintf("holds this shard's checkpoint %d", checkpoint.Number), nil
	}
}

func (s *OperatorSetup) foreignData(holds string) error {
	return exit.Errorf(exit.Usage, "%s holds %s, but this configuration is for shard %d of registry %.16s.\n"+
		"Correct \"data\" or \"shard\" in it. Never copy files from one data directory to another.", s.Data, holds, s.Shard, s.Registry.ID())
}

// A label is the file that says which shard a data directory belongs to. The ledger says so too, but only from its
// first checkpoint. Before then, an operator that was started on another shard's directory would have forgotten its own
// votes without knowing it.
type label struct {
	registry record.Digest
	shard    int
}

var labelFormat = disk.Format{Kind: "shard", Version: 1}

func (l *label) Code(c *codec.Codec) {
	l.registry.Code(c)
	c.Int(&l.shard)
}

// checkLabel fails if the directory's label is another shard's. One that is missing or damaged says nothing.
func (s *OperatorSetup) checkLabel(data disk.FS) error {
	var l label
	switch found, err := labelFormat.Read(data, &l); {
	case errors.Is(err, disk.ErrDamaged):
		return nil
	case !found:
		return err
	case l.registry != s.Registry.ID():
		return s.foreignData(fmt.Sprintf("the files of registry %.16s", l.registry))
	case l.shard != s.Shard:
		return s.foreignData(fmt.Sprint("the files of shard ", l.shard))
	}
	return nil
}

// writeLabel marks the directory as this shard's, unless it is marked already.
func (s *OperatorSetup) writeLabel(data disk.FS) error {
	if found, _ := labelFormat.Read(data, new(label)); found {
		return nil
	}
	return labelFormat.Write(data, &label{s.Registry.ID(), s.Shard})
}

// CheckNoOperatorIn fails if a directory that is meant for a copy of the ledger holds an operator's shards, as a seat's
// directory under "ark dev" does. The copy has files of the same names, and would write over the operator's.
func CheckNoOperatorIn(dir string, shards int) error {
	for shard := range shards {
		if _, err := os.Lstat(filepath.Join(ShardDir(dir, shard), labelFormat.Kind)); err == nil {
			return exit.Errorf(exit.Usage, "%s is an operator's data directory, and is never overwritten; choose another", ShardDir(dir, shard))
		}
	}
	return nil
}

// ShardDir returns where one shard's data is, in a mirror's directory or an import's.
func ShardDir(dir string, shard int) string { return filepath.Join(dir, "shard-"+strconv.Itoa(shard)) }

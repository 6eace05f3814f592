package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
)

// Setups are some shards of one operator, in their order. There is at least one.
type Setups []*OperatorSetup

// shardFile matches the names of the shards' configuration files in a directory: those of "ark operator install", and of "ark dev".
var shardFile = regexp.MustCompile(`^(shard-)?[0-9]+\.toml$`)

// configFiles replaces each directory among the values of --config by its shards' files.
func configFiles(values []string) (paths []string, _ error) {
	for _, value := range values {
		if info, err := os.Stat(value); err != nil || !info.IsDir() {
			paths = append(paths, value)
			continue
		}
		entries, err := os.ReadDir(value)
		if err != nil {
			return nil, err
		}
		entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return !shardFile.MatchString(e.Name()) })
		if len(entries) == 0 {
			return nil, fmt.Errorf("%s has no configuration that is named after a shard, such as 0.toml. Name the file itself", value)
		}
		// Of two numbers, the shorter is the smaller.
		slices.SortStableFunc(entries, func(a, b os.DirEntry) int { return cmp.Compare(len(a.Name()), len(b.Name())) })
		for _, entry := range entries {
			paths = append(paths, filepath.Join(value, entry.Name()))
		}
	}
	return paths, nil
}

func registerConfigs(cmd *cobra.Command) *[]string {
	values := cmd.Flags().StringArrayP("config", "c", nil, "a shard's configuration `file`, which may be repeated, or a directory for all of its 0.toml, 1.toml and so on")
	shell.Required(cmd, "config")
	return values
}

// readSetups reads all the configurations before a command acts on any, so that a mistake in one leaves every shard as it was.
func readSetups(values []string, read func(path string) (*OperatorSetup, error)) (all Setups, _ error) {
	paths, err := configFiles(values)
	problems := []error{err}
	for _, path := range paths {
		s, err := read(path)
		if err == nil {
			err = all.checkRoomFor(s)
		}
		if problems = append(problems, err); err == nil {
			all = append(all, s)
		}
	}
	if err := errors.Join(problems...); err != nil {
		return nil, exit.Errorf(exit.Usage, "%w", err)
	}
	slices.SortFunc(all, func(a, b *OperatorSetup) int { return cmp.Compare(a.Shard, b.Shard) })
	return all, nil
}

// checkRoomFor fails unless s is a further shard of the same operator.
func (all Setups) checkRoomFor(s *OperatorSetup) error {
	for _, other := range all {
		switch {
		case other.Registry.ID() != s.Registry.ID() || other.PrivateKey.Public() != s.PrivateKey.Public():
			return fmt.Errorf("%s and %s have different registries or keys. Run the command for each by itself", other.path, s.path)
		case other.Shard == s.Shard:
			return fmt.Errorf("%s and %s are both for shard %d. Correct \"shard\" in one of them", other.path, s.path, s.Shard)
		case other.dataDir() == s.dataDir():
			return fmt.Errorf("%s and %s name the same data directory. Give each shard its own", other.path, s.path)
		}
	}
	return nil
}

func (s *OperatorSetup) dataDir() string {
	dir, _ := filepath.Abs(s.Data)
	return dir
}

// Shards returns their numbers.
func (all Setups) Shards() (shards []int) {
	for _, s := range all {
		shards = append(shards, s.Shard)
	}
	return shards
}

// Explain names the shard in an error, if there are several.
func (all Setups) Explain(s *OperatorSetup, err error) error {
	if err == nil || len(all) == 1 {
		return err
	}
	return fmt.Errorf("shard %d: %w", s.Shard, err)
}

// Each calls do for one shard after another. Shards share nothing, so one that fails keeps none of the others waiting.
func (a *App) Each(all Setups, do func(*OperatorSetup) error) (err error) {
	for _, s := range all {
		err = errors.Join(err, all.Explain(s, do(s)))
	}
	if err != nil {
		a.Reported = false // Under --json, the error follows the shards that went well.
	}
	return err
}

// Configured gives cmd the flag --config, and has it call run with the shards that this names.
func Configured(cmd *cobra.Command, run func(context.Context, Setups) error) *cobra.Command {
	return configuredBy(ReadOperatorSetup, cmd, run)
}

// forEachShard is Configured for a command that treats each shard by itself.
func (a *App) forEachShard(cmd *cobra.Command, run func(context.Context, *OperatorSetup) error) *cobra.Command {
	return Configured(cmd, func(ctx context.Context, all Setups) error {
		return a.Each(all, func(s *OperatorSetup) error { return run(ctx, s) })
	})
}

func configuredBy(read func(path string) (*OperatorSetup, error), cmd *cobra.Command, run func(context.Context, Setups) error) *cobra.Command {
	values := registerConfigs(cmd)
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		all, err := readSetups(*values, read)
		if err != nil {
			return err
		}
		return run(cmd.Context(), all)
	}
	return cmd
}

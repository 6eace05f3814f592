package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
)

func (a *App) AuditCommand() *cobra.Command {
	var archive string
	var follow bool
	var every time.Duration
	cmd := &cobra.Command{
		Use:   "audit [DATA-DIRECTORY]",
		Short: "Re-verify every name, in the registry or on a disk",
		Long: `Take nobody's word for anything: check every name's chain, every owner's signature, the roots,
and the checkpoint's certificate.

Without an argument, it downloads every shard of the running registry, and 5 operators must answer.
With one, it reads the data directory of a stopped operator, or one shard's directory of a
mirror or an import. If that is of a later roster and the registry is down, it follows the
changes of roster in the directory.

The home directory keeps the checkpoint that was audited, and the next audit must extend it. If that
finds a second history, it exits with 8 and saves both checkpoints, for "ark verify". A rescue is
reported as one, and is no failure.

With --follow it keeps a copy of the ledger in the home directory, and goes on auditing what is new until
Ctrl-C or a fault. Each report then counts only the new records, and 9 operators must answer.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if follow && (len(args) > 0 || every <= 0) {
				return exit.Errorf(exit.Usage, "--follow takes no directory, and an --every of more than 0")
			}
			v, err := a.Locate(cmd.Context())
			if err != nil {
				return err
			}
			defer a.KeepRemembering(v)()
			before, err := a.lastAudited(v)
			if err != nil {
				return err
			}
			if len(args) == 1 {
				return a.auditDirectory(cmd.Context(), v, before, args[0], archive)
			} else if archive != "" {
				return exit.Errorf(exit.Usage, "--archive goes with a data directory")
			} else if follow {
				return a.followAudit(cmd.Context(), v, before, every)
			}
			reports := make([]audit.Report, v.Shards())
			_, err = audit.EachShard(v, func(shard int) (_ *cert.CertifiedCheckpoint, err error) {
				reports[shard], err = before.Registry(cmd.Context(), v, shard, nil, a.Progress())
				return reports[shard].Checkpoint, err
			})
			if err != nil {
				return a.auditError(v, err)
			}
			a.reportAudit(a.remember(v, reports...), reports...)
			return nil
		},
	}
	cmd.Flags().StringVar(&archive, "archive", "", "the `directory` with that operator's old segments, if it has one")
	cmd.Flags().BoolVar(&follow, "follow", false, "go on auditing each new page of the ledger")
	cmd.Flags().DurationVar(&every, "every", 10*time.Second, "with --follow, how long to wait between two audits")
	return cmd
}

func (a *App) auditDirectory(ctx context.Context, v *cert.Verifier, before audit.Memory, path, archive string) error {
	if _, err := os.Stat(path); err != nil {
		return err
	}
	locked, err := disk.OpenDir(path)
	if err != nil {
		return exit.Errorf(exit.Error, "%w\nStop that process, or audit the running registry with \"ark audit\".", err)
	}
	defer locked.Close()
	var dir disk.FS = locked
	if archive != "" {
		if dir, err = ledger.WithArchive(locked, disk.ReadOnly(archive)); err != nil {
			return err
		}
	}
	report, err := audit.Directory(ctx, dir, v, before, a.Progress())
	var warning string
	if errors.Is(err, cert.ErrUnknownRoster) {
		if v, warning, err = a.learnRosters(ctx, dir); err != nil {
			return err
		}
		report, err = audit.Directory(ctx, dir, v, before, a.Progress())
	}
	if err != nil {
		return a.auditError(v, err)
	}
	if warning == "" { // After a warning the checkpoint may be forged. If it were remembered, the true registry would later pass for a fork.
		warning = a.remember(v, report)
	}
	a.reportAudit(warning, report)
	return nil
}

// remember stores the checkpoints of some reports, for the next audit to extend. A failure is only a warning, since
// this audit stands anyway.
func (a *App) remember(v *cert.Verifier, reports ...audit.Report) (warning string) {
	for _, r := range reports {
		if err := a.rememberAudit(v, r); err != nil {
			warning = fmt.Sprintf("the next audit cannot be compared with this one: %v", err)
			a.Notef("warning: %s", warning)
		}
	}
	return warning
}

// learnRosters returns a Verifier for auditing a directory whose roster is later than any known here. It asks the
// operators first, since retired keys could have forged the rosters in the directory. If no operator answers, it
// follows the directory's rosters with a warning, but does not remember them.
func (a *App) learnRosters(ctx context.Context, dir disk.FS) (v *cert.Verifier, warning string, _ error) {
	a.Notef("the roster has changed; asking the operators for it")
	unanswered := a.Briefly(ctx, func(ctx context.Context, c *client.Client) error {
		v = c.Verifier()
		_, err := home.NewestRoster(ctx, c)
		return err
	})
	if v == nil || exit.Of(unanswered) != exit.Unavailable {
		return v, "", unanswered
	}
	stored, err := members.StoredChanges(dir, v.Genesis())
	if err := cmp.Or(err, v.Follow(stored...)); err != nil {
		return nil, "", shell.AuditError(err)
	}
	if len(stored) == 0 {
		return nil, "", unanswered
	}
	warning = fmt.Sprintf("too few operators answer, so roster %d is taken from the directory itself. Retired keys could have forged it", len(stored)+1)
	a.Notef("warning: %s", warning)
	return v, warning, nil
}

// reportAudit prints the result of an audit. It includes any warning in the JSON, since a program does not read
// standard error.
func (a *App) reportAudit(warning string, reports ...audit.Report) {
	type view struct {
		Shard      int           `json:"shard"`
		Checkpoint uint64        `json:"checkpoint"`
		Root       record.Digest `json:"root"`
		Names      uint64        `json:"names"`
		Records    uint64        `json:"records"`
		Signatures uint64        `json:"signatures"`
		Withheld   uint64        `json:"withheld,omitempty"`
		Sequel     *audit.Sequel `json:"since_last_audit,omitempty"`
	}
	var shards []view
	for _, r := range reports {
		k := r.Checkpoint
		shards = append(shards, view{k.Shard, k.Number, k.Root, k.Names, r.Records, r.Signatures, r.Withheld, r.Sequel})
	}
	result := map[string]any{"valid": true, "shards": shards}
	if warning != "" {
		result["warning"] = warning
	}
	a.Report(result, func() {
		for _, s := range shards {
			a.Printf("Shard %d is sound at checkpoint %d: %d names, %d records, %d signatures, root %.12s.",
				s.Shard, s.Checkpoint, s.Names, s.Records, s.Signatures, s.Root)
			a.printSequel(s.Sequel)
			if s.Withheld > 0 {
				a.Printf("Its checkpoint %d has not been audited: a few operators show it, and none serves its pages.", s.Withheld)
			}
		}
	})
}

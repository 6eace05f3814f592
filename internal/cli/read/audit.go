package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
)

func (a *App) AuditCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "audit [DATA-DIRECTORY]",
		Short: "Re-verify every name, in the registry or on a disk",
		Long: `Take nobody's word for anything: check every name's chain, every owner's signature, the roots,
and the checkpoint's certificate.

Without an argument, it downloads every shard of the running registry, and 5 operators must answer.
With one, it reads the data directory of a stopped operator, or one shard's directory of a
mirror or an import. If that is of a later roster and the registry is down, it follows the
changes of roster in the directory.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			v, err := a.Locate(cmd.Context())
			if err != nil {
				return err
			}
			defer a.KeepRemembering(v)()
			if len(args) == 1 {
				return a.auditDirectory(cmd.Context(), v, args[0])
			}
			reports := make([]audit.Report, v.Shards())
			_, err = audit.EachShard(v, func(shard int) (_ *cert.CertifiedCheckpoint, err error) {
				reports[shard], err = audit.Registry(cmd.Context(), v, shard, nil, a.Progress())
				return reports[shard].Checkpoint, err
			})
			if err != nil {
				return shell.AuditError(err)
			}
			a.reportAudit("", reports...)
			return nil
		},
	}
}

func (a *App) auditDirectory(ctx context.Context, v *cert.Verifier, path string) error {
	if _, err := os.Stat(path); err != nil {
		return err
	}
	dir, err := disk.OpenDir(path)
	if err != nil {
		return exit.Errorf(exit.Error, "%w\nStop that process, or audit the running registry with \"ark audit\".", err)
	}
	defer dir.Close()
	report, err := audit.Directory(ctx, dir, v, a.Progress())
	var warning string
	if errors.Is(err, cert.ErrUnknownRoster) {
		if v, warning, err = a.learnRosters(ctx, dir); err != nil {
			return err
		}
		report, err = audit.Directory(ctx, dir, v, a.Progress())
	}
	if err != nil {
		return shell.AuditError(err)
	}
	a.reportAudit(warning, report)
	return nil
}

// learnRosters returns a Verifier for a directory that is of a later roster than is known here. It asks the operators first, since retired
// keys could have forged the rosters in the directory. If none answers it follows those with a warning, but does not remember them.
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

// reportAudit puts any warning in the JSON, since a program does not read what a person has been told on standard error.
func (a *App) reportAudit(warning string, reports ...audit.Report) {
	type view struct {
		Shard      int           `json:"shard"`
		Checkpoint uint64        `json:"checkpoint"`
		Root       record.Digest `json:"root"`
		Names      uint64        `json:"names"`
		Records    uint64        `json:"records"`
		Signatures uint64        `json:"signatures"`
		Withheld   uint64        `json:"withheld,omitempty"`
	}
	var shards []view
	for _, r := range reports {
		shards = append(shards, view{r.Checkpoint.Shard, r.Checkpoint.Number, r.Checkpoint.Root, r.Checkpoint.Names, r.Records, r.Signatures, r.Withheld})
	}
	result := map[string]any{"valid": true, "shards": shards}
	if warning != "" {
		result["warning"] = warning
	}
	a.Report(result, func() {
		for _, s := range shards {
			a.Printf("Shard %d is sound at checkpoint %d: %d names, %d records, %d signatures, root %.12s.",
				s.Shard, s.Checkpoint, s.Names, s.Records, s.Signatures, s.Root)
			if s.Withheld > 0 {
				a.Printf("Its checkpoint %d has not been audited: a few operators show it, and none serves its pages.", s.Withheld)
			}
		}
	})
}

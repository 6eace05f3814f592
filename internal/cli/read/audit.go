package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
)

func (a *app) auditCommand() *cobra.Command {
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
			v, err := a.locate(cmd.Context())
			if err != nil {
				return err
			}
			defer a.keepRemembering(v)()
			if len(args) == 1 {
				return a.auditDirectory(cmd.Context(), v, args[0])
			}
			reports := make([]audit.Report, v.Shards())
			_, err = audit.EachShard(v, func(shard int) (_ *cert.CertifiedCheckpoint, err error) {
				reports[shard], err = audit.Registry(cmd.Context(), v, shard, nil, a.progress())
				return reports[shard].Checkpoint, err
			})
			if err != nil {
				return auditError(err)
			}
			a.reportAudit("", reports...)
			return nil
		},
	}
}

func (a *app) auditDirectory(ctx context.Context, v *cert.Verifier, path string) error {
	if _, err := os.Stat(path); err != nil {
		return err
	}
	dir, err := disk.OpenDir(path)
	if err != nil {
		return fail(exitError, "%w\nStop that process, or audit the running registry with \"ark audit\".", err)
	}
	defer dir.Close()
	report, err := audit.Directory(ctx, dir, v, a.progress())
	var warning string
	if errors.Is(err, cert.ErrUnknownRoster) {
		if v, warning, err = a.learnRosters(ctx, dir); err != nil {
			return err
		}
		report, err = audit.Directory(ctx, dir, v, a.progress())
	}
	if err != nil {
		return auditError(err)
	}
	a.reportAudit(warning, report)
	return nil
}

// learnRosters returns a Verifier for a directory that is of a later roster than is known here. It asks the operators first, since retired
// keys could have forged the rosters in the directory. If none answers it follows those with a warning, but does not remember them.
func (a *app) learnRosters(ctx context.Context, dir disk.FS) (v *cert.Verifier, warning string, _ error) {
	a.notef("the roster has changed; asking the operators for it")
	unanswered := a.briefly(ctx, func(ctx context.Context, c *client.Client) error {
		v = c.Verifier()
		_, err := newestRoster(ctx, c)
		return err
	})
	if v == nil || exitCode(unanswered) != exitUnavailable {
		return v, "", unanswered
	}
	stored, err := members.StoredChanges(dir, v.Genesis())
	if err := cmp.Or(err, v.Follow(stored...)); err != nil {
		return nil, "", auditError(err)
	}
	if len(stored) == 0 {
		return nil, "", unanswered
	}
	warning = fmt.Sprintf("too few operators answer, so roster %d is taken from the directory itself. Retired keys could have forged it", len(stored)+1)
	a.notef("warning: %s", warning)
	return v, warning, nil
}

func auditError(err error) error {
	_, local := errors.AsType[*fs.PathError](err)
	switch {
	case errors.Is(err, audit.ErrUnreachable):
		return fail(exitUnavailable, "%w\nSee \"ark status\".", err)
	case errors.Is(err, cert.ErrRetired):
		return failure{err, exitRetired}
	case local || errors.Is(err, context.Canceled):
		return err
	}
	return fail(exitInvalid, "the audit failed: %w", err)
}

// progress notes how far a long job is, every few seconds.
func (a *app) progress() audit.Progress {
	last := time.Now()
	return func(stage audit.Stage, done, total uint64) {
		if time.Since(last) > 2*time.Second {
			last = time.Now()
			a.notef("%s: %d of %d pages", stage, done, total)
		}
	}
}

// reportAudit puts any warning in the JSON, since a program does not read what a person has been told on standard error.
func (a *app) reportAudit(warning string, reports ...audit.Report) {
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
	a.report(result, func() {
		for _, s := range shards {
			a.printf("Shard %d is sound at checkpoint %d: %d names, %d records, %d signatures, root %.12s.",
				s.Shard, s.Checkpoint, s.Names, s.Records, s.Signatures, s.Root)
			if s.Withheld > 0 {
				a.printf("Its checkpoint %d has not been audited: a few operators show it, and none serves its pages.", s.Withheld)
			}
		}
	})
}

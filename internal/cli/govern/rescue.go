package govern

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
)

func (a *App) RescueCommand() *cobra.Command {
	return shell.Group("rescue", "Restart a registry that has lost five disks", `When too many operators have lost their disks at once, nothing more can be certified. Nine offline
keys can then restart the registry, under the same id, from its newest certified checkpoint and the
writes that the surviving disks prove. Each party runs halt, plan, sign and apply, in this order.
docs/recovery.md has the whole procedure.`,
		a.rescueHaltCommand(), a.rescuePlanCommand(), a.rescueSignCommand(), a.rescueApplyCommand(), a.rescueCertificatesCommand())
}

const surveyFormat = "ark/survey/4"

// maxRescueFile bounds a survey or a plan. Each may hold all the writes in an operator's log.
const maxRescueFile = 2<<30 - 1

type surveyFile struct {
	Format string `json:"format"`
	Survey []byte `json:"survey"`
}

func (a *App) rescueHaltCommand() *cobra.Command {
	var out string
	var collect time.Duration
	cmd := serve.Configured(&cobra.Command{
		Use:   "halt",
		Short: "Keep a stopped operator from starting, and write a survey of its disk",
		Long: `Keep a stopped operator from starting until a rescue is applied, and write a survey of what its disk
holds. Run it for each shard, on an empty directory too, and publish the surveys. They hold nothing secret.

It first answers in the operator's place for a while. Commands and gateways that reach it hand in the
certificates of their last writes, and the survey has those too. Ctrl-C ends that early.`,
		Example: "  ark rescue halt --config 0.toml --out norway-0.survey",
	}, func(ctx context.Context, s *serve.OperatorSetup) error { return a.halt(ctx, s, out, collect) })
	cmd.Flags().DurationVar(&collect, "collect", 10*time.Second, "for how long to take the certificates that clients hand in")
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the survey to")
	return shell.Required(cmd, "out")
}

func (a *App) halt(ctx context.Context, s *serve.OperatorSetup, out string, collect time.Duration) error {
	if collect < 0 {
		return exit.Errorf(exit.Usage, "--collect cannot be negative")
	}
	data, err := a.serve.OpenData(s)
	if err != nil {
		return err
	}
	defer data.Close()
	if data.Left { // The key may be running at its new place.
		return s.ExplainCustody(custody.ErrLeft)
	}
	survey, err := rescue.Halt(data, s.Registry, s.Shard, s.PrivateKey)
	if err == nil {
		err = data.NoteHalt()
	}
	if err != nil {
		return err
	}
	if err := data.PostNotice(); err != nil {
		a.Notef("warning: the halt cannot be noted beside the configuration: %v.\nIf a volume with this operator's data comes back, halt again before the operator starts.", err)
	}
	if _, err := os.Stat(out); err == nil { // found out now, and not after the wait
		return shell.ExplainExists(fmt.Errorf("%s: %w", out, os.ErrExist))
	}
	if collect > 0 {
		if survey, err = a.collect(ctx, s, data, survey, collect); err != nil {
			return err
		}
	}
	if err := files.WriteJSON(files.Create, out, surveyFile{surveyFormat, codec.Append(nil, survey)}); err != nil {
		return shell.ExplainExists(err)
	}
	var checkpoint uint64
	if survey.Checkpoint != nil {
		checkpoint = survey.Checkpoint.Number
	}
	code := rescue.HaltCode(survey.Digest())
	a.Report(map[string]any{"file": out, "shard": s.Shard, "halt_code": code, "remembers": survey.Remembers, "checkpoint": checkpoint}, func() {
		a.Printf("Halted shard %d, whose ledger is at checkpoint %d. Publish %s, and the files ledger-* and rosters in %s.", s.Shard, checkpoint, out, s.Data)
		if s.Archive != "" {
			a.Printf("Put the files ledger-pages* of %s among them.", s.Archive)
		}
		a.Printf("Take this to your offline machine, which signs only a plan of this halt: --halt-code %s", code)
		if survey.LacksCheckpoint() {
			a.Printf("That checkpoint is damaged or missing, so the plan needs a sound copy of the ledger. Failing that, it needs these pages.")
		}
		if !survey.Remembers {
			a.Printf("It has no complete log. If this is not one of the disks that were lost, check the directory, and halt again.")
		}
	})
	return nil
}

// collect takes clients' certificates for a while, and returns the survey that has them.
func (a *App) collect(ctx context.Context, s *serve.OperatorSetup, data disk.FS, survey *rescue.Survey, wait time.Duration) (*rescue.Survey, error) {
	listener, err := net.Listen("tcp", s.Listen)
	if err != nil {
		a.Notef("warning: no client can hand its certificates in here: %v", err)
		return survey, nil
	}
	defer listener.Close()
	a.Notef("Halted. Taking the certificates that clients hand in at %s, for %v.", s.Listen, wait)
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	collected, err := rescue.Collect(ctx, listener, data, s.Registry, s.PrivateKey, survey)
	if collected.Full {
		a.Notef("warning: there was no room for all the certificates. Ask owners to send theirs with \"ark rescue certificates\".")
	}
	if err != nil || collected.Added == 0 {
		return survey, err
	}
	a.Notef("Clients have handed in %d certificates.", collected.Added)
	return rescue.Halt(data, s.Registry, s.Shard, s.PrivateKey)
}

func readSurvey(path string) (*rescue.Survey, error) {
	var file surveyFile
	if err := files.ReadLargeJSON(path, &file, maxRescueFile); err != nil {
		return nil, err
	}
	if err := shell.CheckFormat(path, file.Format, surveyFormat); err != nil {
		return nil, err
	}
	survey := new(rescue.Survey)
	if err := codec.Decode(file.Survey, survey); err != nil {
		return nil, exit.Errorf(exit.Invalid, "%s: %w", path, err)
	}
	return survey, nil
}

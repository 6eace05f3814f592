package govern

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/ledger"
)

func (a *App) rescueHaltCommand() *cobra.Command {
	var out string
	var collect time.Duration
	cmd := serve.Configured(&cobra.Command{
		Use:   "halt",
		Short: "Keep a stopped operator from starting, and write a survey of its disk",
		Long: `Keep a stopped operator from starting until a rescue is applied, and write a survey of what its disk
holds. Name every shard, also one whose directory is empty, and publish the surveys. They hold nothing secret.

It first answers in the operator's place for a while. Commands and gateways that reach it hand in the
certificates of their last writes, and the survey has those too. Ctrl-C ends that early.`,
		Example: "  ark rescue halt --config /etc/ark --out norway.survey",
	}, func(ctx context.Context, all serve.Setups) error { return a.halt(ctx, all, out, collect) })
	cmd.Flags().DurationVar(&collect, "collect", 10*time.Second, "for how long to take the certificates that clients hand in")
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the survey to; with several shards, a.survey stands for a-0.survey and so on")
	return shell.Required(cmd, "out")
}

// A halted is a shard that has halted, and whose directory is still locked.
type halted struct {
	*serve.OperatorSetup
	data   *custody.Dir
	survey *rescue.Survey
	out    string

	collected rescue.Collection
	err       error // of collecting
}

func (a *App) halt(ctx context.Context, all serve.Setups, out string, collect time.Duration) error {
	if collect < 0 {
		return exit.Errorf(exit.Usage, "--collect cannot be negative")
	}
	var shards []*halted
	failed := a.serve.Each(all, func(s *serve.OperatorSetup) (err error) {
		h := &halted{OperatorSetup: s, out: out}
		if ext := filepath.Ext(out); len(all) > 1 {
			h.out = fmt.Sprintf("%s-%d%s", out[:len(out)-len(ext)], s.Shard, ext)
		}
		if h.data, err = a.serve.OpenData(s); err != nil {
			return err
		}
		if err := a.haltShard(h); err != nil {
			return errors.Join(err, h.data.Close())
		}
		shards = append(shards, h)
		return nil
	})
	for _, h := range shards {
		defer h.data.Close()
	}
	if failed != nil { // The administrator should hear of that now, and not after the wait. A halt can be repeated.
		return failed
	}
	if collect > 0 {
		a.collect(ctx, shards, collect)
	}
	var codes []string
	for _, h := range shards {
		if err := a.finishHalt(h, len(all) == 1); err != nil {
			a.Reported = false
			return all.Explain(h.OperatorSetup, err)
		}
		codes = append(codes, rescue.HaltCode(h.survey.Digest()))
	}
	if len(all) > 1 {
		code := jointCode(all.Shards(), codes)
		a.Report(map[string]any{"shards": all.Shards(), "halt_code": code}, func() { a.printHaltCode(code) })
	}
	return nil
}

func (a *App) haltShard(h *halted) (err error) {
	if h.data.Left { // The key may be running at its new place.
		return h.ExplainCustody(custody.ErrLeft)
	}
	if h.survey, err = rescue.Halt(h.data, h.Registry, h.Shard, h.PrivateKey); err != nil {
		return err
	}
	if err := h.data.NoteHalt(); err != nil {
		return err
	}
	if err := h.data.PostNotice(); err != nil {
		a.Notef("warning: the halt cannot be noted beside the configuration: %v.\nIf a volume with this operator's data comes back, halt again before the operator starts.", err)
	}
	if _, err := os.Stat(h.out); err == nil {
		return shell.ExplainExists(fmt.Errorf("%s: %w", h.out, os.ErrExist))
	}
	return nil
}

// collect takes clients' certificates for a while, in all the shards at once.
func (a *App) collect(ctx context.Context, shards []*halted, wait time.Duration) {
	var collecting sync.WaitGroup
	for _, h := range shards {
		listener, err := net.Listen("tcp", h.Listen)
		if err != nil {
			a.Notef("warning: no client can hand its certificates in here: %v", err)
			continue
		}
		defer listener.Close()
		l, closeLedger := h.openLedger()
		defer closeLedger()
		ctx, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		a.Notef("Halted. Taking the certificates that clients hand in at %s, for %v.", h.Listen, wait)
		collecting.Go(func() {
			h.collected, h.err = rescue.Collect(ctx, listener, h.data, h.Registry, h.PrivateKey, h.survey, l)
		})
	}
	collecting.Wait()
}

// openLedger returns the shard's ledger, or nil if that cannot be used.
func (h *halted) openLedger() (_ *ledger.Ledger, closeAll func()) {
	archive, closeArchive, err := h.OpenArchive()
	if err != nil {
		return nil, func() {}
	}
	if whole, err := ledger.WithArchive(h.data, archive); err == nil {
		if l := rescue.OpenLedger(whole, h.Registry, h.survey); l != nil {
			return l, func() { l.Close(); closeArchive() }
		}
	}
	return nil, func() { closeArchive() }
}

// finishHalt writes a shard's survey, with the certificates that have been handed in.
func (a *App) finishHalt(h *halted, alone bool) error {
	if h.collected.Full {
		a.Notef("warning: there was no room for all the certificates. Ask owners to send theirs with \"ark rescue certificates\".")
	}
	if h.err == nil && h.collected.Added > 0 {
		a.Notef("Clients have handed in %d certificates.", h.collected.Added)
		h.survey, h.err = rescue.Halt(h.data, h.Registry, h.Shard, h.PrivateKey)
	}
	if h.err != nil {
		return h.err
	}
	if err := files.WriteJSON(files.Create, h.out, surveyFile{surveyFormat, codec.Append(nil, h.survey)}); err != nil {
		return shell.ExplainExists(err)
	}
	var checkpoint uint64
	if h.survey.Checkpoint != nil {
		checkpoint = h.survey.Checkpoint.Number
	}
	code := rescue.HaltCode(h.survey.Digest())
	a.Report(map[string]any{"file": h.out, "shard": h.Shard, "halt_code": code, "remembers": h.survey.Remembers, "checkpoint": checkpoint}, func() {
		a.Printf("Halted shard %d, whose ledger is at checkpoint %d. Publish %s, and the files ledger-* and rosters in %s.", h.Shard, checkpoint, h.out, h.Data)
		if h.Archive != "" {
			a.Printf("Put the files ledger-pages* of %s among them.", h.Archive)
		}
		if alone {
			a.printHaltCode(code)
		} else {
			a.Field("own code", code)
		}
		if h.survey.LacksCheckpoint() {
			a.Printf("That checkpoint is damaged or missing, so the plan needs a sound copy of the ledger. Failing that, it needs these pages.")
		}
		if !h.survey.Remembers {
			a.Printf("It has no complete log. If this is not one of the disks that were lost, check the directory, and halt again.")
		}
	})
	return nil
}

func (a *App) printHaltCode(code string) {
	a.Printf("Take this to your offline machine, which signs only a plan of this halt: --halt-code %s", code)
}

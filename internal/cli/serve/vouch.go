package serve

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

// vouchWait is how long "vouch" waits for a running operator, which answers within a moment unless its machine is starved.
const vouchWait = 10 * time.Second

func (a *App) vouchCommand() *cobra.Command {
	return a.forEachShard(&cobra.Command{
		Use:   "vouch",
		Short: "Tell a running operator that its machine has not been restored",
		Long: `After its machine has booted, an operator cannot tell a power cut from a snapshot that has been put back. So
it waits until nine others have let it in. When five or more are in that state or down, nobody can be let
in, and "ark status" shows who awaits a vouch.

If you know that nothing on this machine has been restored, copied or lost since the operator last ran, say
so with this. It then votes from its disk. If that is untrue, the operator counts among the
four that may lie, so never run this from a script that starts the machine.`,
		Example: "  ark operator vouch --config /etc/ark",
	}, a.vouch)
}

func (a *App) vouch(ctx context.Context, s *OperatorSetup) error {
	if found, err := custody.Inspect(s.Paths(), s.PrivateKey.Public()); err != nil {
		return s.ExplainCustody(err)
	} else if found.Verdict() != custody.Current || hasForgotten(s.Data) {
		return exit.Errorf(exit.Refused, "%s is empty or has been put back from a copy, or its log has been lost in another way, and no word can make up for that.\n"+
			"Its operator rejoins once nine others are live. If five have lost their disks, see docs/recovery.md.", s.Data)
	}
	if err := s.checkLabel(disk.ReadOnly(s.Data)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, vouchWait)
	defer cancel()
	if err := custody.Vouch(ctx, s.Data); errors.Is(err, custody.ErrNotRunning) {
		return exit.Errorf(exit.Unavailable, "%s: %w. Start it, and vouch then.", s.Data, err)
	} else if err != nil {
		return s.ExplainCustody(err)
	}
	a.Report(map[string]any{"data": s.Data, "shard": s.Shard}, func() {
		a.Printf("Vouched for %s. The operator votes as soon as it is needed; see \"ark status\".", s.Data)
	})
	return nil
}

// hasForgotten reports whether a directory's log is damaged, or was begun after a loss from which the operator has yet to rejoin.
func hasForgotten(data string) bool {
	const readings = 10 // A running operator may trim its log during one.
	var err error
	for range readings {
		var frames []*signer.Frame
		view, _ := disk.Scratch(disk.ReadOnly(data)) // One that cannot be listed has no frames.
		if frames, err = signer.Frames(view); err == nil {
			return len(frames) == 0 || frames[len(frames)-1].Lost
		}
	}
	return errors.Is(err, wal.ErrCorrupt)
}

// mayVoteFromDisk reports whether there is any reason to believe that an operator's log holds all that it has signed. k
// is the checkpoint that its ledger has reached.
//
// Whoever runs "init", or applies a rescue, declares that the key has signed nothing that the new log lacks. That is
// false if the command is repeated after a disk has been lost with its rollback guard. So the declaration only lets the
// key's first epoch begin, and lapses once a checkpoint shows that the peers have begun it.
func mayVoteFromDisk(trust custody.Trust, v *cert.Verifier, key record.PublicKey, k *cert.CertifiedCheckpoint) bool {
	if trust != custody.Declared || k == nil || k.Certificate == nil || k.Number <= v.LastRestart(k.Shard) {
		return trust != custody.Doubted
	}
	signers := v.RosterAt(k.Certificate.Members[0].Header.Roster)
	if signers == nil {
		return false
	}
	_, seated := signers.Seat(key)
	return !seated
}

// noteProven returns an operator's Config.Proven, which notes on disk whether it is proven. If that note cannot be
// written, the operator stops, since the old note could claim more than is true.
func noteProven(s *service, data *custody.Dir) func(*node.Grant) {
	return func(grant *node.Grant) {
		if err := data.NoteProven((*custody.Grant)(grant)); err != nil {
			s.tasks.Go(func() error { return err })
		}
	}
}

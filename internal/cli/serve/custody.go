package serve

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Paths says where the operator keeps its data, and what outlives that.
func (s *OperatorSetup) Paths() custody.Paths {
	paths := custody.Locate(s.Data, s.Keep, s.Registry.ID(), s.Shard).For(s.PrivateKey)
	paths.Notice = s.path + ".halted"
	return paths
}

// lockData locks the data directory and its rollback guard, and makes sure that the directory is not another shard's.
func (s *OperatorSetup) lockData() (*custody.Dir, error) {
	// Create the parents readable by all. Root may be running this for an operator's user, who is given the data
	// directory but not its parents.
	if err := os.MkdirAll(filepath.Dir(filepath.Clean(s.Data)), 0o755); err != nil {
		return nil, err
	}
	data, err := disk.OpenDir(s.Data)
	if errors.Is(err, disk.ErrInUse) {
		return nil, fmt.Errorf("%w\nStop the operator that is using it first", err)
	} else if err != nil {
		return nil, err
	}
	if err := s.checkLabel(data); err != nil {
		return nil, errors.Join(err, data.Close())
	}
	held, err := custody.Open(s.Paths(), data, s.PrivateKey.Public())
	if err != nil {
		return nil, errors.Join(s.ExplainCustody(err), data.Close())
	}
	return held, nil
}

// OpenData is lockData for an operator that may have run before. It also reports if the directory has been restored,
// and reads the rosters.
func (a *App) OpenData(s *OperatorSetup) (*custody.Dir, error) {
	data, err := s.lockData()
	if err != nil {
		return nil, err
	}
	if data.Restored != "" {
		a.Notef("warning: %s has been put back from a copy, since %s.\nIts log has been set aside, and the operator has lost its memory.", s.Data, data.Restored)
	}
	if err := s.OpenRosters(data); err != nil {
		return nil, errors.Join(err, data.Close())
	}
	return data, nil
}

// OpenRosters adds the changes of roster that the operator has stored to those that were handed out.
func (s *OperatorSetup) OpenRosters(data *custody.Dir) error {
	return s.ExplainCustody(members.OpenRosters(data.Guard, data, s.rosters))
}

func (s *OperatorSetup) adviseOnRosters() string {
	return fmt.Sprintf("If there is a later roster, get its changes from someone whom you trust, and put them in %s. Retired keys could otherwise deceive it.", home.HandedOutWith(s.Genesis))
}

// mayHaveLostRosters reports whether an operator knows only the first roster because it has lost its rollback guard
// along with its data. Keys that have left the roster since could then lead it into a registry of their own. An
// administrator can declare that there have been no changes, with an empty file of changes.
func (s *OperatorSetup) mayHaveLostRosters(found custody.Finding) bool {
	_, err := os.Stat(home.HandedOutWith(s.Genesis))
	return err != nil && s.rosters.Roster().Version() == 1 && found.RanUnder == 0 && found.Verdict() != custody.Current
}

// ExplainCustody adds what to do to an error about the data directory's past or its rollback guard.
func (s *OperatorSetup) ExplainCustody(err error) error {
	switch {
	case errors.Is(err, custody.ErrLeft):
		return exit.Errorf(exit.Usage, "%w. If this is its new place, or the move is called off, use \"ark operator move in\".", err)
	case errors.Is(err, custody.ErrHasRun):
		return exit.Errorf(exit.Usage, "%w, as %s or the machine's memory shows. After losing a disk, just use \"ark operator run\".", err, s.Keep)
	case errors.Is(err, members.ErrRostersLost):
		return exit.Errorf(exit.Usage, "%w.\n%s\nOnly if the other operators confirm that the roster has never changed, move the damaged file \"rosters\" out of %s.",
			err, s.adviseOnRosters(), s.Data)
	case errors.Is(err, disk.ErrInUse):
		return fmt.Errorf("%w\nShard %d is running already, from another data directory. Correct \"shard\", or stop the other first", err, s.Shard)
	case exit.IsAny(err, os.ErrPermission, syscall.EROFS):
		return fmt.Errorf("%w\nThe operator must own %s and its rollback guard, %s. The setting \"keep\" names another", err, s.Data, s.Keep)
	}
	return err
}

func (a *App) moveCommand() *cobra.Command {
	step := func(use, short string, do func(*custody.Dir) error, next string) *cobra.Command {
		return a.forEachShard(&cobra.Command{Use: use, Short: short}, func(_ context.Context, s *OperatorSetup) error {
			data, err := a.OpenData(s)
			if err != nil {
				return err
			}
			defer data.Close()
			if err := do(data); err != nil {
				return err
			}
			a.Report(map[string]any{"data": s.Data, "restored": data.Restored != ""}, func() { a.Printf("Moved %s: %s. Next: %s", use, s.Data, next) })
			return nil
		})
	}
	return shell.Group("move", "Move a stopped operator to another disk or machine", `An operator takes a copy of its data directory for an old backup, and counts its memory as lost. To
move it on purpose, stop it, run "out", copy the directory, and run "in" at the new place. After "out"
the old place no longer starts, so one key cannot run on two machines.`,
		step("out", "Keep the operator from starting here, and allow its directory to be copied", (*custody.Dir).MoveOut,
			`copy it, run "ark operator move in" on the copy, and delete this one`),
		step("in", "Let the operator start here, from a directory that has been moved out", a.moveIn, "ark operator run"))
}

// moveIn carries out "ark operator move in". It accepts an empty directory only for a key that has been moved out of
// here, since such a key could otherwise never start again after its disk was lost.
func (a *App) moveIn(data *custody.Dir) error {
	switch empty := data.Verdict() == custody.Empty; {
	case empty && !data.Left:
		return exit.Errorf(exit.Usage, "%s has no log. Copy the directory that has been moved out to there first.", data)
	case empty:
		a.Notef("warning: %s has no log, so the operator would start as after a lost disk.\nIf you have the directory that was moved out, copy it to there, and move in again.", data)
	}
	return data.MoveIn()
}

// awaitAlone waits for as long as another process answers for this key, or too few peers answer to tell. Two processes
// with one key would contradict each other, and be convicted. It is for an operator whose directory is empty or a copy,
// since the original may have been left running on another machine.
func (s *OperatorSetup) awaitAlone(ctx context.Context, log *slog.Logger, found custody.Finding) error {
	const askFor, warnEvery = 2 * time.Second, time.Minute
	c, err := client.Dial(ctx, client.Config{Genesis: s.Registry, Memory: client.NoMemory, RosterChanges: s.rosters.Changes(0)})
	if err != nil {
		return err
	}
	defer c.Close()
	for warned := (map[string]time.Time{}); ctx.Err() == nil; {
		turn, cancel := context.WithTimeout(ctx, askFor)
		accounts := c.Status(turn)
		why := whyWait(s.PrivateKey.Public(), s.Shard, c.Verifier().Roster(), accounts, found)
		if why == "" {
			cancel()
			break
		}
		if time.Since(warned[why]) >= warnEvery {
			warned[why] = time.Now()
			log.Warn(why)
		}
		<-turn.Done()
		cancel()
	}
	return ctx.Err()
}

// whyWait returns the reason why awaitAlone must go on waiting, or "". If the key has run on this machine since it
// booted, the machine is no spare, so it need not wait for peers to answer.
func whyWait(key record.PublicKey, shard int, r *roster.Roster, accounts []client.Status, found custody.Finding) string {
	answered := 0
	for _, account := range accounts {
		if account.Shard == shard && account.Err == nil {
			answered++
		}
	}
	switch _, seated := r.Seat(key); {
	case runsElsewhere(key, shard, r, accounts):
		return `another process answers for this seat, so this one waits. If that is yours, stop it, and run "ark operator move out" there`
	case seated && !found.RanSinceBoot && answered < r.Size().OneHonest():
		return "this operator has no log, and waits until enough peers answer to show that no other process has its key. Check the network and the firewall"
	}
	return ""
}

// runsElsewhere reports whether an operator with this key is running on another machine: the key itself has answered,
// or more than f peers have a link to its seat. The peers know even if the seat's host name now points at this machine,
// since they keep their connections to the old one.
func runsElsewhere(key record.PublicKey, shard int, r *roster.Roster, accounts []client.Status) bool {
	seat, seated := r.Seat(key)
	linked := 0
	for _, account := range accounts {
		switch {
		case !seated || account.Shard != shard || account.Err != nil:
		case account.Operator.Key == key:
			return true
		case seat < len(account.Links) && account.Links[seat] > 0:
			linked++
		}
	}
	return linked >= r.Size().OneHonest()
}

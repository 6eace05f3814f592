// Package loopback runs 13 "arklab node" processes on Linux's loopback, behind relays of its own, and does them harm.
package loopback

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Seats is the number of operators.
const Seats = 13

const firstPort = 19300

// A Cluster is the operators and their network. One goroutine at a time may harm it. A step that fails is left for Close to report.
type Cluster struct {
	network
	Genesis []byte
	// OnCrash is told of an operator that exits by itself.
	OnCrash func(seat int, err error)

	arklab, dir, host string
	workload          *workload.Workload
	listeners         []net.Listener
	operators         [Seats]operator
	err               error
}

type operator struct {
	rig.Node
	starts  int
	program string // the arklab that it runs, if not the cluster's
	key     string // the file of its key, if that is not the seat's first
}

// New prepares a cluster in dir, in which the given seats tell the given lies. No operator runs yet.
func New(arklab, dir string, seed uint64, lies map[int][]string) (*Cluster, error) {
	// An address of its own lets several clusters use the same ports.
	pid := os.Getpid()
	c := &Cluster{
		arklab: arklab, dir: dir, workload: &workload.Workload{Name: "arkcheck", Seed: int64(seed)},
		host: net.IPv4(127, byte(128+pid>>16), byte(pid>>8), byte(pid)).String(),
	}
	c.changed, c.conns = sync.NewCond(&c.mu), map[net.Conn]bool{}
	for seat := range Seats {
		if lies[seat] != nil {
			c.workload.Liars = append(c.workload.Liars, workload.Liar{Operator: seat, Attack: workload.Attack{Behaviours: lies[seat]}})
		}
	}
	c.try(c.workload.WriteForServers(c.path("workload.json")))
	if err := rig.Run(c.command(arklab, "genesis", "--hosts", c.host, "--port", fmt.Sprint(firstPort))); err != nil {
		return nil, err
	}
	genesis, err := os.ReadFile(c.path("genesis.json"))
	c.Genesis = genesis
	for seat := 0; c.try(err) && seat < Seats; seat++ {
		var listener net.Listener
		listener, err = net.Listen("tcp", fmt.Sprintf("%s:%d", c.host, firstPort+seat))
		if err == nil {
			c.listeners = append(c.listeners, listener)
			go c.serve(seat, listener)
		}
	}
	if c.err != nil {
		return nil, c.Close()
	}
	return c, nil
}

// Close stops everything, and returns the first step that failed.
func (c *Cluster) Close() error {
	for seat := range Seats {
		c.Kill(seat)
	}
	for _, l := range c.listeners {
		l.Close()
	}
	c.Reset()
	return c.err
}

func (c *Cluster) try(err error) bool {
	if c.err == nil {
		c.err = err
	}
	return err == nil
}

func (c *Cluster) path(format string, args ...any) string {
	return filepath.Join(c.dir, fmt.Sprintf(format, args...))
}

func (c *Cluster) backDoor(seat int) string {
	return fmt.Sprintf("%s:%d", c.host, firstPort+Seats+seat)
}

func (c *Cluster) command(program, verb string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, append([]string{verb, "workload.json"}, args...)...)
	cmd.Dir, cmd.Env = c.dir, append(os.Environ(), "GOMAXPROCS=2")
	return cmd
}

// of returns the operators in some seats.
func (c *Cluster) of(seats ...int) (operators []*operator) {
	for _, seat := range seats {
		operators = append(operators, &c.operators[seat])
	}
	return operators
}

func (c *Cluster) disk(seat int) rig.Disk { return rig.Disk(c.path("data-%d", seat)) }

// Start starts those of the seats that are dead, and resumes the rest.
func (c *Cluster) Start(seats ...int) {
	rig.Resume(c.of(seats...)...)
	for _, seat := range seats {
		if o := &c.operators[seat]; o.Process() == nil {
			_, err := c.spawn(seat, o, c.OnCrash)
			c.try(err)
		}
	}
}

func (c *Cluster) spawn(seat int, o *operator, onCrash func(seat int, err error)) (log string, _ error) {
	cmd := c.command(cmp.Or(o.program, c.arklab), "node", "--seat", fmt.Sprint(seat), "--dir", fmt.Sprintf("data-%d", seat), "--listen", c.backDoor(seat),
		"--trusted", "127.0.0.0/8", // because everyone calls from the relay's address
		fmt.Sprintf("--init=%t", o.starts == 0), "--key="+o.key)
	log = c.path("operator-%d.%d.log", seat, o.starts)
	o.starts++
	return log, o.Start(cmd, log, func(p *child.Process) {
		if err := p.Crash(); err != nil {
			onCrash(seat, err)
		}
	})
}

// Kill kills the seats at one moment, which drops their unsynced writes, and waits until they are gone.
func (c *Cluster) Kill(seats ...int) { rig.Kill(c.of(seats...)...) }

// Install stops a seat as systemd would, and has it run another program from its next start.
func (c *Cluster) Install(seat int, arklab string) {
	rig.Stop(c.of(seat)...)
	c.operators[seat].program = arklab
}

// Refuses stops a seat, and reports whether another program exits on its directory because a file is in a newer format.
// Any other exit is a crash.
func (c *Cluster) Refuses(ctx context.Context, seat int, arklab string) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	o := &c.operators[seat]
	defer c.Install(seat, o.program)
	c.Install(seat, arklab)
	var crash error // It is set before the operator counts as dead.
	log, err := c.spawn(seat, o, func(_ int, err error) { crash = err })
	for c.try(err) && ctx.Err() == nil {
		dead := o.Process() == nil
		text, _ := os.ReadFile(log)
		if dead && bytes.Contains(text, []byte("arklab: "+disk.ErrUnknownFormat.Error())) {
			return true
		} else if dead || bytes.Contains(text, []byte(`"state":"live"`)) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	if rig.Stop(o); crash != nil {
		c.OnCrash(seat, crash)
	}
	return false
}

// DraftNewKey makes a key for a seat, and returns its file and a change of roster that all the offline keys needed have signed.
// The change is nil if that fails.
func (c *Cluster) DraftNewKey(present *roster.Roster, seat int) (keyFile string, change *record.Record) {
	genesis := new(roster.Genesis)
	if !c.try(json.Unmarshal(c.Genesis, genesis)) {
		return "", nil
	}
	keyFile, change, err := rig.NewKey(c.dir, genesis.ID(), present, seat, c.workload.OfflineKeys(present.Size().Quorum()))
	c.try(err)
	return keyFile, change
}

// DraftRevision returns a change of roster to another revision of the rules, which all the offline keys needed have signed, or nil.
func (c *Cluster) DraftRevision(present *roster.Roster, revision int) *record.Record {
	genesis, rules := new(roster.Genesis), present.Rules
	rules.Revision = revision
	content, err := present.Amend(rules)
	if !c.try(err) || !c.try(json.Unmarshal(c.Genesis, genesis)) {
		return nil
	}
	change, err := content.Sign(genesis.ID(), present.Record, c.workload.OfflineKeys(present.Size().Quorum())...)
	c.try(err)
	return change
}

// Rekey stops a seat as systemd would, and has it sign with the key in a file from its next start, on the same directory.
func (c *Cluster) Rekey(seat int, keyFile string) {
	c.Install(seat, c.operators[seat].program)
	c.operators[seat].key = filepath.Base(keyFile) // It runs in the directory where DraftNewKey put that.
}

// Damage kills a seat, and inverts one byte in the middle of each of its files whose name matches a pattern.
func (c *Cluster) Damage(seat int, pattern string) {
	c.Kill(seat)
	files, err := filepath.Glob(c.path("data-%d/%s", seat, pattern))
	c.try(err)
	for _, file := range files {
		if data, err := os.ReadFile(file); c.try(err) && len(data) > 0 {
			data[len(data)/2] ^= 0xff
			c.try(os.WriteFile(file, data, 0o600))
		}
	}
}

// Pause stops the seats, and waits until every thread has stopped.
func (c *Cluster) Pause(seats ...int) { rig.Pause(c.of(seats...)...) }

// Wipe kills the seats, and empties their disks.
func (c *Cluster) Wipe(seats ...int) {
	c.Kill(seats...)
	for _, seat := range seats {
		c.try(c.disk(seat).Wipe())
	}
}

// Snapshot copies the seats' disks as they are at one moment.
func (c *Cluster) Snapshot(seats ...int) {
	for _, seat := range seats {
		c.Pause(seat)
		c.try(c.disk(seat).Snapshot(c.path("snapshot-%d", seat)))
		c.Start(seat)
	}
}

// RollBack kills the seats, and puts their snapshots in place of their disks.
func (c *Cluster) RollBack(seats ...int) {
	c.Kill(seats...)
	for _, seat := range seats {
		c.try(c.disk(seat).Restore(c.path("snapshot-%d", seat)))
	}
}

// Lies adds up what the liars report having done, by behaviour.
func (c *Cluster) Lies() map[string]int {
	total := map[string]int{}
	logs, _ := filepath.Glob(c.path("operator-*.log"))
	for _, log := range logs {
		var last struct{ Stats struct{ Lies map[string]int } }
		text, _ := os.ReadFile(log)
		for line := range bytes.Lines(text) {
			json.Unmarshal(line, &last) // other lines are not JSON
		}
		for behaviour, count := range last.Stats.Lies {
			total[behaviour] += count
		}
	}
	return total
}

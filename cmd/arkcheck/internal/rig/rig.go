// Package rig runs 13 "arklab node" processes on Linux's loopback, behind relays of its own, and does them harm.
package rig

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/child"
)

// Seats is the number of operators.
const Seats = 13

const firstPort = 19300

// A Rig is a cluster. One goroutine at a time may harm it. A step that fails is left for Close to report.
type Rig struct {
	network
	Genesis []byte
	// OnCrash is told of an operator that exits by itself.
	OnCrash func(seat int, err error)

	arklab, dir, host string
	seed              uint64
	listeners         []net.Listener
	operators         [Seats]operator
	err               error
}

type operator struct {
	process atomic.Pointer[child.Process] // nil when it is not meant to run
	watched chan struct{}                 // closed once any crash of that process has been told
	starts  int
	program string // the arklab that it runs, if not the rig's
	key     string // the file of its key, if that is not the seat's first
}

// New prepares a cluster in dir, in which the given seats tell the given lies. No operator runs yet.
func New(arklab, dir string, seed uint64, lies map[int][]string) (*Rig, error) {
	// An address of its own lets several rigs use the same ports.
	pid := os.Getpid()
	r := &Rig{arklab: arklab, dir: dir, seed: seed, host: net.IPv4(127, byte(128+pid>>16), byte(pid>>8), byte(pid)).String()}
	r.changed, r.conns = sync.NewCond(&r.mu), map[net.Conn]bool{}
	var liars []any
	for seat := range Seats {
		if lies[seat] != nil {
			liars = append(liars, map[string]any{"operator": seat, "behaviours": lies[seat]})
		}
	}
	workload, _ := json.Marshal(map[string]any{"name": "arkcheck", "seed": seed, "liars": liars})
	r.try(os.WriteFile(r.path("workload.json"), workload, 0o644))
	if out, err := r.command(arklab, "genesis", "--hosts", r.host, "--port", fmt.Sprint(firstPort)).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("arklab genesis: %w: %s", err, out)
	}
	genesis, err := os.ReadFile(r.path("genesis.json"))
	r.Genesis = genesis
	for seat := 0; r.try(err) && seat < Seats; seat++ {
		var listener net.Listener
		listener, err = net.Listen("tcp", fmt.Sprintf("%s:%d", r.host, firstPort+seat))
		if err == nil {
			r.listeners = append(r.listeners, listener)
			go r.serve(seat, listener)
		}
	}
	if r.err != nil {
		return nil, r.Close()
	}
	return r, nil
}

// Close stops everything, and returns the first step that failed.
func (r *Rig) Close() error {
	for seat := range Seats {
		r.Kill(seat)
	}
	for _, l := range r.listeners {
		l.Close()
	}
	r.Reset()
	return r.err
}

func (r *Rig) try(err error) bool {
	if r.err == nil {
		r.err = err
	}
	return err == nil
}

func (r *Rig) path(format string, args ...any) string {
	return filepath.Join(r.dir, fmt.Sprintf(format, args...))
}

func (r *Rig) backDoor(seat int) string { return fmt.Sprintf("%s:%d", r.host, firstPort+Seats+seat) }

func (r *Rig) command(program, verb string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, append([]string{verb, "workload.json"}, args...)...)
	cmd.Dir, cmd.Env = r.dir, append(os.Environ(), "GOMAXPROCS=2")
	return cmd
}

// running returns the processes of those of the seats that are meant to run.
func (r *Rig) running(seats ...int) (processes []*child.Process) {
	for _, seat := range seats {
		if p := r.operators[seat].process.Load(); p != nil {
			processes = append(processes, p)
		}
	}
	return processes
}

// Start starts those of the seats that are dead, and resumes the rest.
func (r *Rig) Start(seats ...int) {
	child.Resume(r.running(seats...)...)
	for _, seat := range seats {
		if o := &r.operators[seat]; o.process.Load() == nil {
			r.try(r.spawn(seat, o))
		}
	}
}

func (r *Rig) spawn(seat int, o *operator) error {
	cmd := r.command(cmp.Or(o.program, r.arklab), "node", "--seat", fmt.Sprint(seat), "--dir", fmt.Sprintf("data-%d", seat), "--listen", r.backDoor(seat),
		"--trusted", "127.0.0.0/8", // because everyone calls from the relay's address
		fmt.Sprintf("--init=%t", o.starts == 0), "--key="+o.key)
	p, err := child.Start(cmd, r.path("operator-%d.%d.log", seat, o.starts))
	if err != nil {
		return err
	}
	watched := make(chan struct{})
	o.watched = watched
	o.starts++
	o.process.Store(p)
	go func() {
		defer close(watched)
		if err := p.Crash(); err != nil {
			r.OnCrash(seat, err)
		}
	}()
	return nil
}

// Kill kills the seats at one moment, which drops their unsynced writes, and waits until they are gone.
func (r *Rig) Kill(seats ...int) {
	child.Kill(r.running(seats...)...)
	for _, seat := range seats {
		if o := &r.operators[seat]; o.process.Load() != nil {
			<-o.watched
			o.process.Store(nil)
		}
	}
}

// Install stops a seat as systemd would, and has it run another program from its next start.
func (r *Rig) Install(seat int, arklab string) {
	child.Stop(30*time.Second, r.running(seat)...)
	r.Kill(seat)
	r.operators[seat].program = arklab
}

// Rekey stops a seat as systemd would, and has it sign with the key in a file from its next start, on the same directory.
func (r *Rig) Rekey(seat int, keyFile string) {
	r.Install(seat, r.operators[seat].program)
	r.operators[seat].key = filepath.Base(keyFile) // It runs in the directory where DraftNewKey put that.
}

// Damage kills a seat, and inverts one byte in the middle of each of its files whose name matches a pattern.
func (r *Rig) Damage(seat int, pattern string) {
	r.Kill(seat)
	files, err := filepath.Glob(r.path("data-%d/%s", seat, pattern))
	r.try(err)
	for _, file := range files {
		if data, err := os.ReadFile(file); r.try(err) && len(data) > 0 {
			data[len(data)/2] ^= 0xff
			r.try(os.WriteFile(file, data, 0o600))
		}
	}
}

// Pause stops the seats, and waits until every thread has stopped.
func (r *Rig) Pause(seats ...int) { child.Pause(r.running(seats...)...) }

// Wipe kills the seats, and empties their disks.
func (r *Rig) Wipe(seats ...int) {
	r.Kill(seats...)
	for _, seat := range seats {
		r.removeDisk(seat)
		r.try(os.Mkdir(r.path("data-%d", seat), 0o700))
	}
}

// removeDisk also removes the file by which arklab knows a disk to be intact, so that nothing speaks for the one that takes its place.
func (r *Rig) removeDisk(seat int) {
	r.try(os.RemoveAll(r.path("data-%d", seat)))
	r.try(os.RemoveAll(r.path("data-%d.intact", seat)))
}

// Snapshot copies the seats' disks as they are at one moment.
func (r *Rig) Snapshot(seats ...int) {
	for _, seat := range seats {
		r.Pause(seat)
		r.try(os.CopyFS(r.path("snapshot-%d", seat), os.DirFS(r.path("data-%d", seat))))
		r.Start(seat)
	}
}

// RollBack kills the seats, and puts their snapshots in place of their disks.
func (r *Rig) RollBack(seats ...int) {
	r.Kill(seats...)
	for _, seat := range seats {
		r.removeDisk(seat)
		r.try(os.Rename(r.path("snapshot-%d", seat), r.path("data-%d", seat)))
	}
}

// Lies adds up what the liars report having done, by behaviour.
func (r *Rig) Lies() map[string]int {
	total := map[string]int{}
	logs, _ := filepath.Glob(r.path("operator-*.log"))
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

package wide

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/child"
)

// A machine is what an operator's administrator knows about its hardware, and its process cannot. The check vouches
// only where a truthful person would, and only after a boot. So an operator that asks for a person after a mere restart
// gets no help, and fails the run.
type machine struct {
	sync.Mutex      // held while the administrator vouches, so that the vouch cannot reach a disk that is restored meanwhile
	booted     bool // its memory has been lost since its operator was last proven
	rolledBack bool // and so have some of its disk's writes
}

// memory returns the tmpfs that stands for the memory of a node's machine.
func (c *cluster) memory(n *node) string { return filepath.Join(c.memories, n.name) }

// intactFile is arklab's stand-in for that memory and for the administrator.
func (c *cluster) intactFile(n *node) string { return c.disk(n).IntactPath() }

// at has a command run on a node's machine.
func (c *cluster) at(n *node, cmd *exec.Cmd) *exec.Cmd {
	must(os.MkdirAll(c.memory(n), 0o700))
	cmd.Env = append(cmd.Env, "ARK_RUNTIME_DIR="+c.memory(n))
	return cmd
}

// boot empties the memory of machines whose processes are dead.
func (c *cluster) boot(nodes ...*node) {
	for _, n := range nodes {
		must(os.RemoveAll(c.memory(n)))
		if err := os.Truncate(c.intactFile(n), 0); !errors.Is(err, os.ErrNotExist) {
			must(err)
		}
		n.machine.Lock()
		n.machine.booted = true
		n.machine.Unlock()
	}
}

// doubt keeps anybody from vouching for the disks of some dead operators, until their peers have let them in.
func (c *cluster) doubt(nodes ...*node) {
	for _, n := range nodes {
		must(os.RemoveAll(c.intactFile(n)))
		n.machine.Lock()
		n.machine.rolledBack = true
		n.machine.Unlock()
	}
}

// attend acts as an operator's administrator, from the start of a process until it is proven or life ends.
func (c *cluster) attend(life context.Context, n *node, p *child.Process, vouch []string) {
	for proven := false; !proven && life.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var said string
		proven, said = n.readiness()
		n.machine.Lock()
		switch m := &n.machine; {
		case n.Process() != p:
		case proven:
			m.booted, m.rolledBack = false, false
		case strings.Contains(said, "awaits vouch") && m.booted && !m.rolledBack:
			cmd := exec.CommandContext(life, vouch[0], vouch[1:]...)
			cmd.Dir = c.dir
			cmd.Env = os.Environ()
			c.at(n, cmd).Run() // It fails if the operator is paused or killed just then, and is tried again.
		}
		n.machine.Unlock()
	}
}

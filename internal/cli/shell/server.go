package shell

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/spool"
)

const serverNote = "server"

// MarkServer marks a command as one that runs until it is stopped, whatever becomes of its terminal or of the reader of its output.
func MarkServer(cmd *cobra.Command) {
	if cmd.Annotations == nil {
		cmd.Annotations = map[string]string{}
	}
	cmd.Annotations[serverNote] = "true"
}

// becomeServer keeps a long-running command from being blocked or ended by its output or its terminal. It must come
// before the command's first line of output, which could otherwise wait for ever on a full pipe.
func (sh *Shell) becomeServer() {
	// Ignore SIGHUP and SIGPIPE. Go would end the process at a hangup, or at the first line that nobody reads. systemd
	// takes either for a clean exit, and would not start the server again.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
	stdout, stderr := spool.New(sh.Stdout), spool.New(sh.Stderr)
	sh.Stdout, sh.Stderr, sh.spools = stdout, stderr, []*spool.Writer{stdout, stderr}
}

// flushOutput does not wait long, since a server that has failed is started again only once it has exited.
func (sh *Shell) flushOutput() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for _, s := range sh.spools {
		s.Flush(ctx)
	}
}

// DroppedLines counts the lines of a server's output that were lost because nobody read them.
func (sh *Shell) DroppedLines() (count float64) {
	for _, s := range sh.spools {
		count += float64(s.Dropped())
	}
	return count
}

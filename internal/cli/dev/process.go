package dev

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// stopGrace is how long a process has to end by itself before it is killed.
const stopGrace = 15 * time.Second

// A process is one child. It logs to path+".log", and its id is in path+".pid" while it runs.
type process struct {
	path  string
	args  []string
	admin string // serves /readyz

	stop  context.CancelFunc
	ended chan struct{}
}

func (p *process) start(died func(error)) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(p.path+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	ctx, stop := context.WithCancel(context.Background())
	p.stop, p.ended = stop, make(chan struct{})
	cmd := exec.CommandContext(ctx, self, p.args...)
	cmd.Args[0] = "ark"
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttr()
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, stopGrace
	if err := cmd.Start(); err != nil {
		return err
	}
	os.WriteFile(p.path+".pid", fmt.Appendln(nil, cmd.Process.Pid), 0o644) // only a convenience
	go func() {
		defer close(p.ended)
		cmd.Wait()
		os.Remove(p.path + ".pid")
		if ctx.Err() == nil {
			died(fmt.Errorf("a process ended (%v); see %s.log. To start it again:\n  %s", cmd.ProcessState, p.path, strings.Join(cmd.Args, " ")))
		}
	}()
	return nil
}

func (p *process) ready(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.admin+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func awaitReady(ctx context.Context, processes []*process) error {
	for _, p := range processes {
		for !p.ready(ctx) {
			select {
			case <-p.ended:
				return fmt.Errorf("a process ended before it was ready; see %s.log", p.path)
			case <-ctx.Done():
				return fmt.Errorf("a process is not ready; see %s.log: %w", p.path, ctx.Err())
			case <-time.After(50 * time.Millisecond):
			}
		}
	}
	return nil
}

package dev

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/child"
)

// stopGrace is how long a process has to end by itself before it is killed.
const stopGrace = 15 * time.Second

// maxCores is how many cores one process may use at once. Waking a process costs less when its scheduler has fewer idle
// cores to search, and the processes together can still fill a large machine.
const maxCores = 4

// A process is one child. It logs to path+".log", and its id is in path+".pid" while it runs.
type process struct {
	path  string
	args  []string
	admin string // serves /readyz

	*child.Process
	gone chan struct{} // closed once it has ended and its id has been removed
}

func (p *process) start(died func(error)) (err error) {
	cmd := child.Self(p.args...)
	cmd.Args[0] = "ark"
	cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", min(runtime.GOMAXPROCS(0), maxCores)))
	p.Process, err = child.Start(cmd, p.path+".log")
	if err != nil {
		return err
	}
	os.WriteFile(p.path+".pid", fmt.Appendln(nil, p.Pid()), 0o644) // only a convenience
	p.gone = make(chan struct{})
	go func() {
		defer close(p.gone)
		crash := p.Crash()
		os.Remove(p.path + ".pid")
		if crash != nil {
			died(fmt.Errorf("a process ended (%v); see %s.log. To start it again:\n  %s", crash, p.path, strings.Join(cmd.Args, " ")))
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
			case <-p.gone:
				return fmt.Errorf("a process ended before it was ready; see %s.log", p.path)
			case <-ctx.Done():
				return fmt.Errorf("a process is not ready; see %s.log: %w", p.path, ctx.Err())
			case <-time.After(50 * time.Millisecond):
			}
		}
	}
	return nil
}

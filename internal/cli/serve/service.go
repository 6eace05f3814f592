package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/buildinfo"
	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/spool"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
)

// A service is what the long-running commands share: a log, metrics, and tasks that end together.
type service struct {
	ctx     context.Context
	log     *slog.Logger
	metrics *prometheus.Registry
	tasks   *errgroup.Group
}

// spoolOutput keeps whoever reads the command's output from ending it by going away, and from holding it up by reading no more.
func (a *app) spoolOutput() {
	if a.spools != nil {
		return
	}
	// Go would end the process at the first line that nobody reads, and by a signal that systemd takes for a clean exit.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	stdout, stderr := spool.New(a.stdout), spool.New(a.stderr)
	a.stdout, a.stderr, a.spools = stdout, stderr, []*spool.Writer{stdout, stderr}
}

// flushOutput does not wait long, since a server that has failed is started again only once it has exited.
func (a *app) flushOutput() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for _, s := range a.spools {
		s.Flush(ctx)
	}
}

func (a *app) droppedLines() (count float64) {
	for _, s := range a.spools {
		count += float64(s.Dropped())
	}
	return count
}

// serve calls start, and then waits until a signal comes or a task fails, and for every task to end.
func (a *app) serve(ctx context.Context, settings config.Log, start func(*service) error) error {
	a.spoolOutput()
	options := &slog.HandlerOptions{Level: settings.Level}
	s := &service{log: slog.New(slog.NewTextHandler(a.stderr, options)), metrics: prometheus.NewRegistry()}
	if a.json || settings.Format == "json" {
		s.log = slog.New(slog.NewJSONHandler(a.stderr, options))
	}
	if err := forbidCoreDumps(); err != nil {
		s.log.Warn("a crash may leave this server's keys in a core dump", "err", err)
	}
	s.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	build := prometheus.GaugeOpts{Name: "ark_build_info", Help: "1, with the version of the software.", ConstLabels: prometheus.Labels{"version": buildinfo.Version()}}
	s.metrics.MustRegister(prometheus.NewGaugeFunc(build, func() float64 { return 1 }))
	dropped := prometheus.CounterOpts{Name: "ark_log_dropped_lines_total", Help: "Lines of the log that were dropped because its reader had stalled."}
	s.metrics.MustRegister(prometheus.NewCounterFunc(dropped, a.droppedLines))
	s.tasks, s.ctx = errgroup.WithContext(ctx)
	s.tasks.Go(func() error { return start(s) })
	if err := s.tasks.Wait(); err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	s.log.Info("stopped", "why", context.Cause(ctx))
	return nil
}

// warnOfSystem logs what in the system's settings would hold a server back.
func (s *service) warnOfSystem() {
	for _, advice := range transport.Advice() {
		s.log.Warn("this system is not set up for a rush; see deploy/sysctl.conf", "advice", advice)
	}
}

// serveAdmin serves metrics and health at addr, if there is one. ready says why the service should get no traffic.
func (s *service) serveAdmin(addr string, ready func() error) error {
	return s.serveProbes(addr, map[string]func() error{"/readyz": ready})
}

// serveProbes is serveAdmin for a service that can be ready in several senses, each with a path of its own.
func (s *service) serveProbes(addr string, probes map[string]func() error) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	for path, ready := range probes {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, _ *http.Request) {
			if err := ready(); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintln(w, "ready")
		})
	}
	return s.serveHTTP("admin", addr, mux, admit.Default(), nil)
}

// serveHTTP serves handler at addr, if there is one, and over TLS unless config is nil.
func (s *service) serveHTTP(what, addr string, handler http.Handler, limits admit.Limits, config *tls.Config) error {
	if addr == "" {
		return nil
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	s.log.Info("serving HTTP", "for", what, "addr", listener.Addr().String())
	s.tasks.Go(func() error { return httpapi.Serve(s.ctx, listener, handler, limits, config) })
	return nil
}

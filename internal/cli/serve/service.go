package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/buildinfo"
	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
)

// A service is what the long-running commands share: a log, metrics, and tasks that end together.
type service struct {
	ctx      context.Context
	log      *slog.Logger
	metrics  prometheus.Registerer
	gathered prometheus.Gatherer // all that metrics has been given
	tasks    *errgroup.Group
}

// serve calls start, and then waits until a signal comes or a task fails, and for every task to end.
func (a *App) serve(ctx context.Context, settings config.Log, start func(*service) error) error {
	return a.serveLabelled(ctx, settings, nil, start)
}

// serveLabelled gives the labels to every metric, the process's own too, so that an alert can match any two of them.
func (a *App) serveLabelled(ctx context.Context, settings config.Log, labels prometheus.Labels, start func(*service) error) error {
	registry := prometheus.NewRegistry()
	options := &slog.HandlerOptions{Level: settings.Level}
	s := &service{log: slog.New(slog.NewTextHandler(a.Stderr, options)), metrics: prometheus.WrapRegistererWith(labels, registry), gathered: registry}
	if a.JSON || settings.Format == "json" {
		s.log = slog.New(slog.NewJSONHandler(a.Stderr, options))
	}
	if err := forbidCoreDumps(); err != nil {
		s.log.Warn("a crash may leave this server's keys in a core dump", "err", err)
	}
	s.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	build := prometheus.GaugeOpts{Name: "ark_build_info", Help: "1, with the version of the software.", ConstLabels: prometheus.Labels{"version": buildinfo.Version()}}
	s.metrics.MustRegister(prometheus.NewGaugeFunc(build, func() float64 { return 1 }))
	dropped := prometheus.CounterOpts{Name: "ark_log_dropped_lines_total", Help: "Lines of the log that were dropped because its reader had stalled."}
	s.metrics.MustRegister(prometheus.NewCounterFunc(dropped, a.DroppedLines))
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
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.gathered, promhttp.HandlerOpts{}))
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

func registerAdmin(cmd *cobra.Command, addr *string) {
	// --admin lets a monitor or a load balancer see how the server is doing. It is off by default because that port
	// asks for no credentials. Give a private address to any server that others rely on, as the units in deploy do.
	// journal/bugs/blind-mirror.md discusses a mirror's probes.
	cmd.Flags().StringVar(addr, "admin", "", "`address` for /metrics, /healthz and /readyz")
}

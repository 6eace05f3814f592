// Package mirror serves reads from a ledger.
package mirror

import (
	"context"
	"errors"
	"log/slog"
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/admit"
	"github.com/ark-registry/ark/internal/disk"
	"github.com/ark-registry/ark/internal/transport"
	"github.com/ark-registry/ark/internal/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Ledger is what a Service reads from: a *ledger.Ledger.
type Ledger interface {
	Checkpoint() *cert.CertifiedCheckpoint
	Prove(names []record.NameHash) (*cert.CertifiedCheckpoint, []cert.Item, error)
	History(from record.Slot, max int) ([]*record.Record, error)
	Changed() <-chan struct{}
}

type ServiceConfig struct {
	Verifier     *cert.Verifier
	Shard        int
	Ledger       Ledger
	Dial         func(ctx context.Context, seat int) (transport.Conn, error)
	CatchUpBytes float64
	Log          *slog.Logger
}

type Service struct{}

func NewService(ServiceConfig) *Service    { return &Service{} }
func (s *Service) Run(ctx context.Context) {}
func (s *Service) Handle(conn transport.Conn, source *admit.Source, m wire.Message) bool {
	return false
}
func (s *Service) Forget(conn transport.Conn) {}

type Config struct {
	Genesis  *roster.Genesis
	Shards   []int
	FS       func(shard int) disk.FS
	Listener net.Listener
	Dial     transport.DialFunc
	Wrap     func(transport.Conn) transport.Conn
	Limits   admit.Limits
	Log      *slog.Logger
	Metrics  prometheus.Registerer
	Ready    func()
}

func Run(ctx context.Context, cfg Config) error { return errors.New("mirror: not written yet") }

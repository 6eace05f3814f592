package dns

import (
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/record"
)

// A Ledger makes fresh lookups in a copy of the names that this process holds. It is a *mirror.Local.
type Ledger interface {
	Lookup(name record.NameHash, known record.Digest, deadline time.Time, done func(*record.Record, error))
}

// WithLedger returns a Registry that looks names up in ledger, and falls back on remote for any lookup that ledger
// refuses. So a gateway goes on answering while its copy catches up, and when the operators limit its questions.
func WithLedger(ledger Ledger, remote Registry) Registry { return &ledgerFirst{remote, ledger} }

type ledgerFirst struct {
	Registry
	ledger Ledger
}

func (r *ledgerFirst) LookupAsync(name string, deadline time.Time, done func(*client.Result, error)) {
	r.lookupChanged(name, record.Digest{}, deadline, done)
}

// A confirmer is a Registry that can prove a record fresh without reading it.
type confirmer interface {
	// lookupChanged is LookupAsync, but may end with mirror.ErrUnchanged if the fresh record has the digest known.
	lookupChanged(name string, known record.Digest, deadline time.Time, done func(*client.Result, error))
}

func (r *ledgerFirst) lookupChanged(name string, known record.Digest, deadline time.Time, done func(*client.Result, error)) {
	r.ledger.Lookup(record.HashName(name), known, deadline, func(found *record.Record, err error) {
		switch {
		case err == nil:
			done(&client.Result{Name: name, Record: found, Fresh: true}, nil)
		case err != mirror.ErrUnchanged && time.Now().Before(deadline):
			r.Registry.LookupAsync(name, deadline, done)
		default:
			done(nil, err)
		}
	})
}

// Package tlog publishes each shard's ledger as a transparency log, in the formats of c2sp.org/tlog-checkpoint and
// c2sp.org/tlog-witness.
//
// If more than four operators lied, they could show two readers two histories. A witness countersigns only a log that
// extends the last one which it has seen, so a reader who demands an honest witness's signature is safe from that.
// Witnesses know nothing of operators' certificates. So the mirror checks those, and signs each checkpoint with a key
// of its own.
package tlog

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// patience is how long a round waits for the registry, and for a witness.
const patience = 10 * time.Second

// A Registry is a client.Client.
type Registry interface {
	Verifier() *cert.Verifier
	NewestCheckpoint(ctx context.Context, shard int) (*cert.CertifiedCheckpoint, error)
	Consistency(ctx context.Context, k *cert.Checkpoint, pages uint64) ([]record.Digest, error)
}

// Config describes a Publisher.
type Config struct {
	Registry  Registry
	Key       record.PrivateKey
	Witnesses []string // their URLs, without /add-checkpoint
	Every     time.Duration
	Log       *slog.Logger
}

// A Publisher serves /v1/tlog/SHARD/checkpoint and /v1/tlog/SHARD/key.
type Publisher struct {
	Config
	shards []shard
}

type shard struct {
	signed    atomic.Pointer[[]byte] // the newest note, with the witnesses' lines
	witnesses []*witness
}

// New returns a Publisher that has no checkpoint until Run has found one.
func New(cfg Config) *Publisher {
	p := &Publisher{cfg, make([]shard, cfg.Registry.Verifier().Shards())}
	for i := range p.shards {
		for _, url := range cfg.Witnesses {
			p.shards[i].witnesses = append(p.shards[i].witnesses, &witness{url: url})
		}
	}
	return p
}

// keyOf returns the signer of a shard's log, and its public key in the form that witnesses take. Both bear the log's
// name, which is the same at every mirror. After a rescue the log has a new name, because a rescue may give pages up,
// which no witness would accept.
func (p *Publisher) keyOf(shard int) (_ note.Signer, public string) {
	v := p.Registry.Verifier()
	origin := fmt.Sprintf("ark/%v/%d", v.ID(), shard)
	if rescue := v.LastRescue(); rescue > 0 {
		origin += fmt.Sprint("/rescue-", rescue)
	}
	key, seed := p.Key.Public(), p.Key.Seed()
	public, _ = note.NewEd25519VerifierKey(origin, key[:]) // It fails only for a key of another size.
	verifier, _ := note.NewVerifier(public)
	const ed25519 = 1
	private := base64.StdEncoding.EncodeToString(append([]byte{ed25519}, seed[:]...))
	signer, _ := note.NewSigner(fmt.Sprintf("PRIVATE+KEY+%s+%08x+%s", origin, verifier.KeyHash(), private))
	return signer, public
}

// Run publishes until ctx ends.
func (p *Publisher) Run(ctx context.Context) {
	var shards sync.WaitGroup
	for i := range p.shards {
		shards.Go(func() {
			for ctx.Err() == nil {
				pause := p.Every
				if err := p.publish(ctx, i); err != nil {
					p.Log.Debug("no checkpoint to publish", "shard", i, "err", err)
					pause = min(pause, time.Second)
				}
				select {
				case <-ctx.Done():
				case <-time.After(pause):
				}
			}
		})
	}
	shards.Wait()
}

func (p *Publisher) publish(life context.Context, number int) error {
	ctx, cancel := context.WithTimeout(life, patience)
	defer cancel()
	signer, _ := p.keyOf(number)
	k, err := p.Registry.NewestCheckpoint(ctx, number)
	if err != nil {
		return err
	} else if now, _ := p.keyOf(number); now.Name() != signer.Name() {
		return fmt.Errorf("a rescue has begun the log %s", now.Name())
	}
	root := k.LogRoot
	if k.Pages == 0 {
		root = sha256.Sum256(nil) // RFC 6962, where the ledger has zero.
	}
	text := fmt.Sprintf("%s\n%d\n%s\n", signer.Name(), k.Pages, base64.StdEncoding.EncodeToString(root[:]))
	signed, err := note.Sign(&note.Note{Text: text}, signer)
	if err != nil {
		return err
	}
	s := &p.shards[number]
	signatures, errs := make([][]note.Signature, len(s.witnesses)), make([]error, len(s.witnesses))
	var asking sync.WaitGroup
	for i, w := range s.witnesses {
		asking.Go(func() { signatures[i], errs[i] = w.countersign(ctx, p.Registry, &k.Checkpoint, signed) })
	}
	asking.Wait()
	for i, w := range s.witnesses {
		err := errs[i]
		if err == nil {
			err = w.checkKeys(signer, s.witnesses)
		}
		if life.Err() == nil && w.isNews(err) {
			p.Log.Warn("a witness does not countersign", "witness", w.url, "log", signer.Name(), "err", err)
		}
		if err != nil {
			continue
		}
		for _, signature := range signatures[i] {
			signed = fmt.Appendf(signed, "— %s %s\n", signature.Name, signature.Base64)
		}
	}
	s.signed.Store(&signed)
	return nil
}

// Handle adds the Publisher's paths to a mux.
func (p *Publisher) Handle(mux *http.ServeMux) {
	for i := range p.shards {
		prefix := "GET /v1/tlog/" + strconv.Itoa(i)
		mux.HandleFunc(prefix+"/key", plain(func(w http.ResponseWriter) {
			_, public := p.keyOf(i)
			io.WriteString(w, public+"\n")
		}))
		mux.HandleFunc(prefix+"/checkpoint", plain(func(w http.ResponseWriter) {
			if signed := p.shards[i].signed.Load(); signed != nil {
				w.Write(*signed)
			} else {
				http.Error(w, "the mirror has no checkpoint yet", http.StatusServiceUnavailable)
			}
		}))
	}
}

func plain(write func(http.ResponseWriter)) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		write(w)
	}
}

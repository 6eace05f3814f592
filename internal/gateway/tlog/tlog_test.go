package tlog

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// addPage claims a name, and returns a checkpoint that has it.
func addPage(t *testing.T, c *client.Client, name string) *cert.CertifiedCheckpoint {
	key := record.GenerateKey()
	must(c.Claim(t.Context(), name, record.Sole(key.Public()), nil, key))
	return must(c.NewestCheckpoint(t.Context(), 0))
}

func TestEveryConsistencyProofIsThatOfTheRFC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for closed connections to drain
		c := inproc.StartSimulated(t, inproc.Options{}).Client()
		var checkpoints []*cert.CertifiedCheckpoint
		for i := range 19 {
			checkpoints = append(checkpoints, addPage(t, c, fmt.Sprint("n", i)))
		}
		for i, k := range checkpoints {
			for _, old := range checkpoints[:i+1] {
				var proof tlog.TreeProof
				for _, hash := range must(c.Consistency(t.Context(), &k.Checkpoint, old.Pages)) {
					proof = append(proof, tlog.Hash(hash))
				}
				if err := tlog.CheckTree(proof, int64(k.Pages), tlog.Hash(k.LogRoot), int64(old.Pages), tlog.Hash(old.LogRoot)); err != nil {
					t.Errorf("from %d pages to %d: %v", old.Pages, k.Pages, err)
				}
			}
		}
	})
}

func TestAnotherHistoryIsLoggedThoughTheWitnessWasFailingBefore(t *testing.T) {
	statuses := make(chan int, 1)
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(<-statuses) }))
	defer witness.Close()
	c, log := inproc.Start(t, inproc.Options{}).Client(), new(strings.Builder)
	p := New(Config{Registry: empty{c}, Key: record.GenerateKey(), Witnesses: []string{witness.URL}, Log: slog.New(slog.NewTextHandler(log, nil))})
	for _, status := range []int{404, 404, 422, 422} {
		statuses <- status
		must(0, p.publish(t.Context(), 0))
	}
	if strings.Count(log.String(), "\n") != 2 || !strings.Contains(log.String(), "ANOTHER HISTORY") {
		t.Errorf("the log says: %s", log)
	}
}

// An empty is a registry that shows no page, and does so at once.
type empty struct{ Registry }

func (empty) NewestCheckpoint(context.Context, int) (*cert.CertifiedCheckpoint, error) {
	return new(cert.CertifiedCheckpoint), nil
}

// startWitness runs litewitness for a log, until the test ends.
func startWitness(t *testing.T, logKey string) (url string) {
	dir, keys := t.TempDir(), agent.NewKeyring()
	t.Chdir(dir)
	public, private, _ := ed25519.GenerateKey(nil)
	must(0, keys.Add(agent.AddedKey{PrivateKey: private}))
	socket := must(net.Listen("unix", "agent"))
	t.Cleanup(func() { socket.Close() })
	go func() {
		for conn, err := socket.Accept(); err == nil; conn, err = socket.Accept() {
			go agent.ServeAgent(keys, conn)
		}
	}()
	origin, _, _ := strings.Cut(logKey, "+")
	for _, args := range [][]string{{"add-log", "-origin", origin}, {"add-key", "-origin", origin, "-key", logKey}} {
		if out, err := exec.Command(dnstest.Need(t, "witnessctl"), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	const addr = "127.0.0.1:7380"
	hash := sha256.Sum256(public)
	witness := exec.CommandContext(t.Context(), dnstest.Need(t, "litewitness"),
		"-listen", addr, "-ssh-agent", "agent", "-name", "witness.example", "-key", hex.EncodeToString(hash[:]), "-db", filepath.Join(dir, "litewitness.db"))
	witness.Stderr = t.Output()
	must(0, witness.Start())
	t.Cleanup(func() { witness.Wait() })
	dnstest.Eventually(t, "the witness listens", func() bool {
		conn, err := net.Dial("tcp", addr)
		return err == nil && conn.Close() == nil
	})
	return "http://" + addr
}

// A twin is another history under the name of a registry.
type twin struct {
	Registry
	original *cert.Verifier
}

func (w twin) Verifier() *cert.Verifier { return w.original }

func TestARealWitnessCountersignsOneHistoryOnly(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		c, log := inproc.Start(t, inproc.Options{}).Client(), new(strings.Builder)
		cfg := Config{Registry: c, Key: record.GenerateKey(), Every: time.Hour, Log: slog.New(slog.NewTextHandler(log, nil))}
		get := func(p *Publisher, file string) string {
			mux, reply := http.NewServeMux(), httptest.NewRecorder()
			p.Handle(mux)
			mux.ServeHTTP(reply, httptest.NewRequest("GET", "/v1/tlog/0/"+file, nil))
			return string(must(io.ReadAll(reply.Body)))
		}
		key := strings.TrimSpace(get(New(cfg), "key"))
		cfg.Witnesses = []string{startWitness(t, key)}
		want := func(p *Publisher, pages uint64, countersigned int) {
			t.Helper()
			must(0, p.publish(context.Background(), 0))
			signed := must(note.Open([]byte(get(p, "checkpoint")), note.VerifierList(must(note.NewVerifier(key)))))
			if size := strings.Split(signed.Text, "\n")[1]; size != fmt.Sprint(pages) || len(signed.UnverifiedSigs) != countersigned {
				t.Fatalf("%d pages should have %d countersignatures: %+v\n%s", pages, countersigned, signed, log)
			}
		}

		p := New(cfg)
		want(p, 0, 1)
		want(p, addPage(t, c, "a").Pages, 1)
		addPage(t, c, "b")
		pages := addPage(t, c, "c").Pages
		want(p, pages, 1)
		want(New(cfg), pages, 1) // A mirror that has restarted learns the witness's place from it.

		other := inproc.Start(t, inproc.Options{}).Client()
		for i := range pages {
			addPage(t, other, fmt.Sprint("n", i))
		}
		cfg.Registry = twin{other, c.Verifier()}
		if want(New(cfg), addPage(t, other, "last").Pages, 0); !strings.Contains(log.String(), "ANOTHER HISTORY") {
			t.Errorf("the log says: %s", log)
		}
	})
}

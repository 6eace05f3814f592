package keyfile

import (
	"crypto/ed25519"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/ssh/agent"

	"github.com/ark-registry/ark/record"
)

// A real agent's queue of connections is short, and the system refuses those that do not fit.
func TestManySignaturesDoNotOverrunAnAgent(t *testing.T) {
	const queue = 16
	t.Chdir(t.TempDir()) // The whole path may be too long for a socket.
	t.Setenv("SSH_AUTH_SOCK", "agent")
	public, private, _ := ed25519.GenerateKey(nil)
	keys := agent.NewKeyring()
	listener, err := net.Listen("unix", "agent")
	if err := errors.Join(err, keys.Add(agent.AddedKey{PrivateKey: private})); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var waiting atomic.Int32
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				fits := waiting.Add(1) <= queue
				time.Sleep(5 * time.Millisecond)
				if waiting.Add(-1); fits {
					agent.ServeAgent(keys, conn)
				}
			}()
		}
	}()
	signer, err := fromAgent(record.PublicKey(public))
	if err != nil {
		t.Fatal(err)
	}
	var signing sync.WaitGroup
	var failed atomic.Int32
	for range 300 {
		signing.Go(func() {
			if _, err := signer.SignMessage([]byte("ark/test")); err != nil {
				failed.Add(1)
			}
		})
	}
	if signing.Wait(); failed.Load() > 0 {
		t.Errorf("%d signatures have failed", failed.Load())
	}
}

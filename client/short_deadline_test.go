package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Every lookup of this reader has 400 ms, as behind "ark dns --timeout 400ms". The operators are well, and would answer in a few.
// The first lookups may be lost to the mirrors, but not all of them.
func TestAReaderWithVeryLittleTimeGetsPastSilentMirrors(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, _ := startCutOff(t, inproc.Options{Mirrors: 48})
		reader, failed := cluster.ClientWith(client.Config{}), 0
		for range 20 {
			short, cancel := context.WithTimeout(ctx, 400*time.Millisecond)
			if _, err := reader.Lookup(short, "a.ark"); err != nil {
				failed++
			}
			cancel()
			time.Sleep(500 * time.Millisecond)
		}
		if failed > 3 {
			t.Fatalf("%d lookups of 20 failed", failed)
		}
	})
}

// A gateway's lookup ends when its visitor hangs up. The reader is told no deadline, so none of its lookups is ever late.
func TestAReaderThatCancelsEarlyGetsPastSilentRelays(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, cluster, _ := start(t, inproc.Options{Mirrors: 8, Certified: true, Relays: true, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, ok := m.(*wire.Ask); ok && s.Mirror >= 0 {
					return nil
				}
				return m
			}}
		})})
		reader, failed := cluster.ClientWith(client.Config{}), 0
		for range 20 {
			endless, cancel := context.WithCancel(t.Context())
			time.AfterFunc(400*time.Millisecond, cancel)
			if _, err := reader.Lookup(endless, "a.ark"); err != nil {
				failed++
			}
			time.Sleep(500 * time.Millisecond)
		}
		if failed > 5 {
			t.Fatalf("%d lookups of 20 failed", failed)
		}
	})
}

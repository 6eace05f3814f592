// Command readers holds thousands of connections to one server, from addresses of the loopback network, and makes lookups on
// them at a steady rate. It times each from when it was due, and verifies none. See journal/mirrors-for-crowds.md.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

var (
	addr = flag.String("addr", "127.0.0.1:8300", "the server")
	// -genesis and -query choose cheaper ways to read, and are off so that a plain run measures the dearest. Give them to compare. A native
	// lookup took 134 to 139 µs of the server against 268 to 298, and naming the checkpoint took an answer from 3,700 bytes to 1,970
	// (journal/mirrors-for-crowds.md).
	genesisPath = flag.String("genesis", "", "speak the native protocol to this registry, and not HTTP")
	query       = flag.String("query", "", "more parameters for HTTP, such as &checkpoint=1")
	connections = flag.Int("connections", 15_000, "how many to hold")
	perAddress  = flag.Int("per-address", 100, "how many of them share an address")
	rate        = flag.Int("rate", 20_000, "lookups a second")
	duration    = flag.Duration("for", 20*time.Second, "how long")
)

// A reader makes one lookup, and returns the size of the answer.
type reader func() (bytes int, err error)

func main() {
	flag.Parse()
	open := openHTTP
	if *genesisPath != "" {
		open = opener(*genesisPath)
	}
	readers := make([]reader, *connections)
	var all sync.WaitGroup
	for first := range 32 {
		all.Go(func() {
			for i := first; i < len(readers); i += 32 {
				readers[i] = open(dial(i))
			}
		})
	}
	all.Wait()

	var mu sync.Mutex
	var took []time.Duration
	bytes, failures := 0, map[string]int{}
	began, gap := time.Now(), time.Second/time.Duration(*rate)
	for i, read := range readers {
		all.Go(func() {
			for due := time.Duration(i) * gap; due < *duration; due += time.Duration(len(readers)) * gap {
				time.Sleep(due - time.Since(began))
				size, err := read()
				mu.Lock()
				if err != nil {
					failures[fmt.Sprintf("%.24s", err)]++
				} else {
					took, bytes = append(took, time.Since(began)-due), bytes+size
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	if len(took) == 0 {
		log.Fatal(failures)
	}
	slices.Sort(took)
	fmt.Printf("%d answered in %.1f s, %d bytes each; p50 %v, p99 %v; failed: %v\n", len(took), time.Since(began).Seconds(), bytes/len(took),
		took[len(took)/2].Round(time.Millisecond), took[len(took)*99/100].Round(time.Millisecond), failures)
}

func dial(i int) net.Conn {
	source := i % max(1, *connections / *perAddress)
	return must((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(source>>8), byte(source))}}).Dial("tcp", *addr))
}

func openHTTP(conn net.Conn) reader {
	in := bufio.NewReader(conn)
	get := func(path string) (int, error) {
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: mirror\r\n\r\n", path)
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return 0, err
		}
		size, err := io.Copy(io.Discard, response.Body)
		if response.StatusCode != http.StatusOK {
			err = errors.New(response.Status)
		}
		return int(size), err
	}
	must(get("/icon.svg")) // a connection that says nothing is soon closed
	return func() (int, error) {
		var nonce [16]byte
		rand.Read(nonce[:])
		return get(fmt.Sprintf("/v1/names/n%x?nonce=%x%s", nonce[:4], nonce, *query))
	}
}

func opener(genesisPath string) func(net.Conn) reader {
	genesis := new(roster.Genesis)
	must(0, json.Unmarshal(must(os.ReadFile(genesisPath)), genesis))
	id := genesis.ID()
	return func(raw net.Conn) reader {
		dialer := transport.Dialer{Registry: id, TCP: func(context.Context, string) (net.Conn, error) { return raw, nil }}
		conn, has := must(dialer.Dial(context.Background(), *addr, 0, record.PublicKey{})), uint64(0)
		return func() (int, error) {
			ask := &wire.Ask{ID: 1, Ask: cert.Ask{Names: make([]record.NameHash, 1)}, Has: has}
			rand.Read(ask.Nonce[:])
			rand.Read(ask.Names[0][:])
			conn.Send(ask)
			m, err := conn.Recv()
			if err != nil {
				return 0, err
			}
			answer, ok := m.(*wire.Answer)
			if !ok {
				return 0, fmt.Errorf("%T", m)
			}
			if !answer.Brief {
				has = answer.Checkpoint.Number + 1
			}
			return len(must(wire.Append(nil, m))), nil
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

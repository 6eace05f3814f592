// Links measures how late messages come on one wide-area link, for several ways of carrying them. It needs what
// "arklab bench --network packets" needs. journal/links.md has the results.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/packets"
	"github.com/ark-registry/ark/internal/lab/wan"
)

var (
	roundTrip = flag.Duration("rtt", 150*time.Millisecond, "the link's round trip; 0 is plain loopback, to measure CPU")
	loss      = flag.Float64("loss", 0.1, "the percentage of packets lost, each way")
	traffic   = flag.String("traffic", "votes", "votes, bundles, or one-shot")
	ways      = flag.String("ways", "ark,bbr,reno,quic", "how to carry it: see the type way")
	copies    = flag.Int("links", 20, "links of each way, measured at once")
	quiet     = flag.Duration("quiet", 12*time.Second, "how long the links are quiet before the bell")
	busy      = flag.Duration("busy", 25*time.Second, "how long they are busy after it")
)

const roleVariable = "LINKS_ROLE"

func main() {
	flag.Parse()
	switch role := os.Getenv(roleVariable); {
	case *roundTrip == 0:
		measure()
	case role == "":
		again := child.Self(os.Args[1:]...)
		again.Env, again.Stdout, again.Stderr = append(os.Environ(), roleVariable+"=measure"), os.Stdout, os.Stderr
		check(must(packets.Isolate(again)).Wait())
	case role == "measure":
		forwarder := child.Self(os.Args[1:]...)
		forwarder.Env, forwarder.Stderr = append(os.Environ(), roleVariable+"=forward"), os.Stderr
		orders, said := must(forwarder.StdinPipe()), bufio.NewReader(must(forwarder.StdoutPipe()))
		must(child.Start(forwarder, ""))
		must(said.ReadString('\n'))
		measure()
		orders.Close()
		fmt.Print(must(said.ReadString('\n')))
	default:
		ms := roundTrip.Seconds() * 1000
		f := must(packets.Forward(packets.Config{Matrix: &wan.Matrix{RTT: [][]float64{{0, ms}, {ms, 0}}}, Cities: 2, Loss: *loss}))
		fmt.Println("ready")
		os.Stdin.Read(make([]byte, 1))
		account := f.Account()
		fmt.Printf("%d packets, %d lost; the forwarder missed %d, and was %.1f ms late at the p99\n", account.Sent, account.Lost, account.Missed, account.LateP99)
		select {}
	}
}

// A sample collects delays, in milliseconds.
type sample struct {
	mu     sync.Mutex
	delays []float64
}

func (s *sample) add(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delays = append(s.delays, d.Seconds()*1000)
}

func (s *sample) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.delays) == 0 {
		return fmt.Sprintf("%29s", "-")
	}
	slices.Sort(s.delays)
	at := func(q float64) float64 { return s.delays[int(q*float64(len(s.delays)-1))] }
	return fmt.Sprintf("%5.0f %5.0f %5.0f %5.0f %5.0f", at(0.5), at(0.9), at(0.99), at(0.999), at(1))
}

func measure() {
	list := strings.Split(*ways, ",")
	first, later := make([]sample, len(list)), make([]sample, len(list))
	var links sync.WaitGroup
	for i, name := range list {
		for n := range *copies {
			links.Go(func() {
				l := newLink(way(name), i**copies+n)
				if *traffic == "one-shot" {
					l.oneShots(&later[i])
				} else {
					l.stream(patterns[*traffic], &first[i], &later[i])
				}
			})
		}
	}
	links.Wait()
	fmt.Printf("%s, %v, %v%% lost: p50, p90, p99, p99.9 and worst, in ms, of the first 2 s | of the rest\n", *traffic, *roundTrip, *loss)
	messages := 0
	for i, name := range list {
		fmt.Printf("%-20s %v | %v\n", name, &first[i], &later[i])
		messages += len(first[i].delays) + len(later[i].delays)
	}
	if *roundTrip == 0 {
		var usage syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		fmt.Printf("%d µs of CPU for each of %d, both ends together\n", (usage.Utime.Nano()+usage.Stime.Nano())/1000/int64(messages), messages)
	}
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

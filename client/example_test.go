package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// registry starts a small registry for one example. A real program reads the genesis file with json.Unmarshal.
func registry() (genesis *roster.Genesis, stop func()) {
	cluster, err := inproc.New(inproc.Options{})
	if err != nil {
		log.Fatal(err)
	}
	return cluster.Genesis, cluster.Close
}

func Example() {
	genesis, stop := registry()
	defer stop()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	state, err := os.MkdirTemp("", "example") // A real program names a directory that outlasts it.
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(state)
	c, err := client.Dial(ctx, client.Config{Genesis: genesis, Memory: state})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	key := record.GenerateKey()
	_, err = c.Claim(ctx, "Bücher.ark", record.Sole(key.Public()), []byte("@ A 192.0.2.1"), key)
	switch lost, _ := errors.AsType[*client.LostError](err); {
	case lost != nil:
		log.Fatal("the name belongs to ", lost.Certified.Record.Owner.Keys)
	case errors.Is(err, client.ErrOutcomeUnknown):
		log.Fatal("it may have worked; run it again: ", err)
	case err != nil:
		log.Fatal("nothing has changed: ", err)
	}

	result, err := c.Lookup(ctx, "bücher")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s, version %d: %s (fresh: %t)\n", result.Name, result.Record.Version, result.Record.Data, result.Fresh)
	// Output: xn--bcher-kva.ark, version 1: @ A 192.0.2.1 (fresh: true)
}

// An owner of 1 of 2 keys can keep the second in a safe, which helps against loss but not against theft.
// The certificate of a write convinces anyone with the genesis file.
func ExampleClient_Transfer() {
	genesis, stop := registry()
	defer stop()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	c, err := client.Dial(ctx, client.Config{Genesis: genesis})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	daily, spare, buyer := record.GenerateKey(), record.GenerateKey(), record.GenerateKey()
	owner := record.Owner{Threshold: 1, Keys: []record.PublicKey{daily.Public(), spare.Public()}}
	claimed, err := c.Claim(ctx, "shop.ark", owner, nil, daily)
	if err != nil {
		log.Fatal(err)
	}
	outcome, err := c.Transfer(ctx, claimed.Certified.Record, record.Sole(buyer.Public()), spare)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("saved as version", outcome.Certified.Record.Version)
	fmt.Println("verifies offline:", cert.NewVerifier(genesis).Certified(outcome.Certified) == nil)
	// Output:
	// saved as version 2
	// verifies offline: true
}

// Lookups begun together share one message and one set of signatures. Absence is proven like anything else.
func ExampleClient_LookupAsync() {
	genesis, stop := registry()
	defer stop()
	c, err := client.Dial(context.Background(), client.Config{Genesis: genesis})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	free := make(chan bool, 1000)
	for i := range cap(free) {
		c.LookupAsync(fmt.Sprint("name-", i), time.Now().Add(30*time.Second), func(result *client.Result, err error) {
			free <- err == nil && result.Record == nil
		})
	}
	count := 0
	for range cap(free) {
		if <-free {
			count++
		}
	}
	fmt.Println(count, "names are free")
	// Output: 1000 names are free
}

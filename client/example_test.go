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

// A program that stores each record before it leaves can learn after a crash what became of it. Save sends the very
// same record again, so the change is made once.
func ExampleClient_With() {
	ctx, c, stop := connect()
	defer stop()

	var stored []byte // A real program writes these bytes to its disk, and syncs them.
	careful := c.With(client.Options{BeforeSend: func(r *record.Record) error {
		stored = r.Bytes()
		return nil
	}})
	key := record.GenerateKey()
	if _, err := careful.Claim(ctx, "shop.ark", record.Sole(key.Public()), nil, key); err != nil {
		log.Fatal(err)
	}

	// After the crash:
	pending, err := record.Parse(stored)
	if err != nil {
		log.Fatal(err)
	}
	outcome, err := c.With(client.Options{Repeated: true}).Save(ctx, pending)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("it was saved as version", outcome.Certified.Record.Version)
	// Output: it was saved as version 1
}

// An edit names the version that it was made from. If another edit has come first, nothing is written.
func ExampleClient_Set() {
	ctx, c, stop := connect()
	defer stop()

	key := record.GenerateKey()
	claimed, err := c.Claim(ctx, "shop.ark", record.Sole(key.Public()), nil, key)
	if err != nil {
		log.Fatal(err)
	}
	for _, data := range []string{"@ A 192.0.2.1", "@ A 192.0.2.2"} {
		_, err := c.Set(ctx, claimed.Certified.Record, []byte(data), key)
		if lost, ok := errors.AsType[*client.LostError](err); ok {
			fmt.Printf("lost to %s\n", lost.Certified.Record.Data)
		} else if err != nil {
			log.Fatal(err)
		} else {
			fmt.Println("saved", data)
		}
	}
	// Output:
	// saved @ A 192.0.2.1
	// lost to @ A 192.0.2.1
}

// The feed has every record of the registry once. A program stores its Cursor, and pauses when that has caught up.
func ExampleClient_Changes() {
	ctx, c, stop := connect()
	defer stop()

	cursor, err := c.CursorNow(ctx)
	if err != nil {
		log.Fatal(err)
	}
	key := record.GenerateKey()
	if _, err := c.Claim(ctx, "shop.ark", record.Sole(key.Public()), nil, key); err != nil {
		log.Fatal(err)
	}
	var records []*record.Record
	for len(records) == 0 {
		if cursor.CaughtUp() {
			time.Sleep(100 * time.Millisecond)
		}
		if records, cursor, err = c.Changes(ctx, cursor); err != nil {
			log.Fatal(err)
		}
	}
	fmt.Println(records[0].Name, "has reached version", records[0].Version)
	// Output: shop.ark has reached version 1
}

// connect does what the first example shows, for a registry of its own.
func connect() (_ context.Context, _ *client.Client, stop func()) {
	genesis, stopRegistry := registry()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	c, err := client.Dial(ctx, client.Config{Genesis: genesis, Memory: client.NoMemory})
	if err != nil {
		log.Fatal(err)
	}
	return ctx, c, func() {
		c.Close()
		cancel()
		stopRegistry()
	}
}

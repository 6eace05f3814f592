// This program claims, changes and reads a name. .ci/libraries builds it in a module of its own, which can import only public packages.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/keyfile"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/records"
	"github.com/ark-registry/ark/roster"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, genesis, key := context.Background(), must(roster.ParseGenesis(must(os.ReadFile(os.Args[1])))), must(keyfile.Open(os.Args[2], nil))
	c := must(client.Dial(ctx, client.Config{Genesis: genesis, Memory: "state"}))
	defer c.Close()

	claimed := must(c.Claim(ctx, "from-go", record.Sole(key.Public()), []byte("@ A 192.0.2.1"), key))
	must(c.Set(ctx, claimed.Certified.Record, []byte("@ 60 A 192.0.2.2"), key))
	fmt.Println(must(records.NewReader(c).Lookup(ctx, "from-go")))
	fmt.Println(c.Available(ctx, []string{"from-go", "nobody"}))
}

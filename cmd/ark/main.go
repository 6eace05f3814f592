// Ark owns, reads and serves names in the .ark registry. Run "ark help".
package main

import (
	"os"

	"github.com/ark-registry/ark/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }

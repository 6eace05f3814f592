package serve

import (
	"fmt"
	"net"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/roster"
)

func (a *App) operatorSeatCommand() *cobra.Command {
	var o roster.Operator
	var key, offlineKey, out string
	cmd := &cobra.Command{
		Use:   "seat",
		Short: "Write the public file that describes you as an operator",
		Long: `Write the public file that a genesis ceremony, or a change to the roster, needs from an operator.
Run it on the server. It reads the key that the server signs with, and derives from that the public key
for which claims are sealed. Of the key that is kept offline, and signs changes to the roster, it takes
only the public half.

Name your relays now, even if you run none yet, since a later change takes a quorum of offline keys.
Under a host name you can add and remove machines as you like. While none answers, clients come to --addr.`,
		Example: `  ark operator seat --name norway --country NO --addr ark.example.no:7400 \
    --relay-addr relays.example.no:7300 --key operator.key --offline-key offline.pub --out norway.json`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) (err error) {
			private, err := keyfile.Read(key)
			if err != nil {
				return exit.Errorf(exit.Usage, "--key must name the server's private key, from which its sealing key is derived: %w", err)
			}
			o.Key, o.SealingKey = private.Public(), roster.SealingKeyOf(private)
			o.OfflineKey, err = keyfile.Public(offlineKey)
			if err != nil {
				return err
			}
			if err := checkSeat(o); err != nil {
				return err
			}
			if err := files.WriteJSON(files.Create, out, seatFile{seatFormat, o}); err != nil {
				return shell.ExplainExists(err)
			}
			a.Report(o, func() { a.Printf("Wrote %s. It holds nothing secret: send it to the other parties.", out) })
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Name, "name", "", "a short `name` for the operator")
	flags.StringVar(&o.Country, "country", "", "its two-letter country `code`")
	// A second address makes a second shard. With a core for each process, 1, 2 and 4 shards held 14,000, 28,000 and 56,000 claims a second
	// (journal/separate-machines.md, on the first core). One is the default because every operator must run a process for each. Found a
	// registry with more if one will not carry its load.
	flags.StringSliceVar(&o.Addrs, "addr", nil, "its public `host:port`; repeat for each shard, in order")
	// --relay-addr is off unless it is given. The comment on roster.Operator's Relays says what it gains and when to give it, from
	// journal/finding-relays.md.
	flags.StringSliceVar(&o.Relays, "relay-addr", nil, "a `host:port` of the mirrors that it will certify, which clients then try first; may be repeated")
	flags.StringVar(&key, "key", "", "the `file` with the server's private key")
	flags.StringVar(&offlineKey, "offline-key", "", "the offline public `key`, or its .pub file")
	flags.StringVarP(&out, "out", "o", "", "the `file` to write")
	return shell.Required(cmd, "name", "country", "addr", "key", "offline-key", "out")
}

var countryCode = regexp.MustCompile(`^[A-Z]{2}$`)

func checkSeat(o roster.Operator) error {
	switch {
	case o.Name == "" || len(o.Name) > 64 || o.Name != shell.OneLine(o.Name):
		return exit.Errorf(exit.Usage, "the name must be one line of 1 to 64 bytes")
	case !countryCode.MatchString(o.Country):
		return exit.Errorf(exit.Usage, "the country must be two capital letters, such as NO")
	case o.Key == o.OfflineKey:
		return exit.Errorf(exit.Usage, "the offline key must differ from the server's")
	case o.SealingKey == roster.SealingKey{}:
		return exit.Errorf(exit.Usage, "the sealing key is missing; make the file with \"ark operator seat\"")
	case len(o.Relays) > roster.MaxRelays:
		return exit.Errorf(exit.Usage, "a seat has at most %d relay addresses; give several machines one host name", roster.MaxRelays)
	}
	for _, addr := range slices.Concat(o.Addrs, o.Relays) {
		if host, port, _ := net.SplitHostPort(addr); host == "" || port == "" {
			return exit.Errorf(exit.Usage, "the address %q must be host:port", addr)
		}
	}
	return nil
}

// A seatFile is what one party sends the others, to be given a seat.
type seatFile struct {
	Format string `json:"format"`
	roster.Operator
}

const seatFormat = "ark/seat/2"

// ReadSeat reads a file from "ark operator seat".
func ReadSeat(path string) (o roster.Operator, err error) {
	var file seatFile
	if err := files.ReadJSON(path, &file); err != nil {
		return o, err
	}
	if err := shell.CheckFormat(path, file.Format, seatFormat); err != nil {
		return o, err
	}
	o = file.Operator
	if err := checkSeat(o); err != nil {
		return o, fmt.Errorf("%s: %w", path, err)
	}
	return o, nil
}

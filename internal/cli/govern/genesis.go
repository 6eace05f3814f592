package cli

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/roster"
)

func (a *app) genesisCommand() *cobra.Command {
	return group("genesis", "Found a registry", `Found a registry. The parties exchange only public files, and need trust no organiser:

  1. Each makes its keys with "ark keygen", and publishes the file from "ark operator seat".
  2. Each runs "create" on those files. All get the same genesis file.
  3. If there are names to bring along, their owners run "enrol", and each party runs "import".
  4. The parties compare the id from "show", by a channel that they trust. It covers the whole file.

docs/operating.md has the whole procedure.`,
		a.genesisCreateCommand(), a.genesisEnrolCommand(), a.genesisImportCommand(), a.genesisShowCommand())
}

func (a *app) operatorSeatCommand() *cobra.Command {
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
				return fail(exitUsage, "--key must name the server's private key, from which its sealing key is derived: %w", err)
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
				return explainExists(err)
			}
			a.report(o, func() { a.printf("Wrote %s. It holds nothing secret: send it to the other parties.", out) })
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
	return required(cmd, "name", "country", "addr", "key", "offline-key", "out")
}

var countryCode = regexp.MustCompile(`^[A-Z]{2}$`)

func checkSeat(o roster.Operator) error {
	switch {
	case o.Name == "" || len(o.Name) > 64 || o.Name != oneLine(o.Name):
		return fail(exitUsage, "the name must be one line of 1 to 64 bytes")
	case !countryCode.MatchString(o.Country):
		return fail(exitUsage, "the country must be two capital letters, such as NO")
	case o.Key == o.OfflineKey:
		return fail(exitUsage, "the offline key must differ from the server's")
	case o.SealingKey == roster.SealingKey{}:
		return fail(exitUsage, "the sealing key is missing; make the file with \"ark operator seat\"")
	case len(o.Relays) > roster.MaxRelays:
		return fail(exitUsage, "a seat has at most %d relay addresses; give several machines one host name", roster.MaxRelays)
	}
	for _, addr := range slices.Concat(o.Addrs, o.Relays) {
		if host, port, _ := net.SplitHostPort(addr); host == "" || port == "" {
			return fail(exitUsage, "the address %q must be host:port", addr)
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

func readSeat(path string) (o roster.Operator, err error) {
	var file seatFile
	if err := files.ReadJSON(path, &file); err != nil {
		return o, err
	}
	if err := checkFormat(path, file.Format, seatFormat); err != nil {
		return o, err
	}
	o = file.Operator
	if err := checkSeat(o); err != nil {
		return o, fmt.Errorf("%s: %w", path, err)
	}
	return o, nil
}

func (a *app) genesisCreateCommand() *cobra.Command {
	var label, out string
	var leaders []string
	var flags ruleFlags
	cmd := &cobra.Command{
		Use:     "create SEAT-FILE...",
		Short:   "Make the genesis file from the operators' public files",
		Long:    "Make the genesis file. The same files, in any order, with the same flags give the same registry.\nSeats lead the log in their order, which is by name, except that those given with --leaders come first.\nAddresses given with --mirror are written into it, as hints for clients, and cannot be changed later.\nThe rules can be: see \"ark roster amend\".",
		Example: "  ark genesis create seats/*.json --label ark-2027 --out genesis.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			rules, err := flags.apply(roster.DefaultRules())
			if err != nil {
				return err
			}
			first, err := firstRoster(label, rules, leaders, args)
			if err != nil {
				return err
			}
			return a.writeGenesis(out, &roster.Genesis{Roster: first, Mirrors: a.mirrors})
		},
	}
	flags.register(cmd, roster.DefaultRules())
	cmd.Flags().StringSliceVar(&leaders, "leaders", nil, "the `operators` that get the first seats, in this order; name the best connected")
	cmd.Flags().StringVar(&label, "label", "", "`text` that tells this registry from others with the same operators")
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write")
	return required(cmd, "label", "out")
}

func firstRoster(label string, rules roster.Rules, leaders, seatFiles []string) (*roster.Roster, error) {
	var operators []roster.Operator
	for _, path := range seatFiles {
		o, err := readSeat(path)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(operators, func(p roster.Operator) bool { return p.Name == o.Name }) {
			return nil, fail(exitUsage, "%s: there is already an operator called %q", path, o.Name)
		}
		operators = append(operators, o)
	}
	slices.SortFunc(operators, func(o, p roster.Operator) int { return cmp.Compare(o.Name, p.Name) })
	for seat, name := range leaders {
		at := slices.IndexFunc(operators, func(o roster.Operator) bool { return o.Name == name })
		if at < seat {
			return nil, fail(exitUsage, "--leaders names %q twice, or no seat file has that name", name)
		}
		leader := operators[at]
		operators = slices.Insert(slices.Delete(operators, at, at+1), seat, leader)
	}
	return roster.NewWithRules(label, rules, operators)
}

func (a *app) writeGenesis(path string, genesis *roster.Genesis) error {
	if err := files.WriteJSON(files.Create, path, genesis); err != nil {
		return explainExists(err)
	}
	a.reportGenesis(genesis, false)
	return nil
}

func (a *app) reportGenesis(genesis *roster.Genesis, seats bool) {
	first := genesis.Roster
	warnings := rosterWarnings(first)
	defer a.warn(warnings)
	a.report(map[string]any{"id": genesis.ID(), "genesis": genesis, "liars": first.Size().Liars(), "warnings": warnings}, func() {
		a.printf("Registry %v (%s)", genesis.ID(), oneLine(first.Label))
		a.field("operators", fmt.Sprintf("%d, of whom %d may lie; a quorum is %d", first.Size(), first.Size().Liars(), first.Size().Quorum()))
		a.field("shards", first.Shards())
		for _, imported := range genesis.Imported {
			a.field("imported", imported)
		}
		a.field("mirrors", strings.Join(genesis.Mirrors, ", "))
		if seats {
			a.printRecord(viewRecord(first.Record))
		} else {
			a.field("rules", describeRules(first.Rules))
		}
	})
}

// rosterWarnings says what makes a roster weaker than its number of operators suggests.
func rosterWarnings(r *roster.Roster) []string {
	warnings := []string{}
	size, liars := int(r.Size()), r.Size().Liars()
	if enough := 3*liars + 1; size > enough {
		warning := fmt.Sprintf("%d operators stand no more liars than %d would, so the seats beyond that add nothing but a larger quorum.", size, enough)
		if enough+3 <= roster.MaxSeats {
			warning += fmt.Sprintf(" A roster of %d would stand %d.", enough+3, liars+1)
		}
		warnings = append(warnings, warning)
	}
	seats := map[string]int{}
	for _, o := range r.Operators {
		seats[o.Country]++
	}
	for _, country := range slices.Sorted(maps.Keys(seats)) {
		if seats[country] > liars {
			warnings = append(warnings, fmt.Sprintf("%d operators are in %s, and the roster stands only %s. One government could compel enough of them to break the registry's promises.",
				seats[country], oneLine(country), counted(liars, "liar")))
		}
	}
	return warnings
}

func (a *app) genesisShowCommand() *cobra.Command {
	var seatFile string
	cmd := &cobra.Command{
		Use:     "show",
		Short:   "Show the genesis file and its id",
		Example: "  ark genesis show --genesis genesis.json --seat norway.json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			genesis, err := a.genesis()
			if err != nil {
				return err
			}
			if seatFile != "" {
				mine, err := readSeat(seatFile)
				if err != nil {
					return err
				}
				if !slices.ContainsFunc(genesis.Roster.Operators, func(o roster.Operator) bool { return reflect.DeepEqual(o, mine) }) {
					return fail(exitInvalid, "the genesis file does not list the seat in %s as it was written. Do not accept it.", seatFile)
				}
			}
			a.reportGenesis(genesis, true)
			return nil
		},
	}
	// --seat catches a genesis file in which one's own seat was left out or altered. It is off because only an operator has a seat's file.
	// Each should give it before agreeing to a genesis. No gain was measured, and no journal entry discusses it.
	cmd.Flags().StringVar(&seatFile, "seat", "", "check that the seat in this `file` is listed, unaltered")
	return cmd
}

package own

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/record"
)

// ownerFlags name an owner.
type ownerFlags struct {
	keys      []string
	threshold int
}

func (f *ownerFlags) register(cmd *cobra.Command, flag, usage string) {
	cmd.Flags().StringSliceVar(&f.keys, flag, nil, usage+": a public `key`, or its .pub file; repeat for up to 8")
	cmd.Flags().IntVar(&f.threshold, "threshold", 0, "how many of those keys must sign each change")
}

// owner returns the keys named, or else the signing keys.
func (f *ownerFlags) owner(signers []record.Signer) (record.Owner, error) {
	owner := record.Owner{Threshold: f.threshold}
	for _, arg := range f.keys {
		key, err := keyfile.Public(arg)
		if err != nil {
			return owner, exit.Errorf(exit.Usage, "%w", err)
		}
		owner.Keys = append(owner.Keys, key)
	}
	if len(f.keys) == 0 {
		owner.Keys = record.PublicKeys(signers)
	}
	// The same keys make the same owner, in whatever order they were typed.
	slices.SortFunc(owner.Keys, func(j, k record.PublicKey) int { return bytes.Compare(j[:], k[:]) })
	if len(owner.Keys) == 0 {
		return owner, exit.Errorf(exit.Usage, "say whose the name is to be, with --owner or --key")
	}
	if owner.Threshold == 0 && len(owner.Keys) != 1 {
		return owner, exit.Errorf(exit.Usage, "say with --threshold how many of the %d keys must sign", len(owner.Keys))
	} else if owner.Threshold == 0 {
		owner.Threshold = 1
	}
	return owner, nil
}

// dataFlags give a name's data.
type dataFlags struct {
	file, imported, origin string
	raw, partial           bool
	inFile                 []byte // what the file or the import has given, once it has been read
}

func (f *dataFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVarP(&f.file, "file", "f", "", "read the data from a zone `file`, or - for standard input")
	// --raw lets a name hold any bytes. It is off by default because a typing mistake in zone-file text would then be
	// saved unnoticed, and not resolve. Give it for data that is not meant for the DNS.
	cmd.Flags().BoolVar(&f.raw, "raw", false, "do not check that the data is zone-file text")
	cmd.Flags().StringVar(&f.imported, "import", "", "move the records of a DNS provider's zone `file` to the name")
	cmd.Flags().StringVar(&f.origin, "origin", "", "the `domain` that the imported file is for, if it does not say")
	// --partial imports what it can. It is off by default because a record that is left out may break mail or a site.
	// Give it after reading which records those are.
	cmd.Flags().BoolVar(&f.partial, "partial", false, "go on with an import that has to leave out records")
	cmd.MarkFlagsMutuallyExclusive("file", "import")
}

// given returns change.given, once the data has been read. The same text makes other data if it is raw, since it is
// then not mended.
func (f *dataFlags) given() []byte { return fmt.Appendf(nil, "%q %t", f.inFile, f.raw) }

// claimFlags describe a first record.
type claimFlags struct {
	writeFlags
	ownerFlags
	dataFlags
}

func (f *claimFlags) register(cmd *cobra.Command) {
	f.ownerFlags.register(cmd, "owner", "the owner, if not just the signing key")
	f.dataFlags.register(cmd)
}

func (a *App) claimChange(f *claimFlags, args []string) (ch change, err error) {
	ch.Verb = claim
	ch.Name, err = a.OwnedName(args[0])
	if err != nil {
		return ch, err
	}
	ch.Data, err = a.readData(&f.dataFlags, ch.Name, args[1:])
	if err == nil && !f.raw {
		err = checkClaimed(ch.Name, ch.Data)
	}
	if err != nil {
		return ch, err
	}
	ch.given = f.given()
	signers, err := a.signers(&f.writeFlags)
	if err != nil {
		return ch, err
	}
	ch.Owner, err = f.owner(signers)
	return ch, err
}

const sealHelp = `

The claim is sealed, so that nobody can read the name before the claim's place is fixed. To see first
whether it is free, use "ark available", which does not give it away as a DNS query would.`

const rerunHelp = `

The write is saved once 9 operators have certified it, and the certificate is kept in --home.
Each run is a new request, which first finishes any write that an earlier run has left pending. With
--from, any number of runs, from anywhere, make one change at most, and only one is told "Saved".
With --job, all runs of this command that have that word are one request, and are told its outcome.
If the keys needed are on several machines, use --propose.`

func (a *App) ClaimCommand() *cobra.Command {
	var f claimFlags
	var at string
	cmd := &cobra.Command{
		Use:   "claim NAME [LINE...]",
		Short: "Register a name",
		Long:  "Register a name that has no owner. Each LINE is a line of its zone file." + sealHelp + rerunHelp,
		Example: `  ark claim example '@ A 192.0.2.1' 'www CNAME @'
  ark claim example --import example.com.zone
  ark claim example --wait
  ark claim example --at 2030-01-01T12:00:00Z
  ark claim example --key a.key --key b.key --owner a.pub,b.pub,c.pub --threshold 2`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ch, err := a.claimChange(&f, args)
			if err != nil {
				return err
			}
			if f.released && f.propose == "" {
				return exit.Errorf(exit.Usage, "--released is only for --propose; a claim that is sent at once finds that out by itself, or takes --from")
			}
			ch.objection = a.checkServers(cmd.Context(), ch.Name, nil, ch.Data)
			if ch.objection != nil && !a.isPending(ch.Name) && !a.jobMayHaveClaimed(cmd.Context(), &f, ch.Name) {
				return ch.objection
			}
			if at != "" {
				a.claimAt, err = parseMoment(at, time.Now())
				if err != nil {
					return err
				}
			}
			return a.write(cmd.Context(), &f.writeFlags, ch)
		},
	}
	f.writeFlags.register(cmd)
	// --at opens the connections and proves the roster in advance, and sends the claim at the given time. Without it, a
	// new client's claim leaves only after about 270 ms (on the simulated clock:
	// journal/bugs/sealed-for-an-old-roster.md). Give it for a race that starts at a known time.
	cmd.Flags().StringVar(&at, "at", "", "send the claim at this `time`, as 2030-01-01T12:00:00Z or +90s, on connections that are opened beforehand")
	// --released makes a draft that follows the newest release, however recent. It is off by default because its lookup
	// shows the name to servers before the claim is sealed. Give it when a plain draft has lost to a release. See
	// journal/claims-without-a-link.md.
	cmd.Flags().BoolVar(&f.released, "released", false, "with --propose: look the name up, and follow its release however recent that is")
	// --from lets a claim that may be a repetition take a released name, which a blind retry must not do. It is off by
	// default because its lookup shows the name to servers before the claim is sealed. Give it when the command asks
	// for it. See journal/claims-without-a-link.md.
	cmd.Flags().Var((*versionFlag)(&f.base.Sighting), "from", "claim a name whose newest `version` is a release")
	f.registerWait(cmd)
	cmd.MarkFlagsMutuallyExclusive("at", "wait", "propose")
	f.register(cmd)
	return cmd
}

func (a *App) SetCommand() *cobra.Command {
	var f writeFlags
	var data dataFlags
	var empty bool
	cmd := &cobra.Command{
		Use:     "set NAME [LINE...]",
		Short:   "Replace a name's DNS records and text",
		Long:    "Replace all of a name's data. Each LINE is a line of its zone file; free text goes after a ';'." + baseHelp + rerunHelp,
		Example: "  ark set example '@ A 192.0.2.2' '@ MX 10 mail' '; write to us at ...'\n  ark set example --file example.zone",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if len(args) == 1 && data.file == "" && data.imported == "" && !empty {
				return exit.Errorf(exit.Usage, "give the new data as lines, or with --file. To remove it all, use --empty.")
			}
			ch := change{Verb: set, checksServers: true, isRaw: data.raw}
			ch.Name, err = a.OwnedName(args[0])
			if err != nil {
				return err
			}
			ch.Data, err = a.readData(&data, ch.Name, args[1:])
			if err != nil {
				return err
			}
			if ch.given = data.given(); !empty && data.file != os.DevNull { // Nobody names /dev/null by accident, so it is as good as --empty.
				ch.check = func(from *record.Record) error { return checkNotErased(from, ch.Data, &data) }
			}
			return a.write(cmd.Context(), &f, ch)
		},
	}
	// --empty lets a set remove all of a name's records. It is off by default because a generator that fails leaves
	// empty input, which would take the name's site and mail down. Give it when that is what you mean. See
	// journal/durable-write.md.
	cmd.Flags().BoolVar(&empty, "empty", false, "allow the new data to be empty, or a file to have no records; with no data, remove it all")
	f.register(cmd)
	f.base.register(cmd)
	f.registerHarms(cmd)
	f.base.registerForce(cmd)
	data.register(cmd)
	return cmd
}

// checkNotErased refuses to replace a version's data with what looks like the output of a failed generator. That is
// data with nothing in it, or a file with no record (perhaps only a heading) when the version has some.
func checkNotErased(from *record.Record, data []byte, f *dataFlags) error {
	isBlank := func(text []byte) bool { return len(bytes.TrimSpace(text)) == 0 }
	hasRecords := func(text []byte) bool {
		records, _ := zone.Parse(from.Name, text)
		_, includes := zone.IncludeOf(from.Name, text)
		return len(records) > 0 || includes
	}
	hasFile := f.file != "" || f.imported != ""
	if hasFile {
		data = f.inFile // Lines that were typed beside the file must not hide that it is empty.
	}
	if f.file != "" && !f.raw { // Mend the file first, since other line ends or curly quotes could make it seem to have no records.
		data, _, _ = compose.Mend(from.Name, nil, data)
	}
	switch {
	case isBlank(data) && !isBlank(from.Data):
		return exit.Errorf(exit.Usage, "nothing was written, since the input is empty, and would erase the data of %s. If you mean that, add --empty.", from.Name)
	case hasFile && !f.raw && !hasRecords(data) && hasRecords(from.Data):
		return exit.Errorf(exit.Usage, "nothing was written, since the file has no records, and would erase those of %s. If you mean that, add --empty.", from.Name)
	}
	return nil
}

// Package cli assembles the ark command from the packages below it, each of which has one job:
//
//	govern            found a registry, change its roster, rescue it
//	bulk              write and look up all the names in a file
//	own, read, serve  write names; look them up and check proofs; run a server
//	home              the home directory, and the connection to its registry
//	shell             output, the terminal and signals
//	certfile, exit    files of certificates; exit codes
//
// The commands that write and look up names reach the registry only through the public client package.
package cli

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/buildinfo"
	"github.com/ark-registry/ark/internal/cli/bulk"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/govern"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/read"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// Main runs the command, and returns its exit code.
func Main(args []string) int {
	sh := &shell.Shell{Stdout: os.Stdout, Stderr: os.Stderr}
	return int(sh.Run(Root(&home.Home{Shell: sh}), args))
}

// Root returns the tree of commands. Its global flags are stored in h.
func Root(h *home.Home) *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "ark",
		Short: "Own, read and serve names in the .ark registry",
		Long: `Own, read and serve names in the .ark registry. Thirteen independent operators run it,
and every answer is checked against the genesis file, so that four of them may lie.

To try it, run "ark dev", and then "ark keygen" and "ark claim example" beside it.

` + exit.Help(),
		SilenceUsage: true, SilenceErrors: true,
	}
	root.Version = buildinfo.Version()
	h.DescribeKey = func(key record.PublicKey) string { return h.LabelsToShow().Describe(key) }
	flags := root.PersistentFlags()
	flags.StringVar(&h.Dir, "home", home.DefaultDir(), "`directory` for keys, certificates and the dev registry; also $ARK_HOME")
	flags.StringVar(&h.GenesisPath, "genesis", os.Getenv("ARK_GENESIS"), "genesis `file`; also $ARK_GENESIS (default: genesis.json in --home, or else the dev registry's)")
	// --mirror sends lookups to a mirror of one's choice. It also finds a registry whose addresses have all changed
	// (journal/bugs/all-keys-changed.md). By default the servers in the genesis file are used. Give it if you run a
	// mirror nearby, or if those no longer answer.
	flags.StringSliceVar(&h.Mirrors, "mirror", nil, "`address` of a mirror to try before those in the genesis file")
	flags.DurationVar(&h.Timeout, "timeout", 15*time.Second, "how long to wait for the registry")
	// --json only changes the form of the output. Give it in scripts.
	flags.BoolVar(&h.JSON, "json", false, "write results, errors and logs as JSON")

	owning, reading, serving, governing := own.New(h), read.New(h), serve.New(h), govern.New(h)
	add := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	add("Try it:", serving.DevCommand())
	add("Visit sites:", serving.BrowseCommand())
	add("Own a name:", h.RegisterSponsor(owning.ClaimCommand()), owning.AddCommand(), owning.RemoveCommand(), owning.EditCommand(), owning.SetCommand(), owning.RevertCommand(),
		owning.PinCommand(), owning.AppointCommand(), owning.DismissCommand(),
		reading.ListCommand(), reading.WatchCommand(), owning.RequestCommand(), owning.TransferCommand(), owning.ReleaseCommand(), serving.PageCommand())
	add("Own many names:", bulk.Command(h))
	add("Keys:", owning.KeygenCommand(), h.RegisterSponsor(owning.ProtectCommand()), shell.TakesEmpty(owning.LabelCommand()),
		owning.PubkeyCommand(), owning.PassphraseCommand(), owning.SignCommand(), h.RegisterSponsor(owning.SubmitCommand()))
	add("Read and check:", reading.LookupCommand(), bulk.AvailableCommand(h), reading.HistoryCommand(), reading.ProveCommand(), reading.VerifyCommand(), reading.RenewCommand(),
		reading.StatusCommand(), reading.EvidenceCommand(), reading.AuditCommand(), serving.ZoneCommand())
	add("Serve:", serving.DNSCommand(), serving.UpdatesCommand(), serving.MirrorCommand(), serving.OperatorCommand())
	add("Registrars and their customers:", serving.EPPCommand(), owning.RedeemCommand(), owning.EntrustCommand())
	genesis := governing.GenesisCommand()
	genesis.AddCommand(bulk.ReserveCommand(h))
	add("Govern:", genesis, governing.RosterCommand(), governing.RescueCommand())
	for _, path := range [][]string{{"operator", "run"}, {"mirror"}, {"dns"}, {"browse"}, {"updates"}, {"epp"}, {"zone", "serve"}} {
		server, _, _ := root.Find(path)
		shell.MarkServer(server)
	}
	h.MarkBeginnings(root)
	return root
}

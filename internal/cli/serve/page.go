package serve

import (
	"encoding/json"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/gateway/web"
	"github.com/ark-registry/ark/internal/store/files"
)

func (a *App) PageCommand() *cobra.Command {
	var gateway, out string
	cmd := &cobra.Command{
		Use:   "page --gateway URL --out FILE",
		Short: "Write the web page as a file, which signs and which no server can change",
		Long: `Write the web page as one file, with your genesis file inside. Open it in a browser to claim, edit and
transfer names. A page from somebody else's server only reads, since whoever serves a page chooses its
code, and could send one that steals your key. This copy takes no code from anywhere, and checks all
that its gateway says, so any mirror will do for that.`,
		Example: "  ark page --gateway https://m1.example.no --out ark.html",
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return a.writePage(gateway, out) },
	}
	cmd.Flags().StringVar(&gateway, "gateway", "", "the `address` of a mirror's HTTP API")
	cmd.Flags().StringVarP(&out, "out", "o", "", "a new `file` to write")
	return shell.Required(cmd, "gateway", "out")
}

func (a *App) writePage(gateway, out string) error {
	if !isWebAddress(gateway) {
		return exit.Errorf(exit.Usage, "--gateway must be like https://m1.example.no")
	}
	v, err := a.Verifier()
	if err != nil {
		return err
	}
	genesis, err := json.Marshal(v.Genesis())
	if err != nil {
		return err
	}
	settings := web.Settings{Gateway: gateway, Genesis: string(genesis)}
	for _, change := range home.HandedChanges(v) {
		settings.HandedChanges = append(settings.HandedChanges, codec.Append(nil, change))
	}
	for _, change := range v.Changes(v.Handed()) {
		settings.RosterChanges = append(settings.RosterChanges, codec.Append(nil, change))
	}
	if err := files.Create(out, web.File(settings), 0o644); err != nil {
		return shell.ExplainExists(err)
	}
	a.Report(map[string]any{"file": out}, func() { a.Printf("Wrote %s, for registry %.16s. Open it in a browser.", out, v.ID()) })
	return nil
}

func isWebAddress(text string) bool {
	u, err := url.Parse(text)
	return err == nil && u.Host != "" && (u.Scheme == "https" || u.Scheme == "http")
}

package serve

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/server/relay"
	"github.com/ark-registry/ark/internal/store/files"
)

// A warrantFile is what "ark operator certify" writes, and "ark mirror" reads.
type warrantFile struct {
	Format  string           `json:"format"`
	Warrant *warrant.Warrant `json:"warrant"`
}

const warrantFormat = "ark/warrant/1"

func isWarrant(text []byte) bool {
	var file warrantFile
	return json.Unmarshal(text, &file) == nil && file.Format == warrantFormat
}

type certifyFlags struct {
	mirrorKey, addr, url, out string
	days                      int
}

func (a *App) certifyCommand() *cobra.Command {
	var f certifyFlags
	cmd := Configured(&cobra.Command{
		Use:   "certify",
		Short: "Let a mirror take writes for your seat",
		Long: `Sign a warrant for a mirror's key. Clients will count that mirror as your seat, and your operator will trust it
to limit them, so certify only machines that you run, near your operator. It gets no vote.
Clients look for such mirrors at your seat's relay addresses in the roster: see "ark operator seat".
Browsers use the URL only if its host is one that the roster gives for your seat, or a name under one.

A warrant ends when it expires, or when your seat's key is replaced. To end it sooner, list the mirror's key under
revoked_relays in each shard's configuration, and restart your operator.`,
		Example: `  ark operator certify --config operator.toml --mirror-key mirror.pub \
    --addr m1.example.no:7300 --url https://m1.relays.example.no --out m1.warrant`,
	}, func(_ context.Context, s *OperatorSetup) error { return a.certify(s, f) })
	flags := cmd.Flags()
	flags.StringVar(&f.mirrorKey, "mirror-key", "", "the mirror's public `key`, or its .pub file")
	flags.StringVar(&f.addr, "addr", "", "its public `host:port`, for native clients")
	// --url lets browsers find the mirror and write through it. It is off because only the operator knows whether the mirror has a public
	// HTTP API, and where. Give it for one that has. journal/bugs/warrant-url.md says which addresses browsers accept.
	flags.StringVar(&f.url, "url", "", "the public `address` of its HTTP API, for browsers")
	flags.IntVar(&f.days, "days", 90, "for how many days the warrant holds")
	flags.StringVarP(&f.out, "out", "o", "", "the `file` to write; an earlier warrant there is replaced")
	return shell.Required(cmd, "mirror-key", "out")
}

func (f certifyFlags) check() error {
	const longest = 255
	_, _, addrErr := net.SplitHostPort(f.addr)
	switch {
	case f.days < 1 || f.days > 3660:
		return exit.Errorf(exit.Usage, "--days must be 1 to 3660")
	case f.addr != "" && addrErr != nil || len(f.addr) > longest:
		return exit.Errorf(exit.Usage, "--addr must be a host and a port, such as m1.example.no:7300")
	case f.url != "" && !isWebAddress(f.url) || len(f.url) > longest:
		return exit.Errorf(exit.Usage, "--url must be like https://m1.example.no")
	}
	return nil
}

func (a *App) certify(s *OperatorSetup, f certifyFlags) error {
	if err := f.check(); err != nil {
		return err
	}
	key, err := keyfile.Public(f.mirrorKey)
	if err != nil {
		return err
	}
	if key == s.PrivateKey.Public() {
		return exit.Errorf(exit.Usage, "that is the operator's own key. Make the mirror one of its own, with \"ark keygen\".")
	}
	if slices.Contains(s.revoked, key) {
		return exit.Errorf(exit.Usage, "that key is listed under revoked_relays. Make the mirror a new one, with \"ark keygen\".")
	}
	expiry := time.Now().AddDate(0, 0, f.days)
	w := warrant.Warrant{Mirror: key, Expires: uint64(expiry.Unix()), Addr: f.addr, URL: f.url}.Sign(s.Registry.ID(), s.PrivateKey)
	renew := func(path string, data []byte, perm os.FileMode) error {
		return files.Update(path, data, perm, isWarrant)
	}
	if err := files.WriteJSON(renew, f.out, warrantFile{warrantFormat, w}); err != nil {
		return shell.ExplainExists(err)
	}
	a.Report(map[string]any{"file": f.out, "mirror": key, "expires": w.Expiry()}, func() {
		a.Printf("Wrote %s, good until %s. It holds nothing secret. Next: ark mirror --key FILE --warrant %s", f.out, expiry.Format(time.DateOnly), f.out)
	})
	return nil
}

// readWarrant reads a certified mirror's key and warrant.
func readWarrant(v *cert.Verifier, keyPath, warrantPath string) (*relay.Seat, error) {
	key, err := keyfile.Read(keyPath)
	if err != nil {
		return nil, err
	}
	var file warrantFile
	if err := files.ReadJSON(warrantPath, &file); err != nil {
		return nil, err
	}
	switch w := file.Warrant; {
	case file.Format != warrantFormat || w == nil:
		return nil, fmt.Errorf("%s is not a warrant in the format %s", warrantPath, warrantFormat)
	case w.Mirror != key.Public():
		return nil, fmt.Errorf("%s certifies another key than the one in %s", warrantPath, keyPath)
	}
	if err := file.Warrant.Verify(v.ID(), time.Now()); err != nil {
		return nil, fmt.Errorf("%s: %w. Make a new one with \"ark operator certify\"", warrantPath, err)
	}
	return relay.NewSeat(key, file.Warrant, v.Shards(), v.Size()), nil
}

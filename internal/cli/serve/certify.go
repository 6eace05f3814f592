package serve

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// A warrantFile is what "ark operator certify" writes, and "ark mirror" reads.
type warrantFile struct {
	Format  string           `json:"format"`
	Warrant *warrant.Warrant `json:"warrant"`
	Days    int              `json:"days,omitempty"` // for which it was made, and so for which it is renewed
}

func (f warrantFile) text() []byte {
	text, _ := json.MarshalIndent(f, "", "  ") // certifyFlags.check has seen that the warrant can be encoded.
	return append(text, '\n')
}

// readWarrantFile reads a warrant of a registry, which may have expired.
func readWarrantFile(path string, registry record.Digest) (file warrantFile, _ error) {
	if err := files.ReadJSON(path, &file); err != nil {
		return file, err
	}
	if file.Format != warrantFormat || file.Warrant == nil {
		return file, fmt.Errorf("%s is not a warrant in the format %s", path, warrantFormat)
	}
	if err := file.Warrant.Verify(registry, time.Time{}); err != nil {
		return file, fmt.Errorf("%s: %w. Make a new one with \"ark operator certify\"", path, err)
	}
	return file, nil
}

const warrantFormat, defaultWarrantDays = "ark/warrant/1", 90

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

A warrant ends when it expires, or when your seat's key is replaced. But your operator renews each file *.warrant
in the directory "relays" beside its configuration, whenever that mirror asks. To end a warrant sooner, list
the mirror's key under revoked_relays in each shard's configuration, and restart your operator.`,
		Example: `  ark operator certify --config /etc/ark --mirror-key mirror.pub \
    --addr m1.example.no:7300 --url https://m1.relays.example.no --out /etc/ark/relays/m1.warrant`,
	}, func(_ context.Context, all Setups) error { return a.certify(all[0], f) })
	flags := cmd.Flags()
	flags.StringVar(&f.mirrorKey, "mirror-key", "", "the mirror's public `key`, or its .pub file")
	flags.StringVar(&f.addr, "addr", "", "its public `host:port`, for native clients")
	// --url lets browsers find the mirror and write through it. It is off by default because only the operator knows
	// whether the mirror has a public HTTP API, and where. Give it for one that has. journal/bugs/warrant-url.md says
	// which addresses browsers accept.
	flags.StringVar(&f.url, "url", "", "the public `address` of its HTTP API, for browsers")
	flags.IntVar(&f.days, "days", defaultWarrantDays, "for how many days the warrant holds")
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

// sign makes a warrant that begins now.
func (f certifyFlags) sign(registry record.Digest, operator record.PrivateKey, mirror record.PublicKey) warrantFile {
	w := warrant.Warrant{Mirror: mirror, Expires: uint64(time.Now().AddDate(0, 0, f.days).Unix()), Addr: f.addr, URL: f.url}
	return warrantFile{warrantFormat, w.Sign(registry, operator), f.days}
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
	file := f.sign(s.Registry.ID(), s.PrivateKey, key)
	expiry := file.Warrant.Expiry()
	path, _ := filepath.Abs(f.out)
	isRenewed := filepath.Dir(path) == s.renewedDir() && filepath.Ext(path) == warrantSuffix
	if isRenewed {
		if err := makeReadableDir(s.renewedDir()); err != nil {
			return err
		}
	} else {
		a.Notef("to have your operator renew this warrant, put a copy in %s, with a name that ends in %s", s.renewedDir(), warrantSuffix)
	}
	if err := files.Update(f.out, file.text(), 0o644, isWarrant); err != nil {
		return shell.ExplainExists(err)
	}
	a.Report(map[string]any{"file": f.out, "mirror": key, "expires": expiry}, func() {
		a.Printf("Wrote %s, good until %s. It holds nothing secret. Next: ark mirror --key FILE --warrant %s", f.out, expiry.Format(time.DateOnly), f.out)
	})
	return nil
}

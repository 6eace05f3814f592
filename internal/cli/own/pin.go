package own

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"
	"golang.org/x/net/idna"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dane"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/store/files"
)

// A pinning is one run of "ark pin", with its flags.
type pinning struct {
	*App
	hosts []string
	port  uint16
	next  bool
}

func (a *App) PinCommand() *cobra.Command {
	f := &pinning{App: a}
	cmd := a.revisingCommand(&cobra.Command{
		Use:   "pin NAME CERTIFICATE...",
		Short: "Publish the key of a name's web server",
		Long: `Publish the key in a server's certificate as a TLSA record, in place of those that were published before.
"ark browse" then opens the site only if its server has that key. The certificate may be self-signed.

To change the key with no outage, pin the new one with --next, give it to the server, and then pin it
again without --next. An alias, such as www, has the keys of its target unless it has its own.` + redoHelp,
		Example: "  ark pin example site.crt\n  ark pin example new.crt --next\n  ark pin example mail.crt --host mail --port 25",
	}, f.read, f.revise)
	cmd.Flags().StringSliceVar(&f.hosts, "host", []string{"@"}, "the server's `hosts` under the name, such as www or '*'")
	cmd.Flags().Uint16Var(&f.port, "port", 443, "the server's `port`; a wildcard's keys hold for all ports")
	cmd.Flags().BoolVar(&f.next, "next", false, "keep the keys that are published, and add this one")
	return cmd
}

// read is the lineReader that gives the values of the TLSA records for some files.
func (f *pinning) read(paths []string) (pins []string, given []byte, err error) {
	for _, path := range paths {
		file, err := files.ReadText(path, files.MaxSmall)
		if err != nil {
			return nil, nil, err
		}
		pin, err := dane.Pin(file)
		if err != nil {
			return nil, nil, exit.Errorf(exit.Usage, "%s cannot be pinned: %w", path, err)
		}
		pins = append(pins, pin)
	}
	return pins, fmt.Appendf(nil, "%q %q %d %t", pins, f.hosts, f.port, f.next), nil
}

func (f *pinning) revise(name string, data []byte, pins []string) ([]byte, error) {
	if f.port == 0 || len(f.hosts) == 0 {
		return nil, errors.New("a server needs a --host, and a --port from 1 to 65535")
	}
	for _, typed := range f.hosts {
		host, err := hostUnder(name, typed)
		if err != nil {
			return nil, err
		}
		if data, err = f.pinHost(name, data, host, pins); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// hostUnder returns the absolute name of a host, which may have been typed with the name after it.
func hostUnder(name, typed string) (string, error) {
	host, err := idna.Punycode.ToASCII(strings.ToLower(typed))
	if host == "@" || strings.TrimSuffix(host, ".") == name {
		return name + ".", nil
	}
	if !strings.HasSuffix(dns.Fqdn(host), "."+zone.Apex) && !dns.IsFqdn(host) {
		host += "." + name
	}
	host = dns.Fqdn(host)
	if _, isName := dns.IsDomainName(host); err != nil || !isName || !zone.Within(host, name+".") || strings.ContainsAny(host, " \t\n;:/") {
		return "", fmt.Errorf("%q is not a host under %s", typed, name)
	}
	return host, nil
}

func (f *pinning) pinHost(name string, data []byte, host string, pins []string) (_ []byte, err error) {
	records, _ := zone.Parse(name, data) // Lines that cannot be served are left as they are.
	at := zone.PinHost(host, f.port)
	if cut := records.Cut(at); cut != "" {
		return nil, fmt.Errorf("%s is delegated, so its keys belong in the zone on its own name servers. Add this there, and sign the zone:\n%s TLSA %s",
			cut, at, strings.Join(pins, "\n"+at+" TLSA "))
	}
	if source, _ := records.Source(host, name+"."); source != host && source != "" {
		return nil, fmt.Errorf("%s has no records but those of the wildcard %s, which would stop answering for it. "+
			"Pin the wildcard with --host '%[2]s', or first give the host an address of its own", host, source)
	}
	if len(records.Addresses(host))+len(records.Set(host, dns.TypeCNAME)) == 0 {
		f.Notef("warning: %s has no address among the name's own records", host)
	}
	relative := strings.TrimSuffix(at, "."+name+".")
	for _, rr := range records.Set(at, dns.TypeTLSA) {
		value := strings.ToLower(strings.TrimPrefix(rr.String(), rr.Header().String()))
		if f.next || slices.Contains(pins, value) {
			continue
		}
		if data, err = compose.Remove(name, data, relative+" TLSA "+value); err != nil {
			return nil, err
		}
	}
	for _, pin := range pins {
		if data, err = compose.Add(name, data, relative+" TLSA "+pin); err != nil {
			return nil, err
		}
	}
	return data, nil
}

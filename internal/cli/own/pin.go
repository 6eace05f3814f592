package own

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"
	"golang.org/x/net/idna"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dane"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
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
	cmd.Flags().BoolVar(&f.next, "next", false, "keep the keys that visitors accept now, and add this one")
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

func (f *pinning) revise(ctx context.Context, from *record.Record, pins []string) (data []byte, _ error) {
	if f.port == 0 || len(f.hosts) == 0 {
		return nil, errors.New("a server needs a --host, and a --port from 1 to 65535")
	}
	data = from.Data
	err := f.Briefly(ctx, func(ctx context.Context, c *client.Client) error {
		reader := f.quietReader(c)
		served, err := reader.ServeManaged(ctx, c, from)
		if err != nil {
			return errUnread(err)
		}
		var lines []string
		for _, typed := range f.hosts {
			host, err := hostUnder(served.Name, typed)
			if err != nil {
				return err
			} else if err := f.checkHost(served, host, pins); err != nil {
				return err
			}
			wanted := pins
			if f.next {
				inUse, err := f.pinsInUse(ctx, reader, served, host)
				if err != nil {
					return err
				}
				wanted = append(inUse, pins...)
				if served.Name == from.Name {
					if err := f.checkUnconfirmed(ctx, reader, from, host, inUse); err != nil {
						return err
					}
				}
			}
			at := zone.Relative(zone.PinHost(host, f.port), served.Name+".")
			if data, err = f.pinHost(from.Name, data, at, wanted); err != nil {
				return err
			}
			for _, pin := range pins {
				lines = append(lines, at+" TLSA "+pin)
			}
		}
		return f.refuseUnserved(ctx, from, lines)
	})
	return data, err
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

// checkHost fails unless visitors could use a pin of a host.
func (f *pinning) checkHost(served *zone.Served, host string, pins []string) error {
	records, at := served.Records, zone.PinHost(host, f.port)
	source, _ := records.Source(host, served.Name+".")
	isAlias := len(records.Set(source, dns.TypeCNAME)) > 0
	switch cut, dname := records.Cut(at), records.Redirect(at); {
	case cut != "":
		return fmt.Errorf("%s is delegated, so its keys belong in the zone on its own name servers. Add this there, and sign the zone:\n%s TLSA %s",
			cut, at, strings.Join(pins, "\n"+at+" TLSA "))
	case dname != nil:
		return fmt.Errorf("the DNAME record of %s leaves the keys of %s to %s. Pin them there, or use CNAME records in its place", dname.Hdr.Name, host, dname.Target)
	case isAlias && strings.HasPrefix(source, "*."):
		return fmt.Errorf("the wildcard %s is an alias, which has the keys of its target and cannot have its own. "+
			"Pin the target, or first give each host a CNAME record of its own", source)
	case source != host && source != "":
		return fmt.Errorf("%s has no records but those of the wildcard %s, which would stop answering for it. "+
			"Pin the wildcard with --host '%[2]s', or first give the host an address of its own", host, source)
	case !isAlias && len(records.Addresses(host)) == 0:
		return fmt.Errorf("%s has no address, so no visitor could use its key. Correct --host, or add the address first", host)
	}
	return nil
}

// pinsInUse returns the values of the pins that a visitor of a host finds now. They may be those of an alias's target, a
// wildcard or the manager, which the host's first pin of its own would hide.
func (f *pinning) pinsInUse(ctx context.Context, reader *zone.Reader, served *zone.Served, host string) (values []string, _ error) {
	keys, err := reader.Keys(ctx, served, host, f.port)
	if err != nil {
		return nil, errUnread(fmt.Errorf("the keys that %s has now cannot be read: %w", host, err))
	} else if keys.Party.Cut != "" {
		return nil, fmt.Errorf("%s has its keys from %v, so --next cannot keep them. Give both certificates, without --next", host, keys.Party)
	}
	for _, pin := range keys.Pins {
		values = append(values, pinValue(pin))
	}
	return values, nil
}

// checkUnconfirmed fails if a host has other keys under a name that may be this manager's than those which --next would keep.
// To go by that name could publish a stranger's key, and to ignore it could drop a key that is in use, or revive a retired one.
// Anybody can claim the name to which a spelling points, so that counts only if --next would keep nothing.
func (f *pinning) checkUnconfirmed(ctx context.Context, reader *zone.Reader, from *record.Record, host string, kept []string) error {
	includer, isSaid, err := reader.SeemingIncluder(ctx, from)
	if err != nil {
		return errUnread(err)
	} else if includer == nil || !isSaid && len(kept) > 0 {
		return nil
	}
	served, err := reader.ServeWith(ctx, includer, &zone.Inclusion{Record: from, InForce: true})
	if err != nil {
		return errUnread(err)
	}
	host = strings.TrimSuffix(host, from.Name+".") + served.Name + "."
	inUse, err := f.pinsInUse(ctx, reader, served, host)
	if err == nil && !slices.Equal(slices.Sorted(slices.Values(inUse)), slices.Sorted(slices.Values(kept))) {
		return fmt.Errorf("%s includes %s, and --next cannot keep the keys of %s, since no key of %[2]s has signed for that name. "+
			"Give the certificate that is in use too, without --next", served.Name, from.Name, host)
	}
	return err
}

func pinValue(pin dns.RR) string { return strings.ToLower(rrtext.ValueOf(pin)) }

// pinHost gives some pins to a host, which is relative to the name.
func (f *pinning) pinHost(name string, data []byte, at string, pins []string) (_ []byte, err error) {
	records, _ := zone.Parse(name, data) // Lines that cannot be served are left as they are.
	for _, rr := range records.Set(at+"."+name+".", dns.TypeTLSA) {
		if f.next || slices.Contains(pins, pinValue(rr)) {
			continue
		}
		if data, err = compose.Remove(name, data, at+" TLSA "+pinValue(rr)); err != nil {
			return nil, err
		}
	}
	for _, pin := range pins {
		if data, err = compose.Add(name, data, at+" TLSA "+pin); err != nil {
			return nil, err
		}
	}
	return data, nil
}

package main

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// These benchmarks run like BenchmarkEPP, whose flag gives their size. docs/performance.md has their results.

const gatewayAddr = "127.0.0.1:15302"

func benchParty(b *testing.B) party {
	if os.Getenv("ARK_GENESIS") == "" {
		b.Skip("$ARK_GENESIS names no registry")
	}
	return newParty(b, clitest.Must(home.ReadRegistry(os.Getenv("ARK_GENESIS"))).Genesis())
}

// serveAt runs a server until the benchmark ends, and returns once it listens.
func (p party) serveAt(addr string, args ...string) {
	cmd := p.command(args...)
	clitest.Must(0, cmd.Start())
	p.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	p.retry(func() error {
		conn, err := net.Dial("tcp", addr)
		if err == nil {
			conn.Close()
		}
		return err
	})
}

func (p party) retry(try func() error) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(deadline) {
			p.Fatal(err)
		}
	}
}

// claimMany gives the party some new names, and returns them.
func (p party) claimMany(count int, data string) []string {
	genesis := clitest.Must(home.ReadRegistry(os.Getenv("ARK_GENESIS"))).Genesis()
	c := clitest.Must(client.Dial(p.Context(), client.Config{Genesis: genesis, Memory: client.NoMemory}))
	defer c.Close()
	key, prefix := clitest.Must(keyfile.Read(filepath.Join(p.home, "owner.key"))), time.Now().UnixNano()
	names, claims := make([]string, count), new(errgroup.Group)
	claims.SetLimit(1000)
	for i := range names {
		names[i] = fmt.Sprintf("n%d-%d.ark", prefix, i)
		claims.Go(func() error {
			_, err := c.Claim(p.Context(), names[i], record.Sole(key.Public()), []byte(data), key)
			return err
		})
	}
	clitest.Must(0, claims.Wait())
	return names
}

// fetchZone returns the hosts that a full transfer has.
func fetchZone(m *dns.Msg, secrets map[string]string) (map[string]bool, error) {
	parts, err := (&dns.Transfer{TsigSecret: secrets, ReadTimeout: time.Minute}).In(m, gatewayAddr)
	if err != nil {
		return nil, err
	}
	hosts := map[string]bool{}
	for part := range parts {
		for _, rr := range part.RR {
			hosts[rr.Header().Name] = true
		}
		err = part.Error
	}
	return hosts, err
}

func BenchmarkReaders(b *testing.B) {
	p := benchParty(b)
	names := p.claimMany(*eppNames, "@ NS a.example.net.\n@ NS b.example.net.\n")
	time.Sleep(3 * time.Second) // for a checkpoint

	transferAll := func(_, _ int) error {
		hosts, err := fetchZone(new(dns.Msg).SetAxfr("ark."), nil)
		for _, name := range names {
			if err == nil && !hosts[name+"."] {
				err = fmt.Errorf("the zone lacks %s", name)
			}
		}
		return err
	}
	timeCommands(b, "primary-starts", 1, 1, func(_, _ int) error {
		p.serveAt(gatewayAddr, "zone", "serve", "--listen", gatewayAddr, "--secondary", "127.0.0.0/8")
		p.retry(func() error { return transferAll(0, 0) })
		return nil
	})
	timeCommands(b, "transfer", 1, 1, transferAll)

	const mirrorAddr, connections = "127.0.0.1:18300", 32
	p.serveAt(mirrorAddr, "mirror", "--listen", "127.0.0.1:0", "--http", mirrorAddr)
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connections}}
	ask := func(_, i int) error {
		for ; ; time.Sleep(time.Second) {
			reply, err := web.Get("http://" + mirrorAddr + "/rdap/domain/" + names[i])
			if err != nil {
				return err
			}
			body, err := io.ReadAll(reply.Body)
			if reply.Body.Close(); reply.StatusCode == http.StatusOK {
				return err
			} else if reply.StatusCode != http.StatusTooManyRequests {
				return fmt.Errorf("%s: %s", reply.Status, body)
			}
		}
	}
	p.retry(func() error { return ask(0, 0) })
	time.Sleep(3 * time.Second) // for the mirror's copy
	timeCommands(b, "rdap", min(len(names), connections), len(names), ask)
}

// BenchmarkUpdates sends the messages that OpenTofu and dnscontrol do. A name holds 100 records.
func BenchmarkUpdates(b *testing.B) {
	const perName, burst, rounds = 100, 30, 3
	p, records := benchParty(b), *eppNames
	zones := (records + perName - 1) / perName
	names := p.claimMany(2*zones+2*rounds, "")
	secret, path := base64.StdEncoding.EncodeToString([]byte(rand.Text())), filepath.Join(p.home, "tsig.conf")
	grants := fmt.Sprintf("key k { algorithm hmac-sha256; secret %q; };\ngrant k subdomain ark ANY;\n", secret)
	clitest.Must(0, os.WriteFile(path, []byte(grants), 0o600))
	key := filepath.Join(p.home, "owner.key")
	p.serveAt(gatewayAddr, append([]string{"updates", "--listen", gatewayAddr, "--tsig", path, "--key", key}, names...)...)

	secrets := map[string]string{"k.": secret}
	signed := func(m *dns.Msg) *dns.Msg { return m.SetTsig("k.", dns.HmacSHA256, 300, time.Now().Unix()) }
	send := func(m *dns.Msg, answers int) error {
		reply, _, err := (&dns.Client{Net: "tcp", TsigSecret: secrets, Timeout: time.Minute}).Exchange(signed(m), gatewayAddr)
		if err == nil && (reply.Rcode != dns.RcodeSuccess || len(reply.Answer) != answers) {
			err = fmt.Errorf("the reply is %v", reply)
		}
		return err
	}
	add := func(name string, from, to int) error {
		m := new(dns.Msg).SetUpdate(name + ".")
		for i := from; i < to; i++ {
			m.Insert([]dns.RR{clitest.Must(dns.NewRR(fmt.Sprintf("h%d.%s. 300 A 192.0.2.1", i, name)))})
		}
		return send(m, 0)
	}
	for _, name := range names[2*zones:][:rounds] {
		timeCommands(b, "one", 1, 1, func(_, _ int) error { return add(name, 0, 1) })
	}
	for _, name := range names[2*zones:][rounds:] {
		timeCommands(b, "thirty", burst, burst, func(_, i int) error { return add(name, i, i+1) })
	}

	// dnscontrol transfers each zone in turn, and sends one update for it.
	timeCommands(b, "dnscontrol", 1, zones, func(_, i int) error {
		if _, err := fetchZone(signed(new(dns.Msg).SetAxfr(names[i]+".")), secrets); err != nil {
			return err
		}
		return add(names[i], 0, min(records, perName))
	})
	// OpenTofu works on ten records at a time. It reads each back after its update, and again in every plan.
	read := func(_, i int) error {
		return send(new(dns.Msg).SetQuestion(fmt.Sprintf("h%d.%s.", i%perName, names[zones+i/perName]), dns.TypeA), 1)
	}
	timeCommands(b, "tofu-apply", 10, records, func(_, i int) error {
		if err := add(names[zones+i/perName], i%perName, i%perName+1); err != nil {
			return err
		}
		return read(0, i)
	})
	timeCommands(b, "tofu-plan", 10, records, read)
}

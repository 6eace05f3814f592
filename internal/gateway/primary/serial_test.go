package primary

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

func TestSerialsRiseThoughEditionsAreQuickAndEveryDiskIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var last serial
		for editions := range 5 {
			p := New(Config{})
			must(0, p.resumeSerials(faultfs.NewMemory()))
			for range editions {
				if must(0, p.publish(nil, nil)); p.last <= last {
					t.Fatalf("serial %d follows %d", p.last, last)
				}
				last = p.last
				time.Sleep(300 * time.Millisecond)
			}
		}
	})
}

// The clock has been set back, so the stored serial is ahead of it. The primary then comes back on an old disk, and gives the serial
// that its secondaries hold to a zone with one more name. No later increment has that name.
func TestSecondariesGetEveryNameThoughASerialIsUsedTwice(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		cluster, owner := inproc.Start(t, inproc.Options{}), record.GenerateKey()
		c, stored := cluster.Client(), serial(time.Now().Add(24*time.Hour).Unix())
		cfg := Config{
			Verifier: cert.NewVerifier(cluster.Genesis), Addr: addr, Interval: 50 * time.Millisecond,
			Key: must(ParseKey("hmac-sha256:ark:" + secret)), Secondaries: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:9")},
		}
		want := cfg.Top.Records(0, zone.DefaultTTL)
		has := func(server string, key *Key) func() bool {
			return func() bool {
				m := new(dns.Msg).SetAxfr(zone.Apex)
				key.sign(m)
				got, err := dnstest.Transfer(server, m, key.secrets())
				return err == nil && slices.Equal(lines(got), lines(want))
			}
		}
		claim := func(name string) {
			r := must(c.Claim(t.Context(), name, record.Sole(owner.Public()), []byte("@ A 192.0.2.1"), owner)).Certified.Record
			want = append(want, must(zone.Parse(r.Name, r.Data))...)
		}
		// runFromOldDisk waits until the checkpoints have every name, so that the first edition has them too.
		runFromOldDisk := func() (stop func()) {
			scout := cfg
			scout.Dir, scout.Addr, scout.Secondaries = t.TempDir(), "127.0.0.6:5301", cfg.Secondaries[:1]
			_, stop = run(t, scout)
			dnstest.Eventually(t, "a checkpoint has every name", has(scout.Addr, cfg.Key))
			stop()
			dir := must(disk.OpenDir(scout.Dir))
			must(0, serialFormat.Write(dir, &stored))
			dir.Close()
			cfg.Dir = scout.Dir
			_, stop = run(t, cfg)
			return stop
		}
		secondaries := []struct {
			name, host string
			start      dnstest.Program
		}{{"BIND", "127.0.0.2", dnstest.BIND}, {"NSD", "127.0.0.3", dnstest.NSD}, {"Knot", "127.0.0.4", dnstest.Knot}}
		for _, s := range secondaries {
			cfg.Secondaries = append(cfg.Secondaries, netip.MustParseAddrPort(s.host+":53"))
		}

		claim("first")
		stop := runFromOldDisk()
		for _, s := range secondaries {
			s.start(t, s.host, dnstest.Recipe(t, s.name+" as a secondary", "192.0.2.10", "127.0.0.5", "SECRET", secret))
			dnstest.Eventually(t, s.name+" has the first name", has(s.host+":53", nil))
		}
		stop()
		claim("meanwhile")
		runFromOldDisk()
		claim("last")
		for _, s := range secondaries {
			dnstest.Eventually(t, s.name+" has all three names", has(s.host+":53", nil))
		}
	})
}

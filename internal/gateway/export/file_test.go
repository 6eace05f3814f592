package export

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

func TestExport(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{Shards: 2})
	export := func() string {
		var file bytes.Buffer
		if err := File(t.Context(), &file, cert.NewVerifier(cluster.Genesis), zone.Top{}, "", nil); err != nil {
			t.Fatal(err)
		}
		dnstest.CheckZone(t, file.Bytes())
		return file.String()
	}
	export() // an empty registry is a zone too

	c, key := cluster.Client(), record.GenerateKey()
	saved := func(outcome *client.Outcome, err error) *record.Record {
		if err != nil {
			t.Fatal(err)
		}
		return outcome.Certified.Record
	}
	claims := map[string]*record.Record{}
	names := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	for _, name := range append(names, "released") {
		claims[name] = saved(c.Claim(t.Context(), name, record.Sole(key.Public()), []byte("@ TXT outdated"), key))
	}
	saved(c.Release(t.Context(), claims["released"], key))
	for _, name := range names {
		saved(c.Set(t.Context(), claims[name], []byte("@ NS ns\nns A 192.0.2.1\nvictim.ark. A 192.0.2.2\n$INCLUDE victim"), key))
	}
	cluster.Stop(3)
	var zone string
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) { // for a checkpoint
		if zone = export(); strings.Count(zone, "192.0.2.1") == len(names) && !strings.Contains(zone, "outdated") && !strings.Contains(zone, "victim") {
			return
		}
	}
	t.Errorf("got:\n%s", zone)
}

package rdap

import (
	"bytes"
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	openrdap "github.com/openrdap/rdap"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// This runs the openrdap command, as a function, against a real cluster.
func TestOpenRDAP(t *testing.T) {
	c, key := inproc.Start(t, inproc.Options{}).Client(), record.GenerateKey()
	digest := strings.Repeat("AB", 32)
	for name, data := range map[string]string{
		"example": "@ NS ns\n@ NS ns.example.org.\nns A 192.0.2.53\nns AAAA 2001:db8::53\n@ DS 7 13 2 " + digest, "аррӏе": "", "released": "",
	} {
		if _, err := c.Claim(t.Context(), name, record.Sole(key.Public()), []byte(data), key); err != nil {
			t.Fatal(err)
		}
	}
	released, err := c.Lookup(t.Context(), "released")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Release(t.Context(), released.Record, key); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(New(zone.NewReader(c), noDates))
	defer server.Close()

	for args, wanted := range map[string][]string{
		"EXAMPLE.ark": {
			"Domain Name: example.ark", "Status: active", "Role: registrant", "Identifier: " + key.Public().Checksummed(), "Delegation Signed: true",
			"Digest: " + digest, "Nameserver: ns.example.org", "IPv4: 192.0.2.53", "IPv6: 2001:db8::53", "/v1/names/example.ark",
		},
		"--whois example.ark": {"Name Server: ns.example.ark"},
		"аррӏе.ark":           {"Domain Name: xn--80ak6aa92e.ark", "Status: inactive", "looks like apple.ark", "Delegation Signed: false"},
		"absent.ark":          {"404"},
		"released.ark":        {"404"},
		"-t help":             {"The .ark registry"},
	} {
		var out bytes.Buffer
		code := openrdap.RunCLI(append([]string{"--cache-dir=", "-s", server.URL + "/rdap"}, strings.Fields(args)...), &out, &out, openrdap.CLIOptions{})
		for _, want := range wanted {
			if !strings.Contains(out.String(), want) || (code == 0) == (want == "404") {
				t.Errorf("rdap %s: exit %d; want %q in:\n%s", args, code, want, &out)
			}
		}
	}
}

func TestOnlyAMalformedNameIsABadRequest(t *testing.T) {
	for name, want := range map[string]int{
		"ark": 404, "ARK.": 404, "com.": 404, "example.com": 404, "Example.COM.": 404, "www.example.ark": 404, "bücher.de": 404, "xn--bcher-kva.de": 404,
		"": 400, "a..ark": 400, "-a.ark": 400, "@roster": 400, "a%20b.com": 400, strings.Repeat("x", 64) + ".com": 400,
	} {
		reply := httptest.NewRecorder()
		if New(nil, nil).ServeHTTP(reply, httptest.NewRequest("GET", "/rdap/domain/"+name, nil)); reply.Code != want {
			t.Errorf("%q gets %d, want %d", name, reply.Code, want)
		}
	}
}

func noDates(context.Context, record.Slot) (client.Dates, error) {
	return client.Dates{}, client.ErrUnavailable
}

package updates

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
)

// An offlineServer is handed its requests directly, so that it can run on a simulated clock. Its registry has no names, so an update that
// gets as far as being applied is answered with a plain NOTAUTH.
type offlineServer struct {
	Registry
	dns.ResponseWriter
	server   *Server
	verified error
	reply    *dns.Msg
}

const applied = "NOTAUTH NOERROR"

func startOffline(dir disk.FS) *offlineServer { return startOfflineWith(dir, testSecrets) }

func startOfflineWith(dir disk.FS, secrets string) *offlineServer {
	o := new(offlineServer)
	o.server = must(New(Config{
		Registry: o, Names: []string{"a.ark"}, Secrets: must(ParseSecrets(secrets)), Dir: dir, Timeout: patience,
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}))
	time.Sleep(time.Second)
	return o
}

func (o *offlineServer) Lookup(context.Context, string) (*client.Result, error) {
	return new(client.Result), nil
}

func (o *offlineServer) RemoteAddr() net.Addr { return new(net.TCPAddr) }
func (o *offlineServer) TsigStatus() error    { return o.verified }

func (o *offlineServer) TsigTimersOnly(bool) {}

func (o *offlineServer) WriteMsg(m *dns.Msg) error {
	o.reply = m
	return nil
}

func (o *offlineServer) send(wire []byte) string {
	request := new(dns.Msg)
	must(0, request.Unpack(wire))
	keys := o.server.cfg.Secrets.keys()
	o.verified = dns.TsigVerifyWithProvider(append([]byte(nil), wire...), keys, "", false)
	o.server.handle(context.Background(), keys.Check(o, request))
	got := dns.RcodeToString[o.reply.Rcode]
	if signature := o.reply.IsTsig(); signature != nil {
		got += " " + dns.RcodeToString[int(signature.Error)]
	}
	return got
}

func (o *offlineServer) expect(t *testing.T, wire []byte, want string) {
	t.Helper()
	if got := o.send(wire); got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
}

func signedAhead(lead time.Duration, text any) []byte {
	return signedAt(adding(fmt.Sprint("x.a.ark. 5 TXT ", text)), "all", time.Now().Add(lead))
}

func TestACopyOfAnUpdateThatWasFarTooEarlyIsRefusedWhenItsTimeComes(t *testing.T) {
	for _, lead := range []time.Duration{310 * time.Second, 9 * time.Hour} {
		for _, restarted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				dir := faultfs.NewMemory()
				o := startOffline(dir)
				early := signedAhead(lead, "early")
				o.expect(t, early, "SERVFAIL BADTIME")
				if restarted {
					o = startOffline(dir)
				}
				o.expect(t, signedAhead(0, "mended"), applied) // The secret is not locked out.
				time.Sleep(lead)
				o.expect(t, signedAhead(lead, "another"), "SERVFAIL BADTIME")
				o.expect(t, early, "NOTAUTH BADTIME")
				o.expect(t, signedAhead(0, "later"), applied)
			})
		}
	}
}

func TestAnEarlyUpdateThatCannotBeRememberedIsNotCalledRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startOffline(faultfs.NewMemory())
		for i := range maxEarly + 1 {
			o.expect(t, signedAhead(time.Hour, i), "SERVFAIL BADTIME")
		}
		if held := len(o.server.early.signed); held != maxEarly {
			t.Errorf("%d are remembered", held)
		}
		o.expect(t, signedAhead(0, "punctual"), applied)
		time.Sleep(2 * time.Hour)
		another := signedAhead(time.Hour, "there is room again")
		o.expect(t, another, "SERVFAIL BADTIME")
		time.Sleep(time.Hour)
		o.expect(t, another, "NOTAUTH BADTIME")
	})
}

// The second server has an empty directory, and the secret or the grant that the first one lacked.
func TestNoUpdateIsAppliedAfterItWasRefusedThoughTheDirectoryIsLost(t *testing.T) {
	for _, lacking := range []string{testSecrets, keyOf("all") + "grant all name y.a.ark A;", keyOf("b") + "grant b name y.a.ark A;"} {
		for _, lead := range []time.Duration{0, time.Second, 5 * time.Second, maxLead + time.Second, 4 * time.Minute, 9 * time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				first := startOfflineWith(faultfs.NewMemory(), lacking)
				due, wire := time.Now().Add(lead), signedAhead(lead, "early")
				told := first.send(wire)
				second := startOffline(faultfs.NewMemory())
				time.Sleep(time.Until(due))
				if second.send(wire) == applied && !strings.HasPrefix(told, "SERVFAIL") {
					t.Errorf("an update that was %v ahead got %s, and its copy is applied", lead, told)
				}
				if lacking != testSecrets && strings.Contains(lacking, "grant all") && lead <= maxLead && told != "REFUSED NOERROR" {
					t.Errorf("an update beyond its grant that was %v ahead got %s", lead, told)
				}
			})
		}
	}
}

package updates

import (
	"context"
	"fmt"
	"log/slog"
	"net"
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

func startOffline(dir disk.FS) *offlineServer {
	o := new(offlineServer)
	o.server = must(New(Config{
		Registry: o, Names: []string{"a.ark"}, Secrets: must(ParseSecrets(testSecrets)), Dir: dir, Timeout: patience,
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

func (o *offlineServer) WriteMsg(m *dns.Msg) error {
	o.reply = m
	return nil
}

func (o *offlineServer) expect(t *testing.T, wire []byte, want string) {
	t.Helper()
	request := new(dns.Msg)
	must(0, request.Unpack(wire))
	o.verified = dns.TsigVerifyWithProvider(append([]byte(nil), wire...), o.server.cfg.Secrets, "", false)
	o.server.handle(t.Context(), o, request)
	got := dns.RcodeToString[o.reply.Rcode]
	if signature := o.reply.IsTsig(); signature != nil {
		got += " " + dns.RcodeToString[int(signature.Error)]
	}
	if got != want {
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
				o.expect(t, early, "NOTAUTH BADTIME")
				if restarted {
					o = startOffline(dir)
				}
				o.expect(t, signedAhead(0, "mended"), applied) // The secret is not locked out.
				time.Sleep(lead)
				o.expect(t, signedAhead(lead, "another"), "NOTAUTH BADTIME")
				o.expect(t, early, "NOTAUTH BADTIME")
				o.expect(t, signedAhead(0, "later"), applied)
			})
		}
	}
}

func TestAnEarlyUpdateThatCannotBeRememberedIsNotCalledRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startOffline(faultfs.NewMemory())
		var last []byte
		for i := range maxEarly {
			last = signedAhead(time.Hour, i)
			o.expect(t, last, "NOTAUTH BADTIME")
		}
		o.expect(t, last, "NOTAUTH BADTIME")
		o.expect(t, signedAhead(time.Hour, maxEarly), "SERVFAIL")
		o.expect(t, signedAhead(0, "punctual"), applied)
		time.Sleep(2 * time.Hour)
		o.expect(t, signedAhead(time.Hour, "there is room again"), "NOTAUTH BADTIME")
	})
}

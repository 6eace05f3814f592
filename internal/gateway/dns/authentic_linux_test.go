package dns

import (
	"bufio"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/crypto/ssh"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

func TestOnlyProvenAnswersHaveTheADBit(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		in := startInternet(t)
		addr := start(t, Config{Client: in.registry, Upstream: []string{rootHost}, Clients: loopback})
		for range 2 { // The second time, the answers are remembered.
			for _, p := range proofs {
				resolves(t, addr, p[0], p[1]+" ad", p[2])
			}
			for _, name := range []string{"outside.example.ark", "www.signed.ark", "back.sub.example.ark", "into.far.ark", "example.org", "back.example.org", "unproven.ark"} {
				for _, recursive := range []bool{false, true} {
					m := request(name+".", dns.TypeA)
					m.AuthenticatedData, m.RecursionDesired = true, recursive
					if reply := exchange(t, "tcp", addr, m); reply.AuthenticatedData {
						t.Errorf("%s is not proven: %s", name, summary(reply))
					}
				}
			}
			for _, do := range []bool{false, true} {
				if reply := exchange(t, "udp", addr, new(dns.Msg).SetQuestion("example.ark.", dns.TypeA).SetEdns0(maxUDP, do)); reply.AuthenticatedData != do {
					t.Errorf("a query without AD, whose DO is %v, got %v", do, reply.MsgHdr.String())
				}
			}
		}
	})
}

// The servers are stand-ins, since it is the clients that check the keys. good.ark publishes theirs, and bad.ark others.
func TestOpenSSHAndPostfixBelieveTheGateway(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		const host = "192.0.2.25"
		_, secret, _ := ed25519.GenerateKey(nil)
		hostKey, mail := must(ssh.NewSignerFromKey(secret)), dnstest.NewIdentity(t, "anything.example", nil)
		data := func(fingerprint [32]byte, pin string) string {
			return fmt.Sprintf("@ A %s\n@ SSHFP 4 2 %x\n@ MX 10 mail\nmail A %[1]s\n_25._tcp.mail TLSA %[3]s", host, fingerprint, pin)
		}
		start(t, Config{Addr: "127.0.0.1:53", Client: &fake{more: map[string]string{
			"good.ark": data(sha256.Sum256(hostKey.PublicKey().Marshal()), mail.Pin), "bad.ark": data([32]byte{1}, dnstest.NewIdentity(t, "a", nil).Pin),
		}}})
		dnstest.Cover(t, "/etc/resolv.conf", dnstest.File(t, "resolv.conf", dnstest.Recipe(t, "glibc")+"options timeout:30\n"))
		dnstest.Cover(t, "/etc/nsswitch.conf", dnstest.File(t, "nsswitch.conf", "hosts: dns\npasswd: files\ngroup: files\n"))
		expect := func(t *testing.T, want string, words ...string) {
			if output, _ := exec.Command(words[0], words[1:]...).CombinedOutput(); !strings.Contains(string(output), want) {
				t.Errorf("%v: want %q in:\n%s", words, want, output)
			}
		}

		t.Run("OpenSSH", func(t *testing.T) {
			config := &ssh.ServerConfig{BannerCallback: func(ssh.ConnMetadata) string { return "welcome\n" }, NoClientAuth: true}
			config.AddHostKey(hostKey)
			serveEach(host+":22", func(conn net.Conn) { ssh.NewServerConn(conn, config) })
			settings := dnstest.File(t, "config", dnstest.Recipe(t, "OpenSSH")+"BatchMode yes\nUserKnownHostsFile /dev/null\nGlobalKnownHostsFile /dev/null\n"+
				"IdentityAgent none\nIdentityFile none\n")
			expect(t, "welcome", dnstest.Need(t, "ssh"), "-F", settings, "good.ark")
			expect(t, "Host key verification failed", dnstest.Need(t, "ssh"), "-F", settings, "bad.ark")
		})
		t.Run("Postfix", func(t *testing.T) {
			serveEach(host+":25", func(conn net.Conn) { speakSMTP(conn, mail.Certificate) })
			dir := t.TempDir()
			settings := "compatibility_level = 3.6\nmyhostname = test.example\ninet_protocols = ipv4\n" + dnstest.Recipe(t, "Postfix")
			must(0, os.WriteFile(filepath.Join(dir, "main.cf"), []byte(settings), 0o644))
			must(0, os.Chtimes(filepath.Join(dir, "main.cf"), time.Time{}, time.Now().Add(-time.Minute))) // Postfix waits for a new file to settle.
			t.Setenv("MAIL_CONFIG", dir)
			// As root it would change to a user that the test's namespace lacks.
			finger := []string{dnstest.Need(t, "unshare"), "--user", dnstest.Need(t, "posttls-finger"), "-c"}
			expect(t, "Verified TLS connection established", append(finger, "good.ark")...)
			expect(t, "no matching DANE TLSA records", append(finger, "bad.ark")...)
		})
	})
}

func serveEach(addr string, serve func(net.Conn)) {
	listener := must(net.Listen("tcp", addr))
	go func() {
		for {
			conn := must(listener.Accept())
			go func() {
				defer conn.Close()
				serve(conn)
			}()
		}
	}()
}

func speakSMTP(conn net.Conn, certificate tls.Certificate) {
	io.WriteString(conn, "220 mail ESMTP\r\n")
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		switch verb, _, _ := strings.Cut(lines.Text(), " "); verb {
		case "EHLO":
			io.WriteString(conn, "250-mail\r\n250 STARTTLS\r\n")
		case "STARTTLS":
			io.WriteString(conn, "220 go on\r\n")
			conn = tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{certificate}})
			lines = bufio.NewScanner(conn)
		default:
			io.WriteString(conn, "221 bye\r\n")
			return
		}
	}
}

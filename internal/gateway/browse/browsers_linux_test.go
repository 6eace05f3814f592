package browse_test

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/net/websocket"

	"github.com/ark-registry/ark/internal/cli"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"ark": func() { os.Exit(cli.Main(os.Args[1:])) }})
}

// The servers of the test. nginx is in front of the first two.
const (
	siteAddr, impostorAddr = "192.0.2.10", "192.0.2.66"
	backendAddr            = "127.0.0.1:8000"
)

// What becomes of a visit.
const (
	opened  = "the site"
	fooled  = "the impostor"
	refused = "a refusal"
	failed  = "nothing"
)

func TestBrowsersOpenOnlyTheOwnersServer(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		for _, program := range []string{"nginx", "certutil", "chromium", "firefox-esr", "curl"} {
			dnstest.Need(t, program)
		}
		w := newWorld(t)
		w.ark("keygen")
		each(
			func() { w.publish("gazette", "@ A "+siteAddr, "www CNAME @", "*.users A "+siteAddr) },
			func() { w.publish("hijacked", "@ A "+impostorAddr) },
			func() { w.publish("rotated", "@ A "+siteAddr) },
			func() { w.ark("claim", "unpinned", "@ A "+impostorAddr) },
			func() { w.ark("claim", "alias", "@ CNAME www.gazette.ark.") },
		)
		w.ark("pin", "gazette", w.site.CertPath, "--host", "*.users")
		w.ark("browse", "--install")
		stopProxy := w.startProxy()

		browsers := w.openBrowsers("https://gazette.ark/driver")
		for _, b := range browsers {
			b.expect(`location.origin + " " + isSecureContext + " " + performance.getEntriesByType("navigation")[0].nextHopProtocol`, "https://gazette.ark true h2")
			b.expect(`echo("wss://gazette.ark/echo")`, "hello")
			b.moveTo("http://" + backendAddr + "/driver") // From here it can still be driven once the proxy has stopped.
		}
		visit := func(want string, urls ...string) {
			t.Helper()
			for _, url := range urls {
				w.expectOfCurl(url, want)
				for _, b := range browsers {
					b.expect(fmt.Sprintf("visit(%q)", url), want)
				}
			}
		}
		visit(opened, "https://gazette.ark/", "https://www.gazette.ark/", "https://bob.users.gazette.ark/", "https://alias.ark/")

		next := dnstest.NewIdentity(t, "rotated.ark", nil)
		w.ark("pin", "rotated", next.CertPath, "--next")
		w.expectOfCurl("https://rotated.ark/", opened)
		w.ark("pin", "rotated", next.CertPath)
		visit(refused, "https://hijacked.ark/", "https://rotated.ark/", "https://unpinned.ark/", "https://nobody.ark/")
		for host, why := range map[string]string{
			"hijacked.ark": "may be an impostor", "rotated.ark": "may be an impostor", "unpinned.ark": "published no key", "nobody.ark": "Nobody owns",
		} {
			if page := w.curl("https://" + host); !strings.Contains(page, why) {
				t.Errorf("%s: want %q in:\n%s", host, why, page)
			}
		}
		for _, b := range browsers {
			b.expect(`visit("https://example.org/")`, fooled) // Other sites go directly, and their authorities are believed as before.
			b.expect(`visit("https://forged.example.org/")`, failed)
		}

		stopProxy()
		for range 3 { // A browser might give a proxy up only once it has failed.
			visit(failed, "https://hijacked.ark/", "https://hijacked.ark./", "http://hijacked.ark/")
		}
		if n := w.fooledVisits.Load(); n > 0 {
			t.Errorf("the impostor has had %d requests for .ark", n)
		}

		// That the impostor now succeeds shows both that the settings are gone, and that it was they which kept it out.
		each(browsers[0].close, browsers[1].close)
		w.ark("browse", "--uninstall")
		for _, setting := range []string{"network.proxy.", "domainsuffixwhitelist"} {
			if bytes.Contains(must(os.ReadFile(filepath.Join(w.firefoxProfile, "prefs.js"))), []byte(setting)) {
				t.Errorf("Firefox still has the setting %s", setting)
			}
		}
		for _, b := range w.openBrowsers("http://" + backendAddr + "/driver") {
			b.expect(`visit("https://hijacked.ark/")`, fooled)
			b.expect(`visit("https://stolen.ark/")`, failed)
		}
	})
}

func each(jobs ...func()) {
	var running sync.WaitGroup
	for _, job := range jobs {
		running.Go(job)
	}
	running.Wait()
}

// A world is a registry with four liars, a site, an impostor, and a reader whose DNS leads to the impostor.
type world struct {
	*testing.T
	home, firefoxProfile string
	site, public         *dnstest.Identity
	proxy                struct{ Proxy, Certificate string }
	fooledVisits         atomic.Int64 // requests for .ark that have reached the impostor
	pages                sync.Map     // of *browser, by the name in the query of its page
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, home: t.TempDir(), site: dnstest.NewIdentity(t, "gazette.ark", nil), public: dnstest.NewIdentity(t, "", nil)}
	for _, variable := range os.Environ() { // No setting of the machine's may lead the test to a real profile.
		name, _, _ := strings.Cut(variable, "=")
		if strings.HasPrefix(name, "XDG_") || strings.HasSuffix(strings.ToLower(name), "_proxy") || name == "ARK_HOME" || name == "DBUS_SESSION_BUS_ADDRESS" {
			os.Unsetenv(name)
		}
	}
	t.Setenv("HOME", w.home)
	t.Setenv("ARK_GENESIS", dnstest.File(t, "genesis.json", string(must(json.Marshal(startLyingRegistry(t).Genesis)))))
	dnstest.Cover(t, "/etc/hosts", dnstest.File(t, "hosts", impostorAddr+" hijacked.ark hijacked.ark. stolen.ark example.org forged.example.org\n"))
	dnstest.Cover(t, "/etc/resolv.conf", dnstest.File(t, "resolv.conf", "nameserver 127.0.0.1\n"))

	w.firefoxProfile = filepath.Join(w.home, ".mozilla/firefox/a.default")
	for _, store := range []string{w.firefoxProfile, filepath.Join(w.home, ".pki/nssdb")} {
		must(0, os.MkdirAll(store, 0o700))
		w.run("certutil", "-d", "sql:"+store, "-N", "--empty-password")
		w.run("certutil", "-d", "sql:"+store, "-A", "-n", "public", "-t", "C,,", "-a", "-i", w.public.CertPath)
	}
	must(0, os.WriteFile(filepath.Join(w.firefoxProfile, "prefs.js"), []byte(`user_pref("network.manage-offline-status", false);
user_pref("network.notify.changed", false);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);
user_pref("datareporting.policy.dataSubmissionEnabled", false);
user_pref("browser.sessionstore.resume_from_crash", false);
user_pref("toolkit.startup.max_resumed_crashes", -1);
`), 0o600))
	w.startServers()
	return w
}

func startLyingRegistry(t *testing.T) *inproc.Cluster {
	var gang []*liar.Liar
	seats := []int{0, 3, 7, 11}
	cluster := inproc.Start(t, inproc.Options{Operators: 13, Liars: seats, Wrap: func(c *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		keys := map[int]record.PrivateKey{}
		for _, seat := range seats {
			keys[seat] = c.Keys[seat]
		}
		if _, lies := keys[s.Seat]; !lies {
			return nil
		}
		lies := []string{"equivocate", "forge", "erase", "stale"}
		gang = append(gang, must(liar.New(liar.Config{Genesis: c.Genesis, Seat: s.Seat, Key: keys[s.Seat], Gang: keys, Behaviours: lies})))
		return gang[len(gang)-1].Wrap
	}})
	for _, l := range gang {
		l.Start()
	}
	return cluster
}

// startServers gives the impostor a trusted authority's certificates, and others by the key of the proxy's own authority.
func (w *world) startServers() {
	mux := http.NewServeMux()
	mux.Handle("/echo", websocket.Handler(func(c *websocket.Conn) { io.Copy(c, c) }))
	mux.HandleFunc("/driver", func(reply http.ResponseWriter, _ *http.Request) { io.WriteString(reply, driverPage) })
	mux.HandleFunc("/next", w.nextCommand)
	mux.HandleFunc("/", func(reply http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Server") == fooled && strings.Contains(r.Host, ".ark") {
			w.fooledVisits.Add(1)
		}
		reply.Header().Set("Access-Control-Allow-Origin", "*")
		io.WriteString(reply, r.Header.Get("Server"))
	})
	go http.Serve(must(net.Listen("tcp", backendAddr)), mux)

	server := func(addr, host, title string, id *dnstest.Identity) string {
		return fmt.Sprintf(`server {
			listen %s:443 ssl http2; listen %[1]s:80; server_name %s; ssl_certificate %s; ssl_certificate_key %s;
			location / {
				proxy_pass http://%s; proxy_http_version 1.1; proxy_read_timeout 1h; proxy_set_header Server %q; proxy_set_header Host $host;
				proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $http_connection;
			}
		}`, addr, host, id.CertPath, id.KeyPath, backendAddr, title)
	}
	stolen := stolenAuthority(w.T, filepath.Join(w.home, ".ark/browse"))
	recipe := server(siteAddr, "gazette.ark", opened, w.site)
	for host, issuer := range map[string]*dnstest.Identity{
		"hijacked.ark": w.public, "unpinned.ark": w.public, "example.org": w.public, "forged.example.org": stolen, "stolen.ark": stolen,
	} {
		recipe += server(impostorAddr, host, fooled, dnstest.NewIdentity(w.T, host, issuer))
	}
	dnstest.Nginx(w.T, dnstest.NginxSettings(w.T, recipe))
}

func (w *world) run(program string, args ...string) {
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		w.Errorf("%s %v: %v\n%s", program, args, err, output)
	}
}

func (w *world) ark(args ...string) { w.run("ark", append(args, "--timeout", patience.String())...) }

func (w *world) publish(name string, records ...string) {
	w.ark(append([]string{"claim", name}, records...)...)
	w.ark("pin", name, w.site.CertPath)
}

func (w *world) startProxy() (stop func()) {
	cmd := exec.Command("ark", "browse", "--json", "--timeout", patience.String())
	cmd.Stderr = os.Stderr
	output := must(cmd.StdoutPipe())
	must(0, cmd.Start())
	must(0, json.Unmarshal(must(bufio.NewReader(output).ReadBytes('\n')), &w.proxy))
	return func() {
		cmd.Process.Signal(syscall.SIGTERM)
		must(0, cmd.Wait())
	}
}

func (w *world) curl(url string) string {
	page, _ := exec.Command("curl", "-s", "--proxy", w.proxy.Proxy, "--cacert", w.proxy.Certificate, url).Output()
	return string(page)
}

func (w *world) expectOfCurl(url, want string) {
	w.Helper()
	page := w.curl(url)
	got := cmp.Or(page, failed)
	if strings.Contains(page, "<title>Refused: ") {
		got = refused
	}
	if got != want {
		w.Errorf("curl %s: want %s, got %s\n%s", url, want, got, page)
	}
}

// driverPage evaluates whatever the test sends it. So the browsers run with no debugging port, as a reader's do. A refusal does not let
// another origin read it, so it is told from a failure by a request that reads nothing.
const driverPage = `<!doctype html><script>
const visit = url => fetch(url, {cache: "no-store"}).then(reply => reply.text(),
	() => fetch(url, {cache: "no-store", mode: "no-cors"}).then(() => "` + refused + `", () => "` + failed + `"));
const echo = url => new Promise((resolve, reject) => {
	const socket = new WebSocket(url);
	Object.assign(socket, {onopen: () => socket.send("hello"), onmessage: m => resolve(m.data), onerror: reject});
});
(async () => {
	for (let result = "ready"; ; ) {
		const command = await (await fetch("/next" + location.search, {method: "POST", body: result})).text();
		if (command.startsWith("http")) return location.replace(command + location.search);
		result = await Promise.resolve(eval(command)).catch(String);
	}
})();
</script>`

type browser struct {
	*testing.T
	name              string
	commands, results chan string
	close             func()
}

func (w *world) nextCommand(reply http.ResponseWriter, r *http.Request) {
	page, _ := w.pages.Load(r.URL.RawQuery)
	result, _ := io.ReadAll(r.Body)
	page.(*browser).results <- string(result)
	select {
	case command := <-page.(*browser).commands:
		io.WriteString(reply, command)
	case <-r.Context().Done():
	}
}

// openBrowsers starts both, with no setting of a proxy or a certificate on their command lines. The test's network leads nowhere.
func (w *world) openBrowsers(url string) (browsers []*browser) {
	chromium := filepath.Join(w.home, ".config/chromium")
	for lock, words := range map[string][]string{
		chromium + "/SingletonLock": {"chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
			"--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--user-data-dir=" + chromium},
		w.firefoxProfile + "/lock": {"firefox-esr", "--headless", "--profile", w.firefoxProfile},
	} {
		b := &browser{T: w.T, name: words[0], commands: make(chan string, 1), results: make(chan string, 1)}
		w.pages.Store(b.name, b)
		cmd := exec.Command(words[0], append(words[1:], url+"?"+b.name)...)
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		must(0, cmd.Start())
		b.close = sync.OnceFunc(func() {
			syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
			cmd.Wait()
			for reaped := 0; reaped >= 0; { // The test is the first process of its namespace, so the browser's orphans are its children.
				reaped, _ = syscall.Wait4(-cmd.Process.Pid, nil, 0, nil)
			}
			os.Remove(lock) // /proc is still the machine's, where the id in the lock is some other process's.
		})
		w.Cleanup(b.close)
		browsers = append(browsers, b)
	}
	for _, b := range browsers {
		b.await("its first page")
	}
	return browsers
}

func (b *browser) await(what string) string {
	b.Helper()
	select {
	case result := <-b.results:
		return result
	case <-time.After(3 * patience):
		b.Fatalf("%s: waited in vain for %s", b.name, what)
		return ""
	}
}

func (b *browser) moveTo(url string) { b.expect(url, "ready") }

func (b *browser) expect(command, want string) {
	b.Helper()
	b.commands <- command
	if got := b.await(command); got != want {
		b.Errorf("%s: %s: want %s, got %s", b.name, command, want, got)
	}
}

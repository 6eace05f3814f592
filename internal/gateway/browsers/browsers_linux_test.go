package browsers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

// The real browsers are in the tests of package browse. These are about a user's own settings.

const (
	chromiumFile = ".config/chromium/Profile 1/Preferences"
	userFile     = ".mozilla/firefox/a.default/user.js"
	prefsFile    = ".mozilla/firefox/a.default/prefs.js"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newHome changes to a home with some files. Of all programs it has only certutil, so no browser or desktop of the machine's is found.
func newHome(t *testing.T, texts map[string]string) (root string) {
	home, programs := t.TempDir(), t.TempDir()
	must(0, os.Symlink(dnstest.Need(t, certutil), filepath.Join(programs, certutil)))
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "XDG_") || strings.HasSuffix(strings.ToLower(name), "_proxy") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("HOME", home)
	t.Setenv("PATH", programs)
	t.Chdir(home)
	machine = filepath.Join(home, "machine")
	t.Cleanup(func() { machine = "/" })
	for path, text := range texts {
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		must(0, os.WriteFile(path, []byte(text), 0o600))
	}
	return dnstest.NewIdentity(t, "", nil).CertPath
}

func expectFiles(t *testing.T, texts map[string]string) {
	t.Helper()
	for path, want := range texts {
		if got := string(must(os.ReadFile(path))); got != want {
			t.Errorf("%s: want\n%s\ngot\n%s", path, want, got)
		}
	}
}

func TestUninstallingRestoresWhatWasThere(t *testing.T) {
	before := map[string]string{
		chromiumFile: `{"big":13400000000000001,"name":"ü"}`, userFile: "// mine\r\nuser_pref(\"a\", 1);\r\n",
		prefsFile:                       "user_pref(\"b\", 2);\nuser_pref(\"network.proxy.type\", 0);\n",
		".mozilla/firefox/profiles.ini": "[Profile0]\nPath=a.default\n[Profile1]\nPath=gone\n[Profile2]\nPath=../../new\n", "new/times.json": "",
		".local/share/pki/nssdb/other": "",
	}
	root := newHome(t, before)
	for _, addr := range []string{"127.0.0.1:1", "127.0.0.1:2"} {
		profiles := must(Install(addr, root))
		for _, p := range profiles {
			if must(p.settings.proxy(p.Dir)) != ark || !isTrusted(p.store) {
				t.Errorf("%v is not set up", p)
			}
		}
		added := string(must(os.ReadFile(prefsFile)))
		if len(profiles) != 4 || strings.Count(added, "data:") != 1 || !strings.Contains(added, Script(addr)) || exists(".pki") {
			t.Errorf("%v\n%s", profiles, added)
		}
		started := "user_pref(\"b\", 2);\n" // as Firefox leaves it
		for _, s := range firefoxSettings(Script(addr)) {
			started += fmt.Sprintf("user_pref(%q, %s);\n", s[0], s[1])
		}
		must(0, os.WriteFile(prefsFile, []byte(started), 0o600))
	}
	for _, p := range must(Uninstall()) {
		if isTrusted(p.store) {
			t.Errorf("%v still trusts the authority", p)
		}
	}
	expectFiles(t, before)
	if left := must(Uninstall()); len(left) > 0 || exists("new/user.js") || exists("new/prefs.js") {
		t.Errorf("something is left: %v", left)
	}
}

// Firefox copies user.js over the user's own choices at each start, so a proxy that was set there would turn a later one off.
func TestAProxyThatIsSetInFirefoxAfterwardsStays(t *testing.T) {
	const ours, theirs = `"network.proxy.type", 2`, `"network.proxy.type", 1`
	root := newHome(t, map[string]string{userFile: "", prefsFile: "user_pref(\"network.proxy.type\", 0);\n"})
	must(Install("127.0.0.1:1", root))
	if text := string(must(os.ReadFile(userFile))); strings.Contains(text, ours) {
		t.Errorf("each start would undo the user's choice:\n%s", text)
	}
	must(0, os.WriteFile(prefsFile, []byte(strings.Replace(string(must(os.ReadFile(prefsFile))), ours, theirs, 1)), 0o600))
	if _, err := Install("127.0.0.1:1", root); err == nil {
		t.Error("a second install has replaced the user's proxy")
	}
	must(Uninstall())
	expectFiles(t, map[string]string{prefsFile: "user_pref(" + theirs + ");\n"})
}

func TestASettingInFirefoxsUserFileDoesNotOverruleTheInstall(t *testing.T) {
	before := map[string]string{userFile: "user_pref( \"network.proxy.type\", 0);\n", prefsFile: "// Mozilla User Preferences\n"}
	must(Install("127.0.0.1:1", newHome(t, before)))
	if text := string(must(os.ReadFile(userFile))); !strings.Contains(text, `"network.proxy.type", 2`) {
		t.Errorf("Firefox would go direct:\n%s", text)
	}
	must(Uninstall())
	expectFiles(t, before)
}

func TestNothingIsChangedIfAnythingStandsInTheWay(t *testing.T) {
	sleep := must(os.ReadFile(dnstest.Need(t, "sleep")))
	for why, c := range map[string]struct {
		file, text string
		prepare    func(*testing.T)
	}{
		"Chromium has a proxy of its own": {file: chromiumFile, text: `{"proxy":{"mode":"fixed_servers","server":"socks5://127.0.0.1:9050"}}`},
		"Firefox has a proxy of its own":  {file: prefsFile, text: "user_pref(\"network.proxy.type\", 1);\n"},
		"Preferences":                     {file: chromiumFile, text: `{"cut`},
		"desktop's settings":              {file: ".config/kioslaverc", text: "[Proxy Settings]\nProxyType=1\n"},
		"$https_proxy":                    {prepare: func(t *testing.T) { t.Setenv("HTTPS_PROXY", "http://127.0.0.1:1") }},
		"libnss3-tools":                   {prepare: func(t *testing.T) { t.Setenv("PATH", "") }},
		"$socks_server":                   {prepare: func(t *testing.T) { t.Setenv("SOCKS_SERVER", "127.0.0.1:9050") }},
		"/etc/environment":                {file: "machine/etc/environment", text: "LANG=C\nhttps_proxy=\"http://127.0.0.1:1\"\n"},

		// install-says-set-up-under-a-policy and install-overrides-a-system-wide-proxy
		"managed/proxy.json":     {file: "machine/etc/chromium/policies/managed/proxy.json", text: `{"ProxySettings": {"ProxyMode": "system"}}`},
		"recommended/tor":        {file: "machine/etc/chromium/policies/recommended/tor", text: "{\n\"ProxyServer\" : \"socks5://a:1\",\n}"},
		"administrator's server": {file: ".config/chromium/Profile 1/Policy/User Policy", text: "\x00"},
		"chromium.d/tor":         {file: "machine/etc/chromium.d/tor", text: `export CHROMIUM_FLAGS="$CHROMIUM_FLAGS --proxy-server=a:1"`},
		"chromium-flags.conf":    {file: ".config/chromium-flags.conf", text: "--no-proxy-server\n"},
		"chromium.desktop":       {file: ".local/share/applications/chromium.desktop", text: "Exec=env ALL_PROXY=socks5://a:1 chromium %U\n"},
		"$CHROMIUM_FLAGS":        {prepare: func(t *testing.T) { t.Setenv("CHROMIUM_FLAGS", "--proxy-pac-url=http://a") }},
		"extension abc":          {file: chromiumFile, text: `{"extensions":{"settings":{"abc":{"preferences":{"proxy":{"mode":"direct"}}}}}}`},
		"policies/policies.json": {file: "machine/etc/firefox/policies/policies.json", text: `{"policies": {"Proxy": {"Mode": "manual"}}}`},
		"distribution/policies":  {file: "machine/opt/firefox/distribution/policies.json", text: `{"policies": {"Preferences": {"network.proxy.type": 0}}}`},
		"firefox-esr/site.js":    {file: "machine/etc/firefox-esr/site.js", text: `pref("network.proxy.type", 1);`},
		"pref/autoconfig.js":     {file: "machine/usr/lib64/firefox/defaults/pref/autoconfig.js", text: `pref("general.config.filename", "site.cfg");`},
		"extension foxy": {file: ".mozilla/firefox/a.default/extensions.json",
			text: `{"addons":[{"id":"foxy","location":"app-profile","active":true,"userPermissions":{"permissions":["proxy"]}}]}`},

		// install-misses-a-sandboxed-browser. The link has no process id that can be seen from here.
		"since Firefox is running":  {prepare: func(t *testing.T) { holdLock(t, ".mozilla/firefox/a.default/.parentlock") }},
		"since Chromium is running": {prepare: func(t *testing.T) { holdLock(t, ".config/chromium/Other/Local Storage/leveldb/LOCK") }},

		"Firefox is running": {prepare: func(t *testing.T) {
			must(0, os.WriteFile("firefox", sleep, 0o700))
			browser := &exec.Cmd{Path: "./firefox", Args: []string{"sleep", "600"}}
			must(0, browser.Start())
			t.Cleanup(func() { browser.Process.Kill(); browser.Wait() })
			must(0, os.Symlink(fmt.Sprint("127.0.1.1:+", browser.Process.Pid), filepath.Join(filepath.Dir(prefsFile), "lock")))
			dnstest.Eventually(t, "it has its name", Profile{settings: firefox{}, lock: filepath.Join(filepath.Dir(prefsFile), "lock")}.isRunning)
		}},
	} {
		t.Run(why, func(t *testing.T) {
			before := map[string]string{chromiumFile: "{}", userFile: "", prefsFile: ""}
			if c.file != "" {
				before[c.file] = c.text
			}
			root := newHome(t, before)
			if c.prepare != nil {
				c.prepare(t)
			}
			if _, err := Install("127.0.0.1:1", root); err == nil || !strings.Contains(err.Error(), why) || exists(".pki") {
				t.Errorf("got %v", err)
			}
			expectFiles(t, before)
		})
	}
}

// holdLock locks a file as a browser does. The lock belongs to the open file, so that this process meets it too.
func holdLock(t *testing.T, path string) {
	must(0, os.MkdirAll(filepath.Dir(path), 0o700))
	file := must(os.Create(path))
	t.Cleanup(func() { file.Close() })
	must(0, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
}

// guest-window-asks-the-network
func TestChromiumsGuestProfileIsSetUpBeforeItsFirstUse(t *testing.T) {
	must(Install("127.0.0.1:1", newHome(t, map[string]string{chromiumFile: "{}"})))
	if must(chromium{}.proxy(".config/chromium/Guest Profile")) != ark {
		t.Error("a guest window would ask the network for .ark names")
	}
}

func TestSettingsThatLeaveTheProxyAloneAreNoObstacle(t *testing.T) {
	must(Install("127.0.0.1:1", newHome(t, map[string]string{
		chromiumFile: `{"extensions":{"settings":{"abc":{"preferences":{}}}}}`, prefsFile: "",
		".mozilla/firefox/a.default/.parentlock":       "",
		".mozilla/firefox/a.default/extensions.json":   `{"addons":[{"id":"own","location":"app-builtin-addons","active":true,"userPermissions":{"permissions":["proxy"]}},{"userPermissions":null}]}`,
		"machine/etc/chromium/policies/managed/a.json": `{"HomepageLocation": "https://proxy.example"}`,
		"machine/etc/chromium.d/flags":                 "# --proxy-server=a:1\n",
		"machine/etc/environment":                      "https_proxy=\"\"\n",
		"machine/etc/firefox-esr/site.js":              "// pref(\"network.proxy.type\", 1);\npref(\"network.proxy.share_proxy_settings\", false);\n",
	})))
}

func TestADatabaseThatRefusesTheRootLeavesNoBrowserHalfSetUp(t *testing.T) {
	before := map[string]string{chromiumFile: "{}", prefsFile: "", ".mozilla/firefox/a.default/cert9.db": strings.Repeat("not a database", 100)}
	if _, err := Install("127.0.0.1:1", newHome(t, before)); err == nil || isTrusted(".pki/nssdb") {
		t.Errorf("got %v", err)
	}
	expectFiles(t, before)
}

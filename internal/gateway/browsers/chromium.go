package browsers

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/ark-registry/ark/internal/store/files"
)

// chromium keeps a profile's settings in one JSON file.
type chromium struct{ program string }

const preferences = "Preferences"

type chromiumProxy struct {
	Mode      string `json:"mode"`
	Script    string `json:"pac_url"`
	Mandatory bool   `json:"pac_mandatory"` // without it, a script that fails lets the browser go direct
}

func chromiumProfiles(home, config string) (profiles []Profile) {
	// Newer versions keep their database under XDG_DATA_HOME, but prefer ~/.pki/nssdb if that exists. So the latter
	// must not be created when the former is in use.
	store := filepath.Join(home, ".pki/nssdb")
	if newer := filepath.Join(cmp.Or(os.Getenv("XDG_DATA_HOME"), filepath.Join(home, ".local/share")), "pki/nssdb"); !exists(store) && exists(newer) {
		store = newer
	}
	for _, b := range []struct{ title, program string }{{"Chromium", "chromium"}, {"Chrome", "google-chrome"}} {
		root := filepath.Join(config, b.program)
		dirs := holding(root, preferences)
		if _, err := exec.LookPath(b.program); err == nil && len(dirs) == 0 { // It has never been started.
			dirs = []string{filepath.Join(root, "Default")}
		}
		// Guest windows take their settings from a profile that is made at the first one, unless it is there.
		if guest := filepath.Join(root, "Guest Profile"); len(dirs) > 0 && !slices.Contains(dirs, guest) {
			dirs = append(dirs, guest)
		}
		for _, dir := range dirs {
			profiles = append(profiles, Profile{b.title, dir, chromium{b.program}, store, filepath.Join(root, "SingletonLock")})
		}
	}
	return profiles
}

var (
	proxyPolicy = regexp.MustCompile(`"Proxy\w*"\s*:`)
	proxyFlag   = regexp.MustCompile(`-(no-proxy-server|proxy-(server|pac-url|auto-detect))\b|` + setsVariable)
)

func (c chromium) obstacle(dir string) error {
	etc, flags := []string{"etc/chromium", "etc/chromium-browser"}, "chromium-flags.conf"
	if c.program != "chromium" {
		etc, flags = []string{"etc/opt/chrome"}, "chrome-flags.conf"
	}
	home, _ := os.UserHomeDir()
	policies := source{what: "a policy", says: proxyPolicy}
	remote := source{what: "an administrator's server", patterns: under(dir, "Policy/User Policy", "../Policy/Machine Level User Cloud Policy")}
	scripts := source{what: "a script or launcher", says: proxyFlag, patterns: slices.Concat(
		under(machine, "etc/"+c.program+".d/*", "etc/default/"+c.program+"*", "etc/"+flags),
		under(dir, "../../"+flags), under(home, "."+c.program+"-browser.init"), launchers(c.program))}
	for _, settings := range etc {
		settings = filepath.Join(machine, settings)
		policies.patterns = append(policies.patterns, under(settings, "policies/managed/*", "policies/recommended/*")...)
		remote.patterns = append(remote.patterns, under(settings, "policies/enrollment/*")...)
		scripts.patterns = append(scripts.patterns, under(settings, "default", "*.conf", "customizations/*")...)
	}
	for _, variable := range []string{"CHROMIUM_FLAGS", "CHROMIUM_USER_FLAGS", "CHROME_EXTRA_FLAGS"} {
		if proxyFlag.MatchString(os.Getenv(variable)) {
			return fmt.Errorf("$%s sets its proxy", variable)
		}
	}
	return cmp.Or(checkAll(policies, remote, scripts), extensionWithProxy(dir))
}

// extensionWithProxy returns an error if an extension has taken the proxy's setting over.
func extensionWithProxy(dir string) error {
	for _, file := range []string{preferences, "Secure " + preferences} {
		var all struct {
			Extensions struct {
				Settings map[string]struct{ Preferences map[string]json.RawMessage }
			}
		}
		text, err := files.Read(filepath.Join(dir, file), files.MaxJSON)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err = cmp.Or(err, json.Unmarshal(text, &all)); err != nil {
			return fmt.Errorf("an extension may set its proxy, in %s: %w", file, err)
		}
		for id, extension := range all.Extensions.Settings {
			if extension.Preferences["proxy"] != nil {
				return fmt.Errorf("the extension %s sets its proxy", id)
			}
		}
	}
	return nil
}

// locks names the databases of all profiles, since one process serves them all, and opens only some.
func (chromium) locks(dir string) []string { return under(filepath.Dir(dir), "*/*/LOCK", "*/*/*/LOCK") }

func (chromium) read(dir string) (all map[string]json.RawMessage, err error) {
	if err = files.ReadJSON(filepath.Join(dir, preferences), &all); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if all == nil {
		all = map[string]json.RawMessage{}
	}
	return all, nil
}

func (c chromium) proxy(dir string) (proxyOwner, error) {
	all, err := c.read(dir)
	var proxy chromiumProxy
	json.Unmarshal(all["proxy"], &proxy) // The browser too ignores a setting that it cannot read.
	switch {
	case isScript(proxy.Script):
		return ark, nil
	case proxy.Mode != "" && proxy.Mode != "system":
		return user, nil
	}
	return nobody, err
}

func (c chromium) set(dir, script string) error {
	return c.update(dir, func(all map[string]json.RawMessage) {
		all["proxy"], _ = json.Marshal(chromiumProxy{"pac_script", script, true})
	})
}

func (c chromium) restore(dir string) error {
	if owner, err := c.proxy(dir); owner != ark {
		return err
	}
	return c.update(dir, func(all map[string]json.RawMessage) { delete(all, "proxy") })
}

func (c chromium) update(dir string, change func(map[string]json.RawMessage)) error {
	all, err := c.read(dir)
	if err != nil {
		return err
	}
	change(all)
	text, err := json.Marshal(all)
	if err := cmp.Or(err, files.MakeDir(dir)); err != nil {
		return err
	}
	return rewrite(filepath.Join(dir, preferences), text)
}

// rewrite replaces a file's content. If the file is a symbolic link, as into a repository of settings, it replaces the
// link's target.
func rewrite(path string, text []byte) error {
	return files.Update(path, text, 0o600, func([]byte) bool { return true })
}

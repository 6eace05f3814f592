package browsers

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/ark-registry/ark/internal/store/files"
)

// chromium keeps a profile's settings in one JSON file.
type chromium struct{}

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
		for _, dir := range dirs {
			profiles = append(profiles, Profile{b.title, dir, chromium{}, store, filepath.Join(root, "SingletonLock")})
		}
	}
	return profiles
}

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

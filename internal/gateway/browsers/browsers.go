// Package browsers sets a user's browsers up for the proxy of package browse, and undoes that. Each gets a proxy script, and trusts the
// proxy's authority. Only the user's own files are changed, so it needs no privilege. It knows where those are on Linux.
package browsers

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

// A Profile is one directory of a browser's settings.
type Profile struct {
	Browser string `json:"browser"`
	Dir     string `json:"directory"`

	settings settings
	store    string // the directory of its database of certificates
	lock     string // a link that ends in the id of the browser's process, while that runs
}

// settings are one kind of browser's files in a profile's directory.
type settings interface {
	// proxy says whose proxy is set.
	proxy(dir string) (proxyOwner, error)
	// obstacle returns an error if anything but the profile's own setting has a say in the browser's proxy.
	obstacle(dir string) error
	// locks returns patterns for files of which the browser keeps some locked while it runs.
	locks(dir string) []string
	// set is given the URL of the script. It may be called again.
	set(dir, script string) error
	// restore undoes set.
	restore(dir string) error
}

type proxyOwner int

const (
	nobody proxyOwner = iota
	ark
	user
)

// scriptStart begins every script. Its length is a multiple of 3, so its base64 is a prefix of every script's, by which
// our own setting is recognised.
const scriptStart = "/* ark browse */  "

// Script returns the URL of a script that sends .ark to the proxy at addr, and all else directly. The script is in the URL itself. A
// browser that had to fetch it would go direct whenever the proxy was stopped, and would then believe the public authorities.
func Script(addr string) string {
	return dataURL(scriptStart + `function FindProxyForURL(url, host) { return /\.ark\.*$/i.test(host) ? "PROXY ` + addr + `" : "DIRECT"; }`)
}

func dataURL(script string) string {
	return "data:application/x-ns-proxy-autoconfig;base64," + base64.StdEncoding.EncodeToString([]byte(script))
}

func isScript(url string) bool { return strings.HasPrefix(url, dataURL(scriptStart)) }

const byHand = "docs/visiting.md says how to set a browser up by hand"

// Install sets up each of the user's profiles for the proxy at addr, whose root certificate is in a file. If any of them cannot be set up
// as it stands, it changes none.
func Install(addr, root string) ([]Profile, error) {
	profiles, err := find()
	if err != nil {
		return nil, err
	} else if len(profiles) == 0 {
		return nil, errors.New("no profile of Chromium, Chrome or Firefox was found. Start your browser once, close it, and run this again")
	}
	// The script sends other sites directly. That would take them past a proxy that the user relies on, such as Tor's.
	if where := systemProxy(); where != "" {
		return nil, fmt.Errorf("nothing was changed, since your browsers use the proxy in %s, and would stop doing so. %s", where, byHand)
	}
	for _, p := range profiles {
		if owner, err := p.settings.proxy(p.Dir); err != nil {
			return nil, err
		} else if owner == user {
			return nil, fmt.Errorf("nothing was changed, since %s has a proxy of its own in %s, and would stop using it. %s", p.Browser, p.Dir, byHand)
		}
		if err := p.settings.obstacle(p.Dir); err != nil {
			return nil, fmt.Errorf("nothing was changed, since %s would not obey, or would leave a proxy that it uses: %w. %s", p.Browser, err, byHand)
		}
	}
	if err := mayChange(profiles); err != nil {
		return nil, err
	}
	// A database may refuse, as one with a password does. So no proxy is set until all of them trust the root.
	untrusting := slices.DeleteFunc(slices.Clone(profiles), func(p Profile) bool { return isTrusted(p.store) })
	if err := change(profiles, func(p Profile) error { return trust(p.store, root) }); err != nil {
		return nil, errors.Join(err, change(untrusting, func(p Profile) error { return distrust(p.store) }))
	}
	return profiles, change(profiles, func(p Profile) error { return p.settings.set(p.Dir, Script(addr)) })
}

// Uninstall undoes Install, and returns the profiles that had anything to undo. It leaves a proxy that the user has set since.
func Uninstall() ([]Profile, error) {
	all, err := find()
	if err != nil {
		return nil, err
	}
	profiles := []Profile{}
	for _, p := range all {
		if owner, err := p.settings.proxy(p.Dir); err != nil {
			return nil, err
		} else if owner == ark || isTrusted(p.store) {
			profiles = append(profiles, p)
		}
	}
	if err := mayChange(profiles); err != nil {
		return nil, err
	}
	return profiles, change(profiles, func(p Profile) error {
		if err := distrust(p.store); err != nil {
			return err
		}
		return p.settings.restore(p.Dir)
	})
}

// mayChange fails while any of the browsers runs, since a browser writes its old settings back when it exits.
func mayChange(profiles []Profile) error {
	for _, p := range profiles {
		if _, err := exec.LookPath(certutil); err != nil {
			return errors.New("nothing was changed, since certutil is missing. Install libnss3-tools on Debian or Ubuntu, or nss-tools on Fedora")
		} else if p.isRunning() {
			return fmt.Errorf("nothing was changed, since %s is running. Close all its windows, and run this again", p.Browser)
		}
	}
	return nil
}

func change(profiles []Profile, apply func(Profile) error) error {
	for _, p := range profiles {
		if err := apply(p); err != nil {
			return fmt.Errorf("%s, in %s: %w", p.Browser, p.Dir, err)
		}
	}
	return nil
}

func find() ([]Profile, error) {
	if runtime.GOOS != "linux" {
		return nil, errors.New("browsers can be set up only on Linux. " + byHand)
	}
	home, homeErr := os.UserHomeDir()
	config, configErr := os.UserConfigDir()
	if err := cmp.Or(homeErr, configErr); err != nil {
		return nil, err
	}
	return append(chromiumProfiles(home, config), firefoxProfiles(home, config)...), nil
}

// isRunning reports whether a profile's browser is running. The link alone does not show that: it outlasts a crash,
// and its process id may have gone to another program, or be one of a sandbox. But it is all that a browser has on a
// file system without locks.
func (p Profile) isRunning() bool {
	for _, pattern := range p.settings.locks(p.Dir) {
		if paths, _ := filepath.Glob(pattern); slices.ContainsFunc(paths, isLocked) {
			return true
		}
	}
	holder, _ := os.Readlink(p.lock)
	id := holder[strings.LastIndexAny(holder, "-+")+1:]
	program, _ := os.ReadFile(filepath.Join("/proc", id, "comm"))
	return bytes.Contains(program, []byte("chrom")) || bytes.Contains(program, []byte("firefox"))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// holding returns the directories in dir that have a file of some name.
func holding(dir, file string) (found []string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if exists(filepath.Join(dir, entry.Name(), file)) {
			found = append(found, filepath.Join(dir, entry.Name()))
		}
	}
	return found
}

package browsers

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/store/files"
)

// firefox keeps its settings in prefs.js, and copies those of user.js over them at each start. A proxy in user.js would
// thus override one that the user sets later, such as Tor's. So a setting is written to user.js only if the user has it
// there already.
type firefox struct{}

const (
	fixed, saved = "user.js", "prefs.js"
	// mark ends each line that is added to user.js. A line that begins with was keeps one that prefs.js had before.
	mark, was = " // ark browse", "// was: "
)

// firefoxSettings returns names and their values in JavaScript.
func firefoxSettings(script string) [][2]string {
	return [][2]string{
		{"network.proxy.type", "2"},
		{"network.proxy.autoconfig_url", fmt.Sprintf("%q", script)},
		{"browser.fixup.domainsuffixwhitelist.ark", "true"}, // Otherwise a name that is typed goes to the search engine.
	}
}

var (
	listedPath = regexp.MustCompile(`(?m)^Path=(.*?)\r?$`)
	// ownProxy matches a proxy that is set by hand, by a script or by discovery. 0 is none, and 5 the system's.
	ownProxy    = regexp.MustCompile(`(?m)^\s*user_pref\(\s*"network\.proxy\.type"\s*,\s*[124]\s*\)`)
	settingName = regexp.MustCompile(`^\s*user_pref\(\s*"(.*?)"`)
)

func firefoxProfiles(home, config string) (profiles []Profile) {
	var dirs []string
	for _, root := range []string{home + "/.mozilla/firefox", config + "/mozilla/firefox", home + "/snap/firefox/common/.mozilla/firefox"} {
		dirs = append(dirs, holding(root, saved)...) // The list lacks those that were made in the browser's own menu.
		list, _ := files.ReadText(filepath.Join(root, "profiles.ini"), files.MaxSmall)
		for _, match := range listedPath.FindAllSubmatch(list, -1) {
			dir := string(match[1])
			if !filepath.IsAbs(dir) {
				dir = filepath.Join(root, dir)
			}
			dirs = append(dirs, filepath.Clean(dir))
		}
	}
	slices.Sort(dirs)
	for _, dir := range slices.Compact(dirs) {
		if exists(dir) {
			profiles = append(profiles, Profile{"Firefox", dir, firefox{}, dir, filepath.Join(dir, "lock")})
		}
	}
	return profiles
}

var (
	firefoxPolicy = regexp.MustCompile(`"(Proxy|network\.proxy\.\w+)"\s*:`)
	// firefoxDefault also matches the settings that make Firefox run an administrator's script, which may do anything.
	firefoxDefault = regexp.MustCompile(`network\.proxy\.(type|autoconfig_url|no_proxies_on)\b|general\.config\.filename|autoadmin\.global_config_url`)
	installedAt    = regexp.MustCompile(`(?m)^LastPlatformDir=(.*?)\r?$`)
)

func (firefox) obstacle(dir string) error {
	roots := under(machine, "etc/firefox*", "usr/lib*/firefox*", "usr/share/firefox*", "opt/firefox*", "snap/firefox/current/usr/lib/firefox")
	lastRun, _ := files.ReadText(filepath.Join(dir, "compatibility.ini"), files.MaxSmall)
	if match := installedAt.FindSubmatch(lastRun); match != nil {
		roots = append(roots, under(filepath.Join(machine, string(match[1])), ".")...)
	}
	policies := source{what: "a policy", says: firefoxPolicy, patterns: under(machine, fmt.Sprintf("run/user/%d/firefox/policies.json", os.Getuid()))}
	defaults := source{what: "a default of this machine", says: firefoxDefault}
	for _, root := range roots {
		policies.patterns = append(policies.patterns, root+"/policies/policies.json", root+"/distribution/policies.json")
		for _, file := range []string{"*.js", "pref/*.js", "defaults/*/*.js", "browser/defaults/*/*.js", "distribution/distribution.ini"} {
			defaults.patterns = append(defaults.patterns, filepath.Join(root, file))
		}
	}
	menu := source{what: "a launcher", says: regexp.MustCompile(setsVariable), patterns: launchers("firefox")}
	return cmp.Or(checkAll(policies, defaults, menu), addOnWithProxy(dir))
}

// addOnWithProxy returns an error if the user has an extension that may choose the proxy for each request.
func addOnWithProxy(dir string) error {
	var all struct {
		AddOns []struct {
			ID, Location    string
			Active          bool
			UserPermissions struct{ Permissions []string }
		}
	}
	text, err := files.Read(filepath.Join(dir, "extensions.json"), files.MaxJSON)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err = cmp.Or(err, json.Unmarshal(text, &all)); err != nil {
		return fmt.Errorf("an extension may set its proxy, in extensions.json: %w", err)
	}
	for _, a := range all.AddOns {
		isFirefoxsOwn := strings.HasPrefix(a.Location, "app-builtin") || a.Location == "app-system-addons" || a.Location == "app-system-defaults"
		if a.Active && !isFirefoxsOwn && slices.Contains(a.UserPermissions.Permissions, "proxy") {
			return fmt.Errorf("the extension %s may set its proxy", a.ID)
		}
	}
	return nil
}

func (firefox) locks(dir string) []string { return under(dir, ".parentlock") }

// read returns the lines of both files, with their ends. A file that is missing has none.
func (firefox) read(dir string) (fixedLines, savedLines []string, err error) {
	lines := func(file string) []string {
		text, problem := files.Read(filepath.Join(dir, file), files.MaxJSON)
		if !errors.Is(problem, fs.ErrNotExist) {
			err = cmp.Or(err, problem)
		}
		return slices.Collect(strings.Lines(string(text)))
	}
	fixedLines, savedLines = lines(fixed), lines(saved)
	return fixedLines, savedLines, err
}

func isAdded(line string) bool { return strings.HasSuffix(strings.TrimSpace(line), mark) }

// sets returns a test of whether a line has some setting.
func sets(name string) func(line string) bool {
	return func(line string) bool {
		match := settingName.FindStringSubmatch(line)
		return match != nil && match[1] == name
	}
}

func lineOf(setting [2]string) string {
	return fmt.Sprintf("user_pref(%q, %s);", setting[0], setting[1])
}

// isOurs reports whether a line of a prefs.js with the script is still as set has written it.
func isOurs(line string) bool {
	isLine := func(s [2]string) bool { return strings.TrimSpace(line) == lineOf(s) }
	return hasScript([]string{line}) || slices.ContainsFunc(firefoxSettings(""), isLine)
}

func (f firefox) proxy(dir string) (proxyOwner, error) {
	fixedLines, savedLines, err := f.read(dir)
	owner := nobody
	if hasScript(savedLines) {
		owner, savedLines = ark, slices.DeleteFunc(savedLines, isOurs)
	}
	if slices.ContainsFunc(append(slices.DeleteFunc(fixedLines, isAdded), savedLines...), ownProxy.MatchString) {
		owner = user
	}
	return owner, err
}

func hasScript(lines []string) bool {
	return slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, dataURL(scriptStart)) })
}

func (f firefox) set(dir, script string) error {
	if err := f.restore(dir); err != nil {
		return err
	}
	fixedLines, savedLines, err := f.read(dir)
	if err != nil {
		return err
	}
	var added, settings string
	for _, s := range firefoxSettings(script) {
		if at := slices.IndexFunc(savedLines, sets(s[0])); at >= 0 {
			added += was + strings.TrimSpace(savedLines[at]) + mark + "\n"
		}
		if slices.ContainsFunc(fixedLines, sets(s[0])) {
			added += lineOf(s) + mark + "\n"
		}
		savedLines, settings = slices.DeleteFunc(savedLines, sets(s[0])), settings+lineOf(s)+"\n"
	}
	if added != "" {
		if err := rewrite(filepath.Join(dir, fixed), joined(fixedLines, added)); err != nil {
			return err
		}
	}
	return rewrite(filepath.Join(dir, saved), joined(savedLines, settings))
}

// joined returns some lines, and more text that begins on a new one.
func joined(lines []string, more string) []byte {
	text := strings.Join(lines, "")
	if text != "" && !strings.HasSuffix(text, "\n") {
		text += "\n"
	}
	return []byte(text + more)
}

// restore undoes set, but leaves a setting that the user has changed since. It writes user.js last, since a second try
// after a failure needs what that file holds.
func (f firefox) restore(dir string) error {
	fixedLines, savedLines, err := f.read(dir)
	if err != nil {
		return err
	}
	if hasScript(savedLines) {
		ours := slices.DeleteFunc(slices.Clone(savedLines), func(line string) bool { return !isOurs(line) })
		savedLines = slices.DeleteFunc(savedLines, isOurs)
		for _, line := range fixedLines {
			earlier, ok := strings.CutPrefix(line, was)
			if name := settingName.FindStringSubmatch(earlier); ok && name != nil && slices.ContainsFunc(ours, sets(name[1])) {
				savedLines = append(savedLines, strings.TrimSuffix(strings.TrimSpace(earlier), mark)+"\n")
			}
		}
		if err := leaveOnly(filepath.Join(dir, saved), savedLines); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(fixedLines, isAdded) {
		return nil
	}
	return leaveOnly(filepath.Join(dir, fixed), slices.DeleteFunc(fixedLines, isAdded))
}

// leaveOnly rewrites a file with some lines. With none it removes the file, which set has made, unless that is a link.
func leaveOnly(path string, lines []string) error {
	if _, notLink := os.Readlink(path); len(lines) == 0 && notLink != nil {
		return files.Remove(path)
	}
	return rewrite(path, []byte(strings.Join(lines, "")))
}

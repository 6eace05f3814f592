package browsers

import (
	"cmp"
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

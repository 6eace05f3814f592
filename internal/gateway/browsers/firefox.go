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

// firefox reads user.js at each start, and copies its settings into prefs.js. So they go into the first, and are taken out of both.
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
	ownProxy = regexp.MustCompile(`(?m)^\s*user_pref\(\s*"network\.proxy\.type"\s*,\s*[124]\s*\)`)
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

// isAffected reports whether a line of prefs.js has one of firefoxSettings.
func isAffected(line string) bool {
	return slices.ContainsFunc(firefoxSettings(""), func(s [2]string) bool { return strings.HasPrefix(line, fmt.Sprintf("user_pref(%q,", s[0])) })
}

func (f firefox) proxy(dir string) (proxyOwner, error) {
	fixedLines, savedLines, err := f.read(dir)
	switch {
	case slices.ContainsFunc(fixedLines, isAdded) || hasScript(savedLines):
		return ark, err
	case slices.ContainsFunc(append(fixedLines, savedLines...), ownProxy.MatchString):
		return user, err
	}
	return nobody, err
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
	text := strings.Join(fixedLines, "")
	if text != "" && !strings.HasSuffix(text, "\n") {
		text += "\n"
	}
	for _, line := range savedLines {
		if isAffected(line) {
			text += was + strings.TrimSpace(line) + mark + "\n"
		}
	}
	for _, s := range firefoxSettings(script) {
		text += fmt.Sprintf("user_pref(%q, %s);%s\n", s[0], s[1], mark)
	}
	return rewrite(filepath.Join(dir, fixed), []byte(text))
}

// restore writes user.js last, since that has what a second try would need.
func (f firefox) restore(dir string) error {
	fixedLines, savedLines, err := f.read(dir)
	if err != nil {
		return err
	}
	if hasScript(savedLines) {
		savedLines = slices.DeleteFunc(savedLines, isAffected)
		for _, line := range fixedLines {
			if earlier, ok := strings.CutPrefix(line, was); ok && isAdded(line) {
				savedLines = append(savedLines, strings.TrimSuffix(strings.TrimSpace(earlier), mark)+"\n")
			}
		}
		if err := rewrite(filepath.Join(dir, saved), []byte(strings.Join(savedLines, ""))); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(fixedLines, isAdded) {
		return nil
	}
	path, rest := filepath.Join(dir, fixed), strings.Join(slices.DeleteFunc(fixedLines, isAdded), "")
	if _, notLink := os.Readlink(path); rest == "" && notLink != nil {
		return files.Remove(path)
	}
	return rewrite(path, []byte(rest))
}

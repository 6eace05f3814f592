package browsers

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/ark-registry/ark/internal/store/files"
)

// A profile is only one of the places from which a browser takes its proxy. A policy, a flag or an extension overrules
// the profile, so .ark names would go to the network. A default of the machine's is overruled by it, so other sites would
// leave a proxy that the user relies on, such as Tor's. In either case Install must change nothing.

// machine is the root of the system's files. Tests give it a directory of their own.
var machine = "/"

// A source is some files that may have a say in a browser's proxy.
type source struct {
	what     string
	patterns []string // for filepath.Glob
	// says matches a line that has a say. If it is nil, the files cannot be understood, and any one of them counts.
	says *regexp.Regexp
}

var comment = regexp.MustCompile(`^\s*(#|//)`)

// check returns an error that names the first of the files that has a say, or that cannot be read.
func (s source) check() error {
	for _, pattern := range s.patterns {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.IsDir() {
				continue
			}
			if s.says == nil {
				return fmt.Errorf("%s may set its proxy, in %s", s.what, path)
			}
			text, err := files.Read(path, files.MaxJSON)
			if err != nil {
				return fmt.Errorf("%s may set its proxy: %w", s.what, err)
			}
			for line := range bytes.Lines(text) {
				if s.says.Match(line) && !comment.Match(line) {
					return fmt.Errorf("%s sets its proxy, in %s", s.what, path)
				}
			}
		}
	}
	return nil
}

func checkAll(sources ...source) error {
	for _, s := range sources {
		if err := s.check(); err != nil {
			return err
		}
	}
	return nil
}

var literally = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// under returns some patterns within a directory, whose own name may have any characters.
func under(dir string, patterns ...string) (joined []string) {
	for _, pattern := range patterns {
		joined = append(joined, filepath.Join(literally.Replace(dir), pattern))
	}
	return joined
}

// launchers returns the patterns of the entries in the desktop's menu that start a program.
func launchers(program string) (patterns []string) {
	home, _ := os.UserHomeDir()
	entry := "applications/*" + program + "*.desktop"
	patterns = under(cmp.Or(os.Getenv("XDG_DATA_HOME"), filepath.Join(home, ".local/share")), entry)
	for _, dir := range filepath.SplitList(cmp.Or(os.Getenv("XDG_DATA_DIRS"), "/usr/local/share:/usr/share")) {
		patterns = append(patterns, under(filepath.Join(machine, dir), entry)...)
	}
	return patterns
}

// proxyVariables are those from which a browser takes the system's proxy, in either case of letters.
var proxyVariables = []string{"http_proxy", "https_proxy", "ftp_proxy", "all_proxy", "auto_proxy", "socks_server"}

// setsVariable matches a line of a script or of a launcher that gives one of those a value.
var setsVariable = `(?i:\b(` + strings.Join(proxyVariables, "|") + `))=["']?[^\s"']`

// systemProxy says where the proxy is set that a browser uses unless it has its own, or returns "".
func systemProxy() string {
	for _, variable := range proxyVariables {
		if cmp.Or(os.Getenv(variable), os.Getenv(strings.ToUpper(variable))) != "" {
			return "$" + variable
		}
	}
	gnome, _ := exec.Command("gsettings", "get", "org.gnome.system.proxy", "mode").Output()
	config, _ := os.UserConfigDir()
	kde := source{patterns: append(under(config, "kioslaverc"), under(machine, "etc/xdg/kioslaverc")...), says: regexp.MustCompile(`^ProxyType.*=[^0]`)}
	if len(gnome) > 0 && !bytes.Contains(gnome, []byte("none")) || kde.check() != nil {
		return "your desktop's settings"
	}
	// A desktop's session has these variables even if this command, run through sudo or ssh, does not.
	session := append(under(machine, "etc/environment", "etc/environment.d/*.conf"), under(config, "environment.d/*.conf")...)
	if (source{patterns: session, says: regexp.MustCompile(setsVariable)}).check() != nil {
		return "/etc/environment or environment.d"
	}
	return ""
}

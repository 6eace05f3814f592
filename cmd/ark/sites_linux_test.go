package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

var savedFile = regexp.MustCompile("(?s)```nginx (\\S+)\n(.*?)```")

// The visitor opens the publisher's site. Their commands run as they are written, in a network and with an /etc/nginx of the test's own.
func TestPublishersAndVisitorsGuides(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		for _, program := range []string{"nginx", "certutil", "chromium", "curl", "openssl"} {
			dnstest.Need(t, program)
		}
		settings := dnstest.NginxSettings(t, "include conf.d/*.conf;")
		if err := os.Mkdir(filepath.Join(filepath.Dir(settings), "conf.d"), 0o700); err != nil {
			t.Fatal(err)
		}
		dnstest.Cover(t, "/etc/nginx", filepath.Dir(settings))
		dnstest.Nginx(t, "/etc/nginx/nginx.conf")

		var steps []string
		var files string
		for _, path := range []string{"../../docs/publishing.md", "../../docs/visiting.md"} {
			document, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, step := range scriptSteps(document) {
				if isRunning := strings.Contains(step, " &\n") && slices.Contains(steps, step); !isRunning {
					steps = append(steps, step)
				}
			}
			for _, file := range savedFile.FindAllStringSubmatch(string(document), -1) {
				files += "-- " + file[1] + " --\n" + file[2]
			}
		}
		script := "env PATH=$PATH:/usr/sbin\n" + startDev + strings.Join(steps, "") + files
		if !strings.Contains(script, "--next") || !strings.Contains(script, "--uninstall") {
			t.Fatal("a walk-through is missing")
		}
		runScripts(t, filepath.Dir(dnstest.File(t, "sites.txtar", script)))
	})
}

package web_test

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/record"
)

func TestNodeTakesEveryNameThatTheOperatorsTake(t *testing.T) {
	version, _ := exec.Command("node", "--version").Output()
	if _, err := os.Stat("../../../js/node_modules"); err != nil || !bytes.HasPrefix(version, []byte("v20.")) {
		t.Skip("needs Node 20, and the packages of js/")
	}
	knownbug.Expect(t, "libraries-refuse-rare-letters", "Node makes null of it")
	const typed = "\u0628\u0870" // The second letter came with Unicode 14.
	const script = `import { canonical } from '../../../js/src/index.js'; process.stdout.write(String(canonical(process.argv[1])));`
	if got := must(exec.Command("node", "--input-type=module", "-e", script, typed).Output()); string(got) != must(record.Canonical(typed)) {
		t.Errorf("Node makes %s of it", got)
	}
}

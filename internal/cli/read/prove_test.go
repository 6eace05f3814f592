package read

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/record"
)

// dateVersions makes some versions of shop.ark, each in a checkpoint of its own. It returns a time before the first, and one after each.
func dateVersions(u *clitest.User, count int) (moments []time.Time) {
	c, key := u.Cluster.Client(), record.GenerateKey()
	var last *record.Record
	for version := range uint64(count + 1) {
		if version == 1 {
			last = clitest.Must(c.Claim(u.Context(), "shop", record.Sole(key.Public()), nil, key)).Certified.Record
		} else if version > 1 {
			last = clitest.Must(c.Set(u.Context(), last, fmt.Append(nil, "; ", version), key)).Certified.Record
		}
		var moment time.Time
		dnstest.Eventually(u.T, "the ledger is past the version", func() bool {
			if proof, err := c.ProveAt(u.Context(), "shop", moment); !moment.IsZero() && err == nil && proof.Version == version {
				return true
			} else if moment.IsZero() || err == nil {
				moment = time.Now()
			}
			return false
		})
		moments = append(moments, moment)
	}
	return moments
}

// pythonVerifies reports whether the verifier in python/ takes a file, and what it says.
func pythonVerifies(u *clitest.User, path string) (bool, string) {
	cmd := exec.Command(dnstest.Need(u.T, "/usr/bin/python3"), "-B", "-m", "arkverify", u.File("genesis.json"), "--memory", u.TempDir(), "verify", "--offline", path)
	cmd.Env = append(os.Environ(), "PYTHONPATH=../../../python")
	said, err := cmd.CombinedOutput()
	if strings.Contains(string(said), "Traceback") {
		u.Errorf("%s", said)
	}
	return err == nil, string(said)
}

func TestAProofShowsTheVersionOfItsTimeAndNoOther(t *testing.T) {
	u := clitest.NewUser(t)
	moments := dateVersions(u, 3)
	var proofs []*cert.Dated
	for version, at := range moments {
		path := u.File(fmt.Sprint(version, ".proof"))
		u.Want(exit.OK, "prove", "shop", "--at", at.Format(time.RFC3339Nano), "--out", path)
		var verdict struct {
			Dated []struct{ Record struct{ Version int } }
		}
		clitest.Must(0, json.Unmarshal([]byte(u.Elsewhere().Want(exit.OK, "verify", "--offline", "--json", path)), &verdict))
		if ok, said := pythonVerifies(u, path); verdict.Dated[0].Record.Version != version || !ok || !strings.Contains(said, fmt.Sprintf(`"version": %d`, version)) {
			t.Errorf("version %d is proven as %v, and to Python as %s", version, verdict, said)
		}
		proofs = append(proofs, clitest.Must(certfile.Parse(path)).Dated[0])
	}

	for name, forge := range map[string]func(d *cert.Dated){
		"a later time":            func(d *cert.Dated) { d.At = proofs[2].At },
		"an earlier time":         func(d *cert.Dated) { d.At = proofs[0].At },
		"no later version":        func(d *cert.Dated) { d.At, d.Next = proofs[2].At, nil },
		"a version is skipped":    func(d *cert.Dated) { d.At, d.Next = proofs[2].At, proofs[2].Next },
		"no claim":                func(d *cert.Dated) { d.Version, d.Held = 0, nil },
		"no record":               func(d *cert.Dated) { d.Held = nil },
		"another name":            func(d *cert.Dated) { d.Name = "other.ark" },
		"an earlier date":         func(d *cert.Dated) { d.At, d.Held.Rows[4] = proofs[0].At, d.Held.Rows[4]-1 },
		"the future":              func(d *cert.Dated) { *d = *proofs[3]; d.At += 24 * 3600 * 1000 },
		"an uncertified schedule": func(d *cert.Dated) { d.Checkpoint.Time++ },
	} {
		forged, path := clitest.Must(certfile.Parse(u.File("1.proof"))), u.File("forged.proof")
		forge(forged.Dated[0])
		clitest.Must(0, os.WriteFile(path, clitest.Must(forged.MarshalText()), 0o600))
		code, _ := u.Ark("verify", "--offline", path)
		if ok, _ := pythonVerifies(u, path); ok || code != exit.Invalid {
			t.Errorf("with %s: exit code %d, and Python takes it: %t", name, code, ok)
		}
	}

	u.Want(exit.Error, "prove", "shop", "--at", "2999-01-01", "--out", u.File("future.proof"))
	u.Want(exit.Usage, "prove", "shop", "--at", "01/02/2027")
	u.Rekey()
	if output := u.Want(exit.OK, "verify", u.File("1.proof")); !strings.Contains(output, "proven it again") || !strings.Contains(output, "was at version 1") {
		t.Errorf("after a change of key:\n%s", output)
	}
	u.Want(exit.Retired, "verify", "--offline", u.File("1.proof"))
}

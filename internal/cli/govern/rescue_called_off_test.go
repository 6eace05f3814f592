package govern

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/roster"
)

// Four parties have their files in the working directory. Their operators never run, so nothing but the halt tells one survey from the next.
type parties struct {
	t     *testing.T
	codes map[string]string // by the survey's file
}

func newParties(t *testing.T) *parties {
	t.Chdir(t.TempDir())
	p := &parties{t, map[string]string{}}
	var operators []roster.Operator
	for seat := range 4 {
		key, offline := clitest.Must(keyfile.Generate(fmt.Sprint("operator", seat))), clitest.Must(keyfile.Generate(fmt.Sprint("offline", seat)))
		operators = append(operators, roster.Operator{Key: key.Public(), SealingKey: roster.SealingKeyOf(key), OfflineKey: offline.Public(), Addrs: []string{"a:1"}})
		config := fmt.Appendf(nil, "genesis = 'genesis.json'\nkey = 'operator%d'\ndata = 'data%[1]d'\nlisten = '127.0.0.1:1'\n", seat)
		clitest.Must(0, os.WriteFile(fmt.Sprint(seat, ".toml"), config, 0o600))
	}
	clitest.Must(0, files.WriteJSON(files.Create, "genesis.json", &roster.Genesis{Roster: clitest.Must(roster.New("test", operators))}))
	for seat := range 4 {
		p.do("operator init --config %d.toml", seat)
	}
	return p
}

func (p *parties) try(format string, args ...any) (string, error) {
	var output strings.Builder
	root := clitest.Root(&home.Home{Shell: &shell.Shell{Stdout: &output, Stderr: io.Discard}})
	root.SetArgs(strings.Fields(fmt.Sprintf(format, args...) + " --home home --genesis genesis.json"))
	err := root.ExecuteContext(p.t.Context())
	return output.String(), err
}

func (p *parties) do(format string, args ...any) string {
	p.t.Helper()
	output, err := p.try(format, args...)
	if err != nil {
		p.t.Fatalf("%s: %v", fmt.Sprintf(format, args...), err)
	}
	return output
}

func (p *parties) refused(reason, format string, args ...any) {
	p.t.Helper()
	if _, err := p.try(format, args...); exit.Of(err) != exit.Refused || !strings.Contains(err.Error(), reason) {
		p.t.Fatalf("%s: want a refusal with %q, got %v", fmt.Sprintf(format, args...), reason, err)
	}
}

// halt has each party write a survey, whose file is named by the occasion and the seat.
func (p *parties) halt(occasion string) {
	for seat := range 4 {
		var said struct {
			Code string `json:"halt_code"`
		}
		file := fmt.Sprint(occasion, seat)
		clitest.Must(0, json.Unmarshal([]byte(p.do("rescue halt --collect 0 --config %d.toml --out %s --json", seat, file)), &said))
		p.codes[file] = said.Code
	}
}

func (p *parties) callOff() {
	for seat := range 4 {
		clitest.Must(0, os.Remove(fmt.Sprintf("data%d/halted", seat)))
	}
}

// sign has the first three parties sign a plan, with the codes of one occasion.
func (p *parties) sign(plan, occasion string) {
	for seat := range 3 {
		p.do("rescue sign %s --key offline%d --halt-code %s", plan, seat, p.codes[fmt.Sprint(occasion, seat)])
	}
}

func contentsOf(pattern string) (contents []string) {
	for _, name := range clitest.Must(filepath.Glob(pattern)) {
		contents = append(contents, string(clitest.Must(os.ReadFile(name))))
	}
	return contents
}

func TestAKeySignsOnlyAPlanOfItsPartysPresentHalt(t *testing.T) {
	p := newParties(t)
	p.halt("old")
	p.do("rescue plan old0 old1 old2 old3 --ledger data0 --out called-off")
	p.callOff()
	p.halt("new")
	p.do("rescue plan old0 new1 new2 new3 --ledger data0 --out mixed")
	p.do("rescue plan new0 new1 new2 new3 --ledger data0 --out present")
	p.refused("earlier halt", "rescue sign called-off --key offline0")
	p.refused("earlier halt", "rescue sign called-off --key offline0 --halt-code %s", p.codes["new0"])
	p.refused("earlier halt", "rescue sign mixed --key offline0 --halt-code %s --halt-code %s", p.codes["new0"], p.codes["new1"])
	p.refused("earlier halt", "rescue sign mixed --key offline1 --key offline0 --halt-code %s", p.codes["new1"])
	if notes := clitest.Must(filepath.Glob("home/*/rescue-*")); len(notes) > 0 {
		t.Error("a key has been bound to a plan that it did not sign")
	}
	p.sign("present", "new")
	p.do("rescue apply present --config 0.toml")
}

func TestAPlanIsNotMadeFromTwoHaltsOfOneOperator(t *testing.T) {
	p := newParties(t)
	p.halt("old")
	p.callOff()
	p.halt("new")
	p.refused("two versions", "rescue plan new0 new1 new2 new3 old3 --ledger data0 --out plan")
	p.do("rescue plan new0 new1 new2 new3 new3 --ledger data0 --out plan")
}

func TestRepeatingAHaltDoesNotSpoilItsPlan(t *testing.T) {
	p := newParties(t)
	p.halt("first")
	p.do("rescue plan first0 first1 first2 first3 --ledger data0 --out plan")
	p.halt("again")
	p.sign("plan", "again")
	p.do("rescue apply plan --config 0.toml")
	p.do("rescue apply plan --config 0.toml")
}

func TestApplyLeavesAloneADirectoryThatHasHaltedSinceThePlan(t *testing.T) {
	p := newParties(t)
	p.halt("old")
	p.do("rescue plan old0 old1 old2 old3 --ledger data0 --out called-off")
	p.sign("called-off", "old")
	p.callOff()
	p.halt("new")
	// The signatures do not cover the codes.
	forged := strings.ReplaceAll(contentsOf("called-off")[0], p.codes["old3"], p.codes["new3"])
	clitest.Must(0, os.WriteFile("liars", []byte(forged), 0o600))
	before := contentsOf("data3/*")
	for _, copies := range []string{"called-off", "liars called-off", "called-off liars"} {
		p.refused("present halt", "rescue apply %s --config 3.toml", copies)
	}
	if !slices.Equal(before, contentsOf("data3/*")) {
		t.Error("the directory has changed")
	}
}

func TestAPlanGoesWithoutAPartyOnlyIfThatIsDeclaredLost(t *testing.T) {
	p := newParties(t)
	p.halt("survey")
	const plan = "rescue plan survey0 survey1 survey2 --ledger data0 --out plan"
	p.refused("add --lost", plan)
	p.refused("add --lost", plan+" --lost 2")
	p.do(plan + " --lost 3")
	if made := contentsOf("plan")[0]; !strings.Contains(made, `"declared_lost": 8`) {
		t.Errorf("the plan does not tell its signers who is declared lost:\n%s", made)
	}
}

func TestALateComerAppliesAPlanWhenToldToAndKeepsItsLog(t *testing.T) {
	p := newParties(t)
	p.halt("survey")
	p.do("rescue plan survey0 survey1 survey2 --lost 3 --ledger data0 --out plan")
	p.sign("plan", "survey")
	log := contentsOf("data3/wal-*")
	p.refused("--despite-unsurveyed", "rescue apply plan --config 3.toml")
	p.do("rescue apply plan --config 3.toml --despite-unsurveyed")
	if len(log) == 0 || !slices.Equal(log, contentsOf("data3/damaged-*")) {
		t.Error("there is no copy of its log")
	}
}

func TestAHaltByAnEarlierBuildCanBeRepeated(t *testing.T) {
	p := newParties(t)
	clitest.Must(0, os.WriteFile("data0/halted", disk.Format{Kind: "halted", Version: 1}.Line(), 0o600))
	p.halt("survey")
	p.do("rescue plan survey0 survey1 survey2 survey3 --ledger data0 --out plan")
	p.sign("plan", "survey")
	p.do("rescue apply plan --config 0.toml")
}

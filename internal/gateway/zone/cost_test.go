package zone

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/tools/cover"

	"github.com/ark-registry/ark/record"
)

// Anyone can have a gateway parse any data, through /v1/advice, and a zone transfer parses the data of every name. So no data
// may cost many times what the same number of ordinary records does.
func TestNoDataIsFarCostlierThanOrdinaryRecords(t *testing.T) {
	lines := func(count int, line func(i int) string) (text string) {
		for i := range count {
			text += line(i) + "\n"
		}
		return text
	}
	deep := func(labels int) string { return strings.Repeat("a.", labels-1) + "a" }
	usual := lines(MaxEntries, func(i int) string { return fmt.Sprintf("host%d MX 10 mail%[1]d.example.org.", i) })
	workOf := buildCounter(t)
	ordinary := workOf(usual)
	for what, c := range map[string]struct {
		allowed work // in times that of ordinary records
		data    string
	}{
		"an origin that is quoted in every error": {
			work{"statements": 1, "allocations": 4, "bytes": 24},
			"$ORIGIN " + strings.Repeat("\x7f", 3800) + "\n" + strings.Repeat("a\n", 99),
		},
		"one large set, of long names": {
			work{"statements": 30, "allocations": 10, "bytes": 7},
			"$ORIGIN " + deep(110) + "\n" + lines(99, func(i int) string { return fmt.Sprintf("@ SRV 1 1 %d @", i) }),
		},
		"redirections under many delegations": {
			work{"statements": 8, "allocations": 8, "bytes": 4},
			lines(33, func(i int) string { return fmt.Sprintf("n%d NS n", i) }) + "@ NS n\n$ORIGIN " + deep(86) + "\n" +
				lines(33, func(i int) string { return deep(i+1) + " DNAME b.ark." }) + "$ORIGIN " + deep(34) + "\n" + lines(30, func(i int) string { return fmt.Sprintf("@ MX %d .", i) }),
		},
	} {
		if len(c.data) > record.MaxData {
			t.Fatalf("%s: that is too much data", what)
		}
		for unit, count := range workOf(c.data) {
			if ordinary[unit] <= 0 || count > c.allowed[unit]*ordinary[unit] {
				t.Errorf("%s takes %d %s, and ordinary records take %d", what, count, unit, ordinary[unit])
			}
		}
		if err := Check("a.ark", []byte(c.data)); err != nil && len(err.Error()) > 128<<10 {
			t.Errorf("%s makes an error of %d bytes", what, len(err.Error()))
		}
	}
}

// work is what parsing has cost, by unit. Unlike its time, that is the same on a busy machine.
type work map[string]int

const countedVariable = "ARK_COUNTED_DATA"

// buildCounter compiles these tests with a counter on each statement of this package, of rrtext and of the DNS library, so that loops which allocate
// nothing show too. Work inside the standard library shows only by its calls and its memory.
func buildCounter(t *testing.T) func(data string) work {
	program, profile := filepath.Join(t.TempDir(), "counter.exe"), filepath.Join(t.TempDir(), "profile")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-o", program, "-covermode=count", "-coverpkg=.,./rrtext,github.com/miekg/dns,../../zonetext").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	startUp := 0
	workOf := func(data string) work {
		cmd := exec.Command(program, "-test.run=^$", "-test.bench=^BenchmarkCountedData$", "-test.benchtime=1x", "-test.coverprofile="+profile)
		var report strings.Builder
		cmd.Env, cmd.Stderr = append(os.Environ(), countedVariable+"="+data, "GOGC=off", "GOMAXPROCS=1"), &report
		if err := cmd.Run(); err != nil {
			t.Fatalf("%v: %s", err, &report)
		}
		var allocations, bytes int
		if _, err := fmt.Sscan(report.String(), &allocations, &bytes); err != nil {
			t.Fatalf("%v: %s", err, &report)
		}
		return work{"statements": statementsIn(t, profile) - startUp, "allocations": allocations, "bytes": bytes}
	}
	startUp = workOf("\n")["statements"]
	return workOf
}

func statementsIn(t *testing.T, profile string) (statements int) {
	files, err := cover.ParseProfiles(profile)
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		for _, block := range file.Blocks {
			statements += block.NumStmt * block.Count
		}
	}
	return statements
}

// BenchmarkCountedData is the process that buildCounter runs.
func BenchmarkCountedData(b *testing.B) {
	data := []byte(os.Getenv(countedVariable))
	if len(data) == 0 {
		b.Skip("there is no $" + countedVariable)
	}
	var before, after runtime.MemStats
	for range 2 { // The first round fills the pools of fmt and regexp.
		runtime.ReadMemStats(&before)
		Parse("a.ark", data)
		runtime.ReadMemStats(&after)
	}
	fmt.Fprintln(os.Stderr, after.Mallocs-before.Mallocs, after.TotalAlloc-before.TotalAlloc)
}

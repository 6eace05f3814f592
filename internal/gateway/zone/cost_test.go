package zone

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
	usual := lines(maxEntries, func(i int) string { return fmt.Sprintf("host%d MX 10 mail%[1]d.example.org.", i) })
	timed := func(data string) time.Duration {
		began := time.Now()
		Parse("a.ark", []byte(data))
		return time.Since(began)
	}
	// The two take turns, since a shared machine's speed can halve from one moment to the next.
	quickest := func(data string) (took, ordinary time.Duration) {
		took, ordinary = time.Hour, time.Hour
		for range 50 {
			took, ordinary = min(took, timed(data)), min(ordinary, timed(usual))
		}
		return took, ordinary
	}
	for what, data := range map[string]string{
		"an origin that is quoted in every error": "$ORIGIN " + strings.Repeat("\x7f", 3800) + "\n" + strings.Repeat("a\n", 99),
		"one large set, of long names":            "$ORIGIN " + deep(110) + "\n" + lines(99, func(i int) string { return fmt.Sprintf("@ SRV 1 1 %d @", i) }),
		"redirections under many delegations": lines(33, func(i int) string { return fmt.Sprintf("n%d NS n", i) }) + "@ NS n\n$ORIGIN " + deep(86) + "\n" +
			lines(33, func(i int) string { return deep(i+1) + " DNAME b.ark." }) + "$ORIGIN " + deep(34) + "\n" + lines(30, func(i int) string { return fmt.Sprintf("@ MX %d .", i) }),
	} {
		if len(data) > record.MaxData {
			t.Fatalf("%s: that is too much data", what)
		}
		if took, ordinary := quickest(data); took > 15*ordinary {
			t.Errorf("%s takes %v, and ordinary records take %v", what, took, ordinary)
		}
		if err := Check("a.ark", []byte(data)); err != nil && len(err.Error()) > 128<<10 {
			t.Errorf("%s makes an error of %d bytes", what, len(err.Error()))
		}
	}
}

package bulk

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
)

func TestWhatASpreadsheetWritesIsANameOnlyWithItsEnding(t *testing.T) {
	for _, c := range []struct{ file, cells, cause string }{
		{"name\na\n%s\nb\n", "2027-01-03 2027-1-3 2027-01 03-01-2027 3-1-27 03-01 01-2027 3-Jan-2027 03-JAN-27 Jan-2027 Jan-3-2027 2027-Jan-03 " +
			"4-may 4-mei 03-févr 03-ene 03-янв 1月3日 2027年1月3日", "made a date"},
		{"a\n%s\nb\n", "7 0 46390 100000", "made a number"},
		{"a\n%s\nb\n", "NULL NaN NA", "an empty cell"},
		{"%s\na\n", "Website Hostnames URL Domaine Column1", "a header"},
		{"a\nb\n%s\n", "Total TOTAL total Summe Count 合計", "a row of totals"},
		{"name,data,customer\na,@ A 192.0.2.1,Ann\n%s,,\n,,\n", "Total", "a row of totals"},
		{"name;customer\na;Ann\n%s;2 customers\n", "Total", "a row of totals"},
		{"name;customer\na;Ann\n%s;1\nb;Bob\n", "Subtotal Total Zwischensumme 小計", "a row of totals"},
	} {
		for cell := range strings.FieldsSeq(c.cells) {
			if got := describe(t, fmt.Sprintf(c.file, cell), false); !strings.Contains(got, c.cause) || !strings.Contains(got, "write "+cell+".ark") {
				t.Errorf("%s in %q: %q", cell, c.file, got)
			}
			if got := describe(t, fmt.Sprintf(c.file, cell+".ark"), false); !strings.Contains(got, cell+".ark=") {
				t.Errorf("%s.ark in %q: %q", cell, c.file, got)
			}
		}
	}
}

func TestNamesThatOnlyResembleASpreadsheetsCellsAreTaken(t *testing.T) {
	for text, l := range map[string]layout{
		"shop\nwebsite\ntotal\ncount\nnull\nnan\n007\n24-7\n1-800-555\n3m\nmay\n4-mayors\nTotally\n": {},
		"name\nwebsite\n":                  {},
		"name,data\nTotal,@ A 192.0.2.1\n": {read: []column{dataColumn}},
		"7\n888\n":                         {onlyLooksUp: true},
	} {
		for _, r := range clitest.Must(parseSheet(text, l)).rows {
			if r.err != nil {
				t.Errorf("%q: %v", r.cells, r.err)
			}
		}
	}
}

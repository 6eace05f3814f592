package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ark-registry/ark/internal/cli/clitest"
)

// describe returns a line for each row of a file, or its error.
func describe(t *testing.T, text string, withNumbers bool) string {
	path := filepath.Join(t.TempDir(), "names.csv")
	clitest.Must(0, os.WriteFile(path, []byte(text), 0o600))
	s, err := readSheet(path, layout{read: []column{dataColumn}, ignored: []string{"customer"}})
	if err != nil {
		return err.Error()
	}
	var lines []string
	for _, r := range s.rows {
		line := s.cell(r, nameColumn) + "=" + s.cell(r, dataColumn)
		if r.err != nil {
			line = r.err.Error()
		}
		if withNumbers {
			line = fmt.Sprint(r.number, ": ", line)
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "|")
}

func TestQuotationMarksWithinACellAreTextIfTabsSeparateTheCells(t *testing.T) {
	got := describe(t, "name\tdata\n\na\t@ TXT \"v=spf1 -all\"\nb\t\"@ TXT \"\"x\"\"\n; y\"\n\"c\"\t@ TXT \"p\" \"q\"\n", true)
	if got != "3: a=@ TXT \"v=spf1 -all\"|4: b=@ TXT \"x\"\n; y|5: c=@ TXT \"p\" \"q\"" {
		t.Errorf("%q", got)
	}
	if got := describe(t, "name\tdata\na\t\"open\nb\tx\n", true); !strings.HasPrefix(got, "2: a quotation mark") {
		t.Errorf("%q", got)
	}
}

func TestASheetReadsAlikeHoweverItWasSaved(t *testing.T) {
	const cell = "\"@ TXT \"\"a,b;c\"\"\nwww A 192.0.2.1\""
	const clean, want = "name,data\nbücher," + cell + "\nshop,\n", "bücher=@ TXT \"a,b;c\"\nwww A 192.0.2.1|shop="
	for form, text := range map[string]string{
		"clean":                  clean,
		"byte order mark":        "\ufeff" + clean,
		"CRLF":                   strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":                     strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16 with tabs":       clitest.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("name\tdata\r\nbücher\t" + cell + "\r\nshop\t\r\n")),
		"semicolons":             "sep=;\n\"Domain Name\";RECORDS\nbücher;" + cell + "\nshop",
		"empty rows and columns": ",,,\n,name,data,,\n,bücher," + cell + ",,\n\n, ,\n,shop,,,\n,,,,\n,,,,\n",
		"a title":                "Our names, for 2030\n\n# a comment\n" + clean,
		"spaces and other order": " Data , Customer, Name \n " + cell + ", Ann, bücher\u00a0\n,Bob,shop\n",
		"our own results":        "row,name,result,version,owner,data,message\n1,bücher,owned,1,x,\"'" + cell[1:] + ",\n2,shop,free,,,,\n",
	} {
		if got := describe(t, text, false); got != want {
			t.Errorf("%s: %q", form, got)
		}
	}
	for _, list := range []string{"a\nb", "Domain\r\na\r\n\r\nb\r\n", "a;;\nb;;\n;;\n", "# ours, so far\n\"a\"\n  b  \n"} {
		if got := describe(t, list, false); got != "a=|b=" {
			t.Errorf("%q: %q", list, got)
		}
	}
}

func TestASheetThatCouldBeMisreadNamesTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"\n,,\n":                                   "has no names",
		"name,data\n":                              "a header, and no names",
		"PK\x03\x04\x00":                           "is not text",
		"name,dtaa\na,b\n":                         `the columns ["dtaa"]`,
		"name,data,records\na,b,c\n":               `two columns for "data"`,
		"a,@ A 192.0.2.1\n":                        "1: column 2 has",
		"name,data\n\na,\"1\n2\"\nb,x,y\n":         "4: column 3 has",
		"name,data\n,@ A 192.0.2.1\n":              "2: it has no name",
		"name,data\na,; caf\xe9\n":                 "2: column 2 is not UTF-8",
		"name,data\na,\"open\nb,x\n":               "2: a quotation mark",
		"name,data\na,@ TXT \"x\"\nb,kept\n":       "3: b=kept",
		"Domain\r\na\r\n\ufeffDomain\r\nb\r\n":     "2: a=|3: it looks like a header",
		"Domain\r\na\ufeffDomain\r\nb\r\n":         "2: column 1 has a byte order mark",
		"apple\ndomain\nzebra\n":                   "1: apple=|2: it looks like a header",
		"name;customer\na;Ann\nTotal;1\n":          "2: a=|3: it looks like a row of totals",
		"name;customer\na;Ann\nSumme;1.230,49 €\n": "3: it looks like a row of totals",
		"name,data\nsum,7\ntotal,@ A 192.0.2.1\n":  "2: sum=7|3: total=@",
		"4-may.ark\n04-May\n":                      "1: 4-may.ark=|2: a spreadsheet seems to have made a date",
		"Mar-15.ark\nMar-15\n":                     "1: Mar-15.ark=|2: a spreadsheet seems to have made a date",
	} {
		if got := describe(t, text, true); !strings.Contains(got, want) {
			t.Errorf("%q: %q", text, got)
		}
	}
}

func TestADisarmedCellIsNoFormulaAndReadsBack(t *testing.T) {
	for _, cell := range []string{"=1+1", "+1", "-1", "@SUM(1)", "\t=1", "\r=1", " =1", "'=1", "'tis", "plain"} {
		if safe := disarmed(cell); strings.ContainsAny(safe[:1], "=+-@\t\r ") || rearmed(safe) != cell {
			t.Errorf("%q becomes %q, and then %q", cell, safe, rearmed(safe))
		}
	}
}

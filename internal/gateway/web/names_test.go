package web_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/rangetable"
)

func TestThePageKnowsTheOperatorsLetters(t *testing.T) {
	assigned := rangetable.Assigned("15.0.0")
	has := func(r rune) bool { return unicode.Is(assigned, r) && !unicode.In(r, unicode.Co, unicode.Cs) }
	var edges []string
	for r := rune(1); r <= unicode.MaxRune; r++ {
		if has(r) != has(r-1) {
			edges = append(edges, fmt.Sprintf("%x", r))
		}
	}
	if table := strings.Split(string(must(os.ReadFile("../../../js/owner/unicode.js"))), "`")[1]; !slices.Equal(strings.Fields(table), edges) {
		t.Errorf("the table in js/owner/unicode.js should be %v", edges)
	}
}

func TestALetterThatOnlyTheBrowserKnowsIsRefusedAtOnce(t *testing.T) {
	o := newOwner(t, openBrowser(t))
	o.eval(`wanted.value = String.fromCodePoint(0x105c0)`) // Todhri came with Unicode 16.
	o.click("#claim")
	o.outcome("Nothing was written")
}

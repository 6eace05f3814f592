package bulk

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ark-registry/ark/internal/cli/exit"
)

// A spreadsheet's headings, totals, dates and numbers are valid names, which a claim would register for good. This file
// recognises such artefacts. None of the patterns has a dot, so a user who really means such a name can write it with
// .ark.

var (
	otherHeading = regexp.MustCompile(`(?i)^((host|host-?name|web-?site|site|url|fqdn|label|nom|nome|nombre|domaine|dom[ií]nio)s?|namen|naam|domänen?|domein(naam)?|` +
		`домены?|имя|域名|ドメイン名?|(column|spalte|colonne|columna)\d+)$`)
	totalLabel = regexp.MustCompile(`(?i)^((sub-?|sous-|grand-?)?total[est]?|(eind|sub)?totaal|sum|(zwischen|gesamt)?summ?[ae]|somm?[ae]|gesamt|(gesamt|teil)?ergebnis|` +
		`count|anzahl|average|razem|celkem|toplam|итого?|всего|合計|合计|总计|總計|小計|小计|汇总|集計|합계)$`)
	// amount matches a count or a sum of money.
	amount = regexp.MustCompile(`^([A-Z]{3}|\p{Sc})?\pZ?\d[\d\pZ.,']*(\pL{0,3}|\p{Sc})$`)
	date   = regexp.MustCompile(`(?i)^(` + strings.Join([]string{
		`\d{4}-\d\d?(-\d\d?)?`, `\d\d?-(\d\d?-)?\d\d(\d\d)?`,
		`(\d\d?|\d{4})-` + month + `(-\d{1,4})?`, month + `-\d\d(\d\d)?`, month + `-\d\d?-\d\d(\d\d)?`,
		`(\d{4}年)?\d\d?月\d\d?日`, `\d{4}年\d\d?月`,
	}, "|") + `)$`)
	// number matches a plain number. One with a leading zero does not match, since that shows that the cell was kept as
	// text.
	number = regexp.MustCompile(`^(0|[1-9]\d*)$`)

	// missingValues are what databases and statistics programs write for an empty cell.
	missingValues = []string{"NULL", "NaN", "NA"}
)

// month matches the abbreviations of English, and those that differ in German, Dutch, Scandinavian, French, Spanish, Italian, Portuguese and Russian.
const month = `(jan|feb|mar|apr|may|jun|jul|aug|sept?|oct|nov|dec|mär|mrz|mai|okt|dez|mrt|mei|maj|des|janv|févr|mars|avr|juin|juil|août|déc|` +
	`ene|abr|ago|dic|gen|mag|giu|lug|set|ott|fev|out|янв|фев|мар|апр|май|июн|июл|авг|сен|окт|ноя|дек)`

// refuseArtefact returns an error if a row's name seems to be a part of the spreadsheet, or to have been altered by it.
func (s *sheet) refuseArtefact(r *row, name string, l layout) error {
	var cause string
	switch {
	case strings.Contains(name, "."):
		return nil
	case r == s.rows[0] && !s.hasHeader && otherHeading.MatchString(name):
		cause = `it looks like a header. Change it to "name"`
	case totalLabel.MatchString(name) && s.isRowOfTotals(r, name):
		cause = "it looks like a row of totals. Remove it"
	case slices.Contains(missingValues, name):
		cause = "it looks like the mark of an empty cell. Remove it"
	case date.MatchString(name):
		cause = "a spreadsheet seems to have made a date of this name. Type it again with .ark at its end"
	case !l.onlyLooksUp && number.MatchString(name):
		cause = "a spreadsheet may have made a number of this name, as it makes 7 of 007. Type it again with .ark at its end"
	default:
		return nil
	}
	return exit.Errorf(exit.Usage, "%s or, if it is the name that you mean, write %s.ark.", cause, name)
}

// isRowOfTotals reports whether a word such as "total" labels a row of sums, and is not meant as a name. A label is in
// the last row or is not in lower case, and its row asks for nothing else.
func (s *sheet) isRowOfTotals(r *row, label string) bool {
	isLast := r == s.rows[len(s.rows)-1]
	if initial, _ := utf8.DecodeRuneInString(label); !isLast && unicode.IsLower(initial) {
		return false
	}
	asks := slices.ContainsFunc(s.columns, func(c column) bool { return c != "" && c != nameColumn && s.cell(r, c) != "" })
	return !asks || slices.ContainsFunc(r.cells, amount.MatchString)
}

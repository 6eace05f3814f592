package bulk

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// This file turns a list of names, or a CSV file as a spreadsheet saves it, into rows.

const (
	maxFileSize = 256 << 20
	maxRows     = 1_000_000
	maxTitles   = 20 // rows above the header
	separators  = ",;\t|"
)

// joinedMarks matches the byte order marks that are left where files have been joined, and that would hide a header or an artefact.
var joinedMarks = regexp.MustCompile(`(?m)^\x{FEFF}+`)

// A column is named by the word that the manual has for it.
type column string

const nameColumn, dataColumn, fromColumn, toColumn, requestColumn column = "name", "data", "from", "to", "request"

var synonyms = map[string]column{
	"names": nameColumn, "domain": nameColumn, "domains": nameColumn, "domainname": nameColumn, "domainnames": nameColumn,
	"records": dataColumn, "version": fromColumn, "newowner": toColumn,
}

var unpunctuated = strings.NewReplacer("_", "", "-", "")

func columnOf(heading string) column {
	word := strings.Join(strings.Fields(unpunctuated.Replace(strings.ToLower(heading))), "")
	if known, ok := synonyms[word]; ok {
		return known
	}
	return column(word)
}

// A layout says which columns a command reads.
type layout struct {
	read, required []column // besides the name
	ignored        []string // headings, from --ignore
	onlyLooksUp    bool     // so any other column is passed over
}

// A sheet is a file's rows, apart from those that are empty.
type sheet struct {
	rows      []*row
	separator rune
	hasHeader bool
	columns   []column // in the file's order; "" for one that is not read
	note      string   // what the user should know of how it was read
}

func (s *sheet) has(c column) bool { return slices.Contains(s.columns, c) }

// cell returns "" if the sheet has no such column.
func (s *sheet) cell(r *row, c column) string {
	if i := slices.Index(s.columns, c); i >= 0 && i < len(r.cells) {
		return r.cells[i]
	}
	return ""
}

// readSheet reads a file, or standard input for "-". A fault of one row is left in that row, so that all can be reported at once.
func readSheet(path string, l layout) (_ *sheet, err error) {
	var text []byte
	if path == "-" {
		path = "standard input"
		text, err = files.ReadFrom(path, own.AsText(os.Stdin), maxFileSize)
	} else {
		text, err = files.ReadText(path, maxFileSize)
	}
	if err != nil {
		return nil, err
	}
	s, err := parseSheet(string(text), l)
	if err != nil {
		return nil, exit.Errorf(exit.Usage, "%s %w", path, err)
	}
	return s, nil
}

func parseSheet(text string, l layout) (*sheet, error) {
	if strings.Contains(text, "\x00") {
		return nil, errors.New(`is not text, or is UTF-16 with no byte order mark. Save it as "CSV UTF-8"`)
	}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	text = joinedMarks.ReplaceAllString(text, "")
	s := &sheet{separator: separatorOf(text), columns: []column{nameColumn}}
	var comments []*row
	if s.rows, comments = splitRows(text, s.separator, maxTitles+maxRows+2); len(s.rows) == 0 {
		return nil, errors.New("has no names")
	}
	headings := []string{string(nameColumn)}
	if at := headerIn(s.rows); at >= 0 {
		header := s.rows[at]
		if at > 0 || len(header.cells) == 1 {
			s.note = fmt.Sprintf("Row %d is taken for the header, and the names are read from below it.", header.number)
		}
		s.rows, s.hasHeader, headings = s.rows[at+1:], true, header.cells
		if err := s.readHeader(headings, l); err != nil {
			return nil, err
		}
		s.refuseDoubtful(comments, header)
	}
	for _, c := range l.required {
		if !s.has(c) && !s.hasHeader && slices.ContainsFunc(s.rows[1:min(len(s.rows), maxTitles+1)], isHeader) {
			return nil, fmt.Errorf("has row %d above its header, which could be a name. Delete that row, or move it below", s.rows[max(0, slices.IndexFunc(s.rows, beginsWithName))].number)
		} else if !s.has(c) {
			return nil, fmt.Errorf("needs a header, with the columns %q and %q", nameColumn, c)
		}
	}
	switch {
	case len(s.rows) == 0:
		return nil, errors.New("has a header, and no names")
	case len(s.rows) > maxRows:
		return nil, fmt.Errorf("has more than %d rows. Split it", maxRows)
	}
	for _, r := range s.rows {
		if r.err == nil {
			r.err = s.faultOf(r, headings, l)
		}
	}
	return s, nil
}

// refuseDoubtful adds a fault for each comment that could be meant as a row, such as one whose first cell is an order
// number like "# 12".
func (s *sheet) refuseDoubtful(comments []*row, header *row) {
	for _, r := range comments {
		if r.number > header.number && s.columns[0] != nameColumn && s.cell(r, nameColumn) != "" {
			r.err = exit.Errorf(exit.Usage, "it has a name, but begins as a comment does, with %.40q. Change that cell, or delete the row.", r.cells[0])
			s.rows = append(s.rows, r)
		}
	}
	slices.SortStableFunc(s.rows, func(a, b *row) int { return a.number - b.number })
}

// separatorOf returns the separator with which the text has a header, or else the first that is in it.
func separatorOf(text string) rune {
	for _, separator := range separators {
		if rows, _ := splitRows(text, separator, maxTitles+1); headerIn(rows) >= 0 {
			return separator
		}
	}
	for line := range strings.Lines(text) {
		if at := strings.IndexAny(line, separators); at >= 0 && !isComment(line) {
			return rune(line[at])
		}
	}
	return ','
}

// isComment reports whether a row's first cell makes it a comment, or is Excel's line that names the separator. A
// comment needs a space after the #, so that an error such as #N/A is reported.
func isComment(cell string) bool {
	return cell == "#" || strings.HasPrefix(cell, "# ") || strings.HasPrefix(cell, "sep=")
}

// splitRows returns at most limit rows. It numbers them as a spreadsheet does, so a cell with line breaks is in one
// row. Comments that have several cells are returned separately.
func splitRows(text string, separator rune, limit int) (rows, comments []*row) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	for innerBreaks := 0; len(rows) < limit; {
		start := reader.InputOffset()
		cells, err := reader.Read()
		malformed, isMalformed := errors.AsType[*csv.ParseError](err)
		var line int
		if isMalformed && separator == '\t' && malformed.Err == csv.ErrBareQuote && malformed.StartLine == malformed.Line {
			cells, line = splitAtTabs(text[start:reader.InputOffset()]), malformed.Line
		} else if isMalformed {
			rows = append(rows, &row{number: malformed.StartLine - innerBreaks, cells: cells, err: exit.Errorf(exit.Usage,
				`a quotation mark is out of place, or is not closed. Put a cell that has one in quotes, and double it, as in "@ TXT ""hello""".`)})
			continue
		} else if err == io.EOF {
			break
		} else {
			line, _ = reader.FieldPos(0)
		}
		r := &row{number: line - innerBreaks}
		for i, cell := range cells {
			innerBreaks += strings.Count(cell, "\n")
			if cells[i] = rearmed(strings.TrimSpace(cell)); cells[i] != "" {
				r.cells = cells[:i+1]
			}
		}
		switch {
		case len(r.cells) == 0:
		case !isComment(r.cells[0]) || r.cells[0] == "#" && len(r.cells) > 1:
			rows = append(rows, r)
		case len(r.cells) > 1 && len(comments) < limit:
			comments = append(comments, r)
		}
	}
	return rows, comments
}

// splitAtTabs splits a line as awk or a database writes it, in which a quotation mark within a cell is only text. The reader is given
// that line alone, since an unclosed quotation would otherwise swallow the rows after it.
func splitAtTabs(line string) []string {
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.LazyQuotes = '\t', true
	cells, _ := reader.Read() // With LazyQuotes, no text is malformed.
	return cells
}

func isHeader(r *row) bool {
	return slices.ContainsFunc(r.cells, func(cell string) bool { return columnOf(cell) == nameColumn })
}

// headerIn returns the index of the header row, or -1. Title rows may come before it. A row that begins with a name may
// not, since that name would be skipped.
func headerIn(rows []*row) int {
	for i, r := range rows[:min(len(rows), maxTitles+1)] {
		if r.err != nil {
			continue
		}
		if isHeader(r) {
			return i
		}
		if beginsWithName(r) {
			break
		}
	}
	return -1
}

func beginsWithName(r *row) bool {
	first := slices.IndexFunc(r.cells, func(cell string) bool { return cell != "" })
	if r.err != nil || first < 0 {
		return false
	}
	_, err := record.Readable(r.cells[first])
	return err == nil
}

// readHeader reads the headings, and refuses a column that it does not know. If that were a misspelt "from" or "data",
// the rows would otherwise be written without it.
func (s *sheet) readHeader(headings []string, l layout) error {
	var all, ignored []column
	for _, heading := range headings {
		all = append(all, columnOf(heading))
	}
	for _, heading := range l.ignored {
		ignored = append(ignored, columnOf(heading))
	}
	if slices.Contains(all, "result") { // The results of one command may be the input of the next.
		ignored = append(ignored, "row", "result", fromColumn, "owner", dataColumn, "message")
	}
	s.columns = make([]column, len(all))
	var unknown []string
	for i, c := range all {
		switch isRead := c == nameColumn || slices.Contains(l.read, c); {
		case c != nameColumn && slices.ContainsFunc(l.ignored, func(heading string) bool { return strings.EqualFold(heading, headings[i]) }):
		case isRead && s.has(c):
			return fmt.Errorf("has two columns for %q", c)
		case isRead:
			s.columns[i] = c
		case c != "" && !l.onlyLooksUp && !slices.Contains(ignored, c):
			unknown = append(unknown, headings[i])
		}
	}
	if len(unknown) > 0 {
		return fmt.Errorf("has the columns %q, and this command reads only %q.\nCorrect the header, or name each column to pass over with --ignore",
			unknown, append([]column{nameColumn}, l.read...))
	}
	return nil
}

func (s *sheet) faultOf(r *row, headings []string, l layout) error {
	for i, cell := range r.cells {
		switch {
		case cell != "" && (i >= len(headings) || headings[i] == ""):
			return exit.Errorf(exit.Usage, "column %d has %.40q, and no heading. Give the file a header, and put a cell that has a %q in quotes.", i+1, cell, s.separator)
		case cell != "" && s.columns[i] != "" && !utf8.ValidString(cell):
			return exit.Errorf(exit.Usage, `column %d is not UTF-8. Save the file as "CSV UTF-8".`, i+1)
		case strings.Contains(cell, "\ufeff") && (s.columns[i] == nameColumn || i == len(headings)-1):
			return exit.Errorf(exit.Usage, "column %d has a byte order mark, as if two files had been joined without a line break between them.", i+1)
		}
	}
	switch name := s.cell(r, nameColumn); {
	case name == "":
		return exit.Errorf(exit.Usage, "it has no name")
	case columnOf(name) == nameColumn:
		return exit.Errorf(exit.Usage, "it looks like a header, which must come before all names. If it is a name, write %s.ark.", name)
	default:
		return s.refuseArtefact(r, name, l)
	}
}

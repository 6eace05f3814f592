package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/ark-registry/ark/internal/store/files"
)

func decode(path string, into any) error {
	text, err := files.ReadText(path, files.MaxSmall)
	if err != nil {
		return err
	}
	_, err = decodeText(path, text, into)
	return err
}

// decodeText reads a file's text into a struct. It reports whether the text has any setting or table.
func decodeText(path string, text []byte, into any) (saysAnything bool, _ error) {
	var written map[string]any
	err := toml.Unmarshal(text, &written)
	if err == nil {
		err = checkSpellings(written)
	}
	if err == nil {
		err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into)
	}
	if err != nil {
		return false, explain(path, text, err)
	}
	return len(written) > 0, nil
}

// checkSpellings refuses a table that has one key in two spellings. The decoder matches a key to a field in any case,
// but notices a repeat only in the same case. So [[Sponsor]] would silently replace every [[sponsor]].
func checkSpellings(value any) error {
	var problems []error
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			problems = append(problems, checkSpellings(item))
		}
	case map[string]any:
		spellings := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			lower := strings.ToLower(key)
			if other, isRepeat := spellings[lower]; isRepeat {
				return fmt.Errorf("%q and %q are the same setting: spell it %q everywhere", other, key, lower)
			}
			spellings[lower] = key
			problems = append(problems, checkSpellings(value[key]))
		}
	}
	return errors.Join(problems...)
}

// wrongKind matches the decoder's message for a value of the wrong kind, which quotes Go's types.
var wrongKind = regexp.MustCompile(`cannot decode TOML \w+ into .* of type \*?(int|float|string)\d*`)

var kinds = map[string]string{
	"int":    "this needs a whole number, with no quotes",
	"float":  "this needs a number, with no quotes",
	"string": "this needs a text in quotes",
}

func explain(path string, text []byte, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("%s: unknown setting\n%s", path, unknown.String())
	}
	wrong, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return fmt.Errorf("%s: %w", path, err)
	}
	line, _ := wrong.Position()
	excerpt := wrong.String()
	if match := wrongKind.FindStringSubmatch(excerpt); match != nil {
		excerpt = strings.Replace(excerpt, match[0], kinds[match[1]], 1)
	}
	return fmt.Errorf("%s:%d: cannot read this%s\n%s", path, line, likelyCause(text, line), excerpt)
}

// likelyCause names what an editor may have done to a line that TOML does not allow, or returns "".
func likelyCause(text []byte, line int) string {
	lines := strings.Split(string(text), "\n")
	switch wrong := strings.TrimSuffix(lines[min(max(line, 1), len(lines))-1], "\r"); {
	case strings.Contains(wrong, "\x00"), !utf8.ValidString(wrong):
		return ", since it is not UTF-8: save the file as UTF-8"
	case strings.Contains(wrong, "\r"):
		return ", since its lines end in a lone CR: save the file with LF or CRLF"
	case strings.ContainsAny(wrong, "“”„‘’\u00a0\u200b"):
		return ", which has curly quotes or an unusual space: type those again as plain ones"
	}
	return ""
}

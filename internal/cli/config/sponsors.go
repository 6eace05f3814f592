package config

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ark-registry/ark/internal/server/sponsors"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// DefaultSponsors is the file of sponsors that an operator looks for beside its configuration, if that names none.
const DefaultSponsors = "sponsors.toml"

// A SponsorsFile holds a list of sponsors, and may change at any time. deploy/sponsors.toml explains it. It is for one goroutine.
type SponsorsFile struct {
	Path string

	// text is the file's last content. If it is unchanged it is not parsed again, since checking each key takes a
	// multiplication on the curve.
	text []byte
	list sponsors.List
	err  error
}

// Read returns the list that the file now holds.
func (f *SponsorsFile) Read() (sponsors.List, error) {
	text, err := files.ReadText(f.Path, files.MaxSmall)
	switch {
	case err != nil:
		return sponsors.List{}, err
	case len(text) == 0 || !bytes.Equal(text, f.text):
		f.text = text
		f.list, f.err = parseSponsors(f.Path, text)
	}
	return f.list, f.err
}

func parseSponsors(path string, text []byte) (list sponsors.List, _ error) {
	var file struct {
		Public struct {
			ClaimsPerDay *int `toml:"claims_per_day"`
		} `toml:"public"`
		Sponsors []struct {
			Name         string `toml:"name"`
			Key          string `toml:"key"`
			ClaimsPerDay *int   `toml:"claims_per_day"`
		} `toml:"sponsor"`
	}
	if saysAnything, err := decodeText(path, text, &file); err != nil {
		return list, err
	} else if !saysAnything { // Refuse an empty file, which a failed script may leave. It must not hand every quota to the public.
		return list, fmt.Errorf("%s is empty, or has only comments: to have no sponsors, write the line [public] in it", path)
	}
	if len(file.Sponsors) > sponsors.Most {
		return list, fmt.Errorf("%s has %d sponsors, and may have %d", path, len(file.Sponsors), sponsors.Most)
	}
	p := problems{path: path}
	if list.Capped = file.Public.ClaimsPerDay != nil; list.Capped {
		list.PublicPerDay = p.quota("the public", file.Public.ClaimsPerDay)
	}
	names, keys := map[string]bool{}, map[record.PublicKey]string{}
	for i, entry := range file.Sponsors {
		name := strings.TrimSpace(entry.Name)
		who := fmt.Sprintf("sponsor %d (%.40q)", i+1, name)
		p.require(isSponsorName(name), "%s needs a name that begins with a letter or a digit, on one line of at most %d bytes", who, sponsors.MaxName)
		p.require(!strings.EqualFold(name, sponsors.Public), "%s needs another name: the public's quota goes under [public]", who)
		p.require(name == "" || !names[name], "%s has the name of an earlier one", who)
		key, err := ParseKey(entry.Key)
		p.require(err == nil, "%s needs a key, as \"ark pubkey\" prints it: %v", who, err)
		p.require(err != nil || keys[key] == "", "%s has the key of %s", who, keys[key])
		names[name], keys[key] = true, who
		list.Sponsors = append(list.Sponsors, sponsors.Sponsor{Name: name, Key: key, ClaimsPerDay: p.quota(who, entry.ClaimsPerDay)})
	}
	return list, errors.Join(p.found...)
}

// ParseKey reads a public key, which may be given as the whole line of its .pub file.
func ParseKey(text string) (record.PublicKey, error) { return record.ParsePublicKey(lastWord(text)) }

func lastWord(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexByte(text, ' ')+1:]
}

// isSponsorName reports whether a name is safe to put in a bill. A spreadsheet would take one that began with a sign
// for a formula.
func isSponsorName(name string) bool {
	first, _ := utf8.DecodeRuneInString(name)
	return (unicode.IsLetter(first) || unicode.IsDigit(first)) && len(name) <= sponsors.MaxName && !strings.ContainsFunc(name, unicode.IsControl)
}

func (p *problems) quota(who string, given *int) int {
	p.require(given != nil && *given >= 0 && *given <= math.MaxInt32, "%s needs a claims_per_day from 0 to %d", who, math.MaxInt32)
	if given == nil {
		return 0
	}
	return *given
}

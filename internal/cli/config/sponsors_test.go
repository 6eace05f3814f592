package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/server/sponsors"
	"github.com/ark-registry/ark/record"
)

func TestReadSponsors(t *testing.T) {
	key := record.GenerateKey().Public()
	entry := "[[sponsor]]\nname = 'Ærø, Inc.'\nkey = '" + key.Checksummed() + "'\nclaims_per_day = 5_000\n"
	with := func(old, new string) string { return strings.Replace(entry, old, new, 1) }
	file := SponsorsFile{Path: filepath.Join(t.TempDir(), DefaultSponsors)}
	read := func(text string) (sponsors.List, error) {
		if err := os.WriteFile(file.Path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return file.Read()
	}
	one := []sponsors.Sponsor{{Name: "Ærø, Inc.", Key: key, ClaimsPerDay: 5000}}
	for text, want := range map[string]sponsors.List{
		with("ark1", "ark/key/1 ed25519 ark1"): {Sponsors: one},
		with("[[sponsor]]", "[[Sponsor]]"):     {Sponsors: one},
		"[public]":                             {},
		entry:                                  {Sponsors: one},
		"\ufeff" + strings.ReplaceAll(entry, "\n", "\r\n"): {Sponsors: one},
		entry + "[public]\nclaims_per_day = 0":             {Sponsors: one, Capped: true},
	} {
		if list, err := read(text); err != nil || !list.Equal(want) {
			t.Errorf("%q was read as %+v (%v)", text, list, err)
		}
	}
	for text, want := range map[string]string{
		"":                       "is empty",
		"# made by a template\n": "is empty",
		entry + with("[[sponsor]]", "[[Sponsor]]"): `spell it "sponsor" everywhere`,
		entry + "Claims_per_day = 1":               `spell it "claims_per_day" everywhere`,
		with("5_000", `"1000"`):                    "needs a whole number, with no quotes",
		entry + entry:                              "has the name of an earlier one",
		entry + with("Ærø", "Other"):               "has the key of sponsor 1",
		with("Ærø, Inc.", "Public"):                "goes under [public]",
		with("Ærø, Inc.", "=1+1"):                  "begins with a letter or a digit",
		with("ark1", "ark1x"):                      "checksum fails",
		with("5_000", "-1"):                        "needs a claims_per_day",
		with("5_000", "5,000"):                     ":4: cannot read this",
		with("claims_per_day = 5_000", ""):         "needs a claims_per_day",
		with("claims_per_day", "quota"):            "unknown setting",
		with("'Ærø, Inc.'", "“Acme”"):              "curly quotes",
		strings.Repeat(entry, sponsors.Most+1):     "may have 1000",
	} {
		if _, err := read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.200q gave %v, which should say %q", text, err, want)
		}
	}
	file.Path = "../../../deploy/sponsors.toml"
	if list, err := file.Read(); err != nil || list.Total() != 6000 {
		t.Errorf("the example was read as %+v (%v)", list, err)
	}
}

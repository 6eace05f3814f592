package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/net/admit"
)

func TestExampleShowsTheDefaults(t *testing.T) {
	t.Setenv("CREDENTIALS_DIRECTORY", "/run/credentials")
	c, err := ReadOperator("../../../deploy/operator.toml")
	if err != nil {
		t.Fatal(err)
	}
	if c.Key != "/run/credentials/operator.key" || c.Genesis != "../../../deploy/genesis.json" {
		t.Errorf("key %q, genesis %q", c.Key, c.Genesis)
	}
	if !reflect.DeepEqual(c.Limits, admit.Default()) {
		t.Errorf("the example has %+v, but the defaults are %+v", c.Limits, admit.Default())
	}
}

func TestLimitsLeftOutKeepTheirDefaults(t *testing.T) {
	path := filepath.Join(t.TempDir(), "limits.toml")
	if err := os.WriteFile(path, []byte("[limits]\nconnections = 7\ntrusted = ['10.0.0.0/8']"), 0o600); err != nil {
		t.Fatal(err)
	}
	limits, err := ReadLimits(path)
	if err != nil || limits.Connections != 7 || len(limits.Trusted) != 1 || limits.Claims != admit.Default().Claims {
		t.Errorf("%+v, %v", limits, err)
	}
}

func operatorWith(t *testing.T, start, data string) (Operator, error) {
	path := filepath.Join(t.TempDir(), "operator.toml")
	if err := os.WriteFile(path, []byte(start+"genesis = 'g'\r\nkey = 'k'\r\nlisten = ':7400'\r\ndata = "+data+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return ReadOperator(path)
}

func TestPathsAreExpandedInAFileWithAByteOrderMark(t *testing.T) {
	t.Setenv("HOME", "/home/ark")
	t.Setenv("ARK_DATA", "/srv")
	for data, want := range map[string]string{`"~/ark/0"`: "/home/ark/ark/0", `"${ARK_DATA}/0"`: "/srv/0", `"/a~/100%"`: "/a~/100%"} {
		if c, err := operatorWith(t, "\ufeff", data); err != nil || c.Data != want {
			t.Errorf("%s gives %q, %v", data, c.Data, err)
		}
	}
}

func TestAPathThatCannotBeExpandedIsRefused(t *testing.T) {
	t.Setenv("HOME", "")
	t.Setenv("ARK_EMPTY", "")
	t.Setenv("ARK_TILDE", "~/ark")
	for data, cause := range map[string]string{
		`"$ARK_UNSET/0"`: "$ARK_UNSET is not set", `"${ARK_EMPTY}/0"`: "$ARK_EMPTY is not set, or is empty", `"~/0"`: "$HOME", `"$ARK_TILDE/0"`: "a whole path",
		`"~ark/0"`: "not be expanded", `"${ARK/0"`: "not be expanded", `"${}/0"`: "not be expanded", `"$(pwd)/0"`: "not be expanded",
		`"%APPDATA%/0"`: "not be expanded", `"/srv/0 "`: "a space at one end", `"D:\new"`: "single quotes",
		"“/srv”": "curly quotes", "'/srv'\rshard = 0": "lone CR", "'/caf\xe9'": "not UTF-8",
	} {
		if c, err := operatorWith(t, "", data); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gives %q, %v", data, c.Data, err)
		}
	}
}

func TestDataInADirectoryCalledTildeIsNotLeftBehind(t *testing.T) {
	t.Setenv("HOME", "/home/ark")
	file := filepath.Join(t.TempDir(), "operator.toml")
	data := filepath.Join(filepath.Dir(file), "~", "0")
	if err := os.MkdirAll(data, 0o700); err != nil {
		t.Fatal(err)
	}
	p := problems{path: file}
	if got := p.resolve("data", "./~/0"); got != data || len(p.found) > 0 {
		t.Errorf("%s, %v", got, p.found)
	}
	if got := p.resolve("data", "~/0"); len(p.found) != 1 {
		t.Errorf("%s, %v", got, p.found)
	}
}

package config

import (
	"os"
	"path/filepath"
	"reflect"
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

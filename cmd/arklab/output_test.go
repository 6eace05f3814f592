package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoOutputReplacesAKey(t *testing.T) {
	const text = "-----BEGIN PRIVATE KEY-----\n"
	key := filepath.Join(t.TempDir(), "owner.key")
	if err := os.WriteFile(key, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, command := range []string{"bench missing.json --report", "bench missing.json --history", "merge missing.json --report", "genesis missing.json --out", "plot missing.json --out"} {
		_, err := arklab(t, append(strings.Fields(command), key)...)
		if left, _ := os.ReadFile(key); err == nil || !strings.Contains(err.Error(), "never overwritten") || string(left) != text {
			t.Errorf("%s: %v, and the key is now %q", command, err, left)
		}
	}
}

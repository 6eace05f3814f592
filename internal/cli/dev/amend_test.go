package dev

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestAnOlderRegistryIsAmendedOnce(t *testing.T) {
	rules := roster.DefaultRules()
	rules.Revision = roster.Revision1
	running := inproc.Start(t, inproc.Options{Rules: &rules})
	c := &Cluster{Options: Options{Dir: filepath.Join(t.TempDir(), "dev")}, Genesis: running.Genesis}
	for seat, key := range running.OfflineKeys {
		seed, dir := key.Seed(), filepath.Join(c.Dir, seats[seat].name)
		der, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
		text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
		if err := errors.Join(err, os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "offline.key"), text, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for _, want := range []bool{true, false} {
		if amended, err := c.Amend(t.Context()); amended != want || err != nil {
			t.Fatalf("it is amended: %v, want %v: %v", amended, want, err)
		}
	}
	key := record.GenerateKey()
	saved, err := running.Client().Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key)
	if err != nil || saved.Certified.Record.Format != record.Format2 {
		t.Errorf("a claim is not saved in format 2: %v", err)
	}
}

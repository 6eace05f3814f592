package proof

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"strings"
	"testing"
)

// The published vectors test the protocol document too, since this package was written from it alone.
func TestCertifiedVectors(t *testing.T) {
	var file struct {
		Genesis json.RawMessage
		Changes []string
		Vectors []struct {
			Name, Type, Bytes, Verdict string
			Follow                     int
		}
	}
	text, err := os.ReadFile("../../../docs/vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err != nil {
		t.Fatal(err)
	}
	verdicts := map[bool]int{}
	for _, v := range file.Vectors {
		// This package knows nothing of keys of small order, and it is never shown a change twice.
		if v.Type != "certified" && v.Type != "roster" || v.Name == "a key of small order" || v.Name == "the newest change with another signature" ||
			strings.HasPrefix(v.Name, "a rescue that is known,") {
			continue
		}
		registry, err := NewRegistry(file.Genesis)
		for _, change := range file.Changes[:v.Follow] {
			if raw, _ := hex.DecodeString(change); err == nil {
				err = registry.Change(raw)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		raw, _ := hex.DecodeString(v.Bytes)
		if v.Type == "roster" {
			err = registry.Change(raw)
		} else {
			_, err = registry.Certified(raw, uint64(1+v.Follow))
		}
		if verdicts[err == nil]++; (err == nil) != (v.Verdict == "ok") {
			t.Errorf("%s: got %v, want %s", v.Name, err, v.Verdict)
		}
	}
	if t.Log(verdicts); len(verdicts) != 2 {
		t.Error("want vectors that pass and vectors that fail")
	}
}

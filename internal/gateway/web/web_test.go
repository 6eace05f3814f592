package web

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

// This repeats the digest that js/build.js writes into the bundle. `npm test` goes further, and builds it again.
func TestBundleIsCurrent(t *testing.T) {
	sum := sha256.New()
	for _, pattern := range []string{"build.js", "package-lock.json", "owner/*", "page/*", "src/*"} {
		paths, _ := filepath.Glob("../../../js/" + pattern)
		for _, path := range paths {
			source, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			sum.Write(source)
		}
	}
	if bundle, _ := embedded.ReadFile("static/app.js"); !bytes.Contains(bundle, hex.AppendEncode(nil, sum.Sum(nil))) {
		t.Fatal("static/app.js is older than its sources: run `npm ci && npm run build` in js/")
	}
}

func TestHandler(t *testing.T) {
	for _, c := range []struct {
		method, path string
		status       int
	}{
		{"GET", "/", http.StatusOK},
		{"HEAD", "/app.js", http.StatusOK},
		{"GET", "/web.go", http.StatusNotFound},
		{"POST", "/", http.StatusMethodNotAllowed},
	} {
		w := httptest.NewRecorder()
		Handler().ServeHTTP(w, httptest.NewRequest(c.method, c.path, nil))
		if w.Code != c.status || w.Code == http.StatusOK && w.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%s %s: %d %v", c.method, c.path, w.Code, w.Header())
		}
	}
}

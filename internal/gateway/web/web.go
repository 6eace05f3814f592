// Package web holds the page on which a browser checks the registry's proofs for itself, and an owner claims, edits and transfers.
// The page takes a key only if it is a file, or comes from the loopback interface: see docs/page.md.
//
// static/app.js is built from js/ by `npm run build`, and committed so that building ark needs only Go.
package web

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
)

//go:embed static
var embedded embed.FS

// policy lets the page run only its own files, and makes the browser refuse to turn any string into markup. It may connect
// anywhere, since only the seats' warrants say where their mirrors are.
const (
	commonPolicy = "default-src 'none'; connect-src http: https:; base-uri 'none'; form-action 'none'; " +
		"require-trusted-types-for 'script'; trusted-types 'none'; "
	policy = commonPolicy + "script-src 'self'; style-src 'self'; img-src 'self'; frame-ancestors 'none'"
)

// Handler serves the page and its assets. Mount it at "/", beside the HTTP API.
func Handler() http.Handler {
	static, _ := fs.Sub(embedded, "static") // fails only for a malformed path
	files := http.FileServerFS(static)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-cache")
		files.ServeHTTP(w, r)
	})
	return mux
}

// Settings are what a page that is kept as a file carries with it.
type Settings struct {
	Gateway       string   `json:"gateway"`        // the URL of the mirror that it asks
	Genesis       string   `json:"genesis"`        // the text of the genesis file
	HandedChanges [][]byte `json:"handed_changes"` // those that came with the genesis file
	RosterChanges [][]byte `json:"roster_changes"` // those that servers have shown
}

// File returns the page as one file that loads no code from anywhere, so that no server can change what it does.
func File(settings Settings) []byte {
	encoded, _ := json.Marshal(settings) // cannot fail, and escapes every "<"
	script, style := asset("app.js"), asset("style.css")
	own := fmt.Sprintf("%sscript-src %s; style-src %s; img-src data:", commonPolicy, allow(script), allow(style))
	return []byte(strings.NewReplacer(
		`<title>`, `<meta http-equiv="Content-Security-Policy" content="`+own+`"><title>`,
		`<link rel="stylesheet" href="style.css">`, `<style>`+style+`</style>`,
		`<script type="module" src="app.js">`, `<script type="application/json" id="settings">`+string(encoded)+`</script><script type="module">`+script,
		`icon.svg`, "data:image/svg+xml;base64,"+base64.StdEncoding.EncodeToString([]byte(asset("icon.svg"))),
	).Replace(asset("index.html")))
}

func asset(name string) string {
	text, _ := embedded.ReadFile("static/" + name)
	return string(text)
}

// allow returns the words by which a policy lets in one inline script or style.
func allow(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

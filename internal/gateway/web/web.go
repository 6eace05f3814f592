// Package web holds the page on which a browser checks the registry's proofs for itself.
package web

import (
	"io"
	"net/http"
)

// Handler serves the page and its assets. Mount it at "/", beside the HTTP API.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, "<!doctype html><title>.ark</title>")
	})
}

package httpapi

import (
	"net/http"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
)

// allowForDraw returns how much longer than usual a request may wait, because it is a claim for a draw. It keeps the connection open for that long.
func (a *api) allowForDraw(w http.ResponseWriter, r *http.Request) time.Duration {
	if r.URL.Path != "/v1/claims" {
		return 0
	}
	wait := a.client.Verifier().Roster().Rules.DrawWait(time.Now())
	if conn, gated := r.Context().Value(connKey{}).(*admit.Conn); gated && wait > 0 {
		// Errors are ignored. At worst the reply is lost, and the caller then posts the envelope again.
		conn.Begin(writePatience + wait + toSend)
		http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout + wait))
	}
	return wait
}

// Unwrap lets an http.ResponseController reach the connection.
func (w *billedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
func (w boundWriter) Unwrap() http.ResponseWriter   { return w.ResponseWriter }

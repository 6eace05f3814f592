package browse

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"html/template"
	"io"
	"net/http"
	"time"

	"github.com/ark-registry/ark/internal/gateway/dane"
)

// An explanation is what a reader is told of one kind of refusal.
type explanation struct {
	kind         error
	What, Advice string
}

// explanations are tried in turn. The last one stands for any other error.
var explanations = []explanation{
	{dane.ErrWrongKey, "The server is not the one that the name's owner has named, so it may be an impostor.",
		`Try another network, or tell the owner. An owner who has changed the server's key must publish it with "ark pin".`},
	{dane.ErrNoProof, "The name could not be checked just now.",
		`Check your connection, and try again. "ark status" shows whether the registry is answering.`},
	{dane.ErrUnsigned, "The name's owner keeps its records on other servers, and nothing proves that their answer is true.",
		"The owner must sign that zone with DNSSEC, and publish its DS record. If it is signed, somebody may be tampering with your network."},
	{dane.ErrUnowned, "Nobody owns this name, or the name that it leads to.", "Check the spelling."},
	{dane.ErrNoAddress, "The name has an owner, but there is no site at this address.", "Check the spelling."},
	{dane.ErrNoPin, "The name's owner has published no key for this site, so its server cannot be told from an impostor.",
		`The owner can publish one with "ark pin".`},
	{errPrivate, "The name leads into your own machine or network, which a stranger's page must not read.",
		`If the server is yours, start the proxy with "ark browse --allow ADDRESS".`},
	{errUnreachable, "The site's server does not answer.", "Try again later."},
	{nil, "The site could not be found.", "Try again later, or tell its owner."},
}

var refusalPage = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<title>Refused: {{.Host}}</title>
<style>
:root { color-scheme: light dark; font: 1.1rem/1.5 system-ui, sans-serif }
body { max-width: 38rem; margin: 4rem auto; padding: 0 1rem; overflow-wrap: anywhere }
small { opacity: .7 }
</style>
<h1>{{.Host}} was not opened</h1>
<p>{{.What}} Nothing that you sent has been passed on.</p>
<p>{{.Advice}}</p>
<p><small>This page comes from ark browse, on your own machine. The cause: {{.Cause}}.</small></p>
`))

// refuse answers a browser's request with a page that says why the site was refused. A certificate warning would
// explain nothing, and could be clicked through.
//
// The page has the site's origin, and its cause may quote a stranger, so it is not allowed to run or load anything.
func refuse(browser *tls.Conn, host string, cause error) {
	const maxRequest = 1 << 20
	defer browser.Close()
	browser.SetDeadline(time.Now().Add(linger)) // A browser may connect ahead of need, and the refusal would grow stale.
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(browser, maxRequest)))
	if err != nil {
		return
	}
	var page bytes.Buffer
	refusalPage.Execute(&page, struct {
		explanation
		Host, Cause string
	}{explain(cause), host, cause.Error()})
	response := http.Response{
		StatusCode: http.StatusBadGateway, ProtoMajor: 1, ProtoMinor: 1, Request: request, Close: true,
		ContentLength: int64(page.Len()), Body: io.NopCloser(&page),
		Header: http.Header{
			"Content-Type":            {"text/html; charset=utf-8"},
			"Cache-Control":           {"no-store"},
			"Content-Security-Policy": {"default-src 'none'; style-src 'unsafe-inline'"},
		},
	}
	if response.Write(browser) == nil && browser.CloseWrite() == nil {
		io.Copy(io.Discard, browser) // To close with an upload unread would reset the connection, and lose the page.
	}
}

func explain(cause error) (e explanation) {
	for _, e = range explanations {
		if errors.Is(cause, e.kind) {
			break
		}
	}
	return e
}

package web_test

import (
	"net/http"
	"sync/atomic"
	"testing"
)

func TestTheCertificateIsOfferedThoughTheNameCannotBeReadAfterwards(t *testing.T) {
	var isCutOff atomic.Bool
	o := newPageOwner(t, "/v1/", func(api http.Handler, w http.ResponseWriter, r *http.Request) {
		if isCutOff.Load() && r.URL.Path != "/v1/records" {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		isCutOff.CompareAndSwap(false, r.URL.Path == "/v1/records")
		api.ServeHTTP(w, r)
	})
	o.fill("wanted", "shop")
	o.click("#claim")
	o.outcome("Saved.*version 1")
	o.click("#switch-view")
	o.fill("data", "www A 192.0.2.1\n")
	o.agree("#review-edit", "www")
	o.expect("#outcome", "Check who holds the name now")
	o.click("#waiting button")
	o.outcome("Not checked.*certified as version 2.*Save the certificate")
}

package web_test

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

func TestAMirrorCannotHideThatALineIsNotServed(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil {
		dnstest.Lacks(t, "chromium")
	}
	o := newPageOwner(t, "/v1/advice", func(_ http.Handler, w http.ResponseWriter, _ *http.Request) {
		w.Write(quote(map[string]any{"warnings": []string{}}))
	})
	o.fill("wanted", "shop")
	o.click("#claim")
	o.outcome("Saved")
	o.click("#switch-view")
	o.fill("data", "@ SSHFP one two three\n")
	o.click("#review-edit")
	o.expect("#review[open]", "SSHFP")
	if review := o.eval(`review.textContent`); !strings.Contains(review, "Not served by DNS") {
		t.Errorf("the review has no warning: %s", review)
	}
}

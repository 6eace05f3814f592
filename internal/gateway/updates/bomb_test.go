package updates

import (
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

func TestABombOfPointersIsNotUnpacked(t *testing.T) {
	addr, _ := newWorld(t).serve(Config{})
	dnstest.ExpectBombsGoUnread(t, addr)
}

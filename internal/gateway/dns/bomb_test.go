package dns

import (
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

func TestABombOfPointersIsNotUnpacked(t *testing.T) {
	dnstest.ExpectBombsGoUnread(t, start(t, Config{Client: new(fake)}))
}

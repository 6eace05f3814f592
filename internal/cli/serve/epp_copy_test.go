package serve

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/roster"
)

func TestAnEPPGatewayOfARealRegistryNeedsASecondDirectory(t *testing.T) {
	local := roster.Operator{Addrs: []string{"127.0.0.1:7400"}}
	for _, addr := range []string{"192.0.2.1:7400", "10.0.0.1:7400", "operator.example:7400"} {
		operators := []roster.Operator{local, {Addrs: []string{addr}}}
		if _, err := eppCopyDir("", "epp", operators); err == nil || !strings.Contains(err.Error(), "--copy") {
			t.Errorf("with an operator at %s, one disk will do: %v", addr, err)
		}
		if dir, err := eppCopyDir("second", "epp", operators); dir != "second" {
			t.Error(dir, err)
		}
	}
	if dir, err := eppCopyDir("", "epp/", []roster.Operator{local}); !strings.HasSuffix(dir, "epp.copy") {
		t.Error(dir, err)
	}
}

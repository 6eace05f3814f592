package compose_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
)

// The $INCLUDE line is the 101st entry, so it counts only once another has gone.
var hiddenInclude = []byte("@ NS a.example.net.\n@ NS b.example.net.\n" + strings.Repeat("$TTL 300\n", 98) + "$INCLUDE backdoor.ark 1\n")

func TestAnIncludeThatDoesNotCountIsAbsorbedToo(t *testing.T) {
	if data, err := compose.Absorbed(hiddenInclude, zone.Serve("shop.ark", hiddenInclude, nil)); err != nil || bytes.Contains(data, []byte("backdoor")) {
		t.Errorf("the data is %q, and the error %v", data, err)
	}
}

func TestNoEditOfRecordsAppointsAManager(t *testing.T) {
	if _, err := compose.Rewrite("shop.ark", hiddenInclude, nil); err == nil {
		t.Error("a rewrite brings the line into force")
	}
	if _, err := compose.Remove("shop.ark", hiddenInclude, "@ NS"); err == nil {
		t.Error("a removal brings the line into force")
	}
}

func TestARemovalBringsNoRecordBeyondTheLimitIntoForce(t *testing.T) {
	data := bytes.Replace(hiddenInclude, []byte("$INCLUDE backdoor.ark 1"), []byte("@ NS backdoor.example.net."), 1)
	if _, err := compose.Remove("shop.ark", data, "@ NS a.example.net."); err == nil {
		t.Error("the record comes into force")
	}
}

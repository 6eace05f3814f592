package read

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

func TestWatchReportsTheTheftOfAManagerOrOfANameServer(t *testing.T) {
	u := clitest.NewUser(t)
	c, key, thief := u.Cluster.Client(), record.GenerateKey(), record.GenerateKey()
	claim := func(name, data string) *record.Record {
		return clitest.Must(c.Claim(t.Context(), name, record.Sole(key.Public()), []byte(data), key)).Certified.Record
	}
	host := claim("host", "ns A 192.0.2.53\n")
	plan := claim("plan", "sub NS ns.host.ark.\n")
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "appoint", "shop", "plan")
	if output := u.WatchOnce("shop"); strings.Contains(output, "plan.ark version") {
		t.Errorf("nothing has changed:\n%s", output)
	}

	stolen := clitest.Must(c.Transfer(t.Context(), plan, record.Sole(thief.Public()), key)).Certified.Record
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	output := &clitest.TriggeredOutput{Text: "watching"}
	output.Act = func() {
		output.Text, output.Act = "192.0.2.67", stop
		clitest.Must(c.Set(ctx, stolen, append(plan.Data[:len(plan.Data):len(plan.Data)], "evil A 192.0.2.66\n"...), thief))
		time.AfterFunc(0, func() { _, _ = c.Set(ctx, host, []byte("ns A 192.0.2.67\n"), key) })
	}
	clitest.Must(0, u.Run(ctx, output, "watch", "shop", "--every", "100ms"))
	for _, want := range []string{"plan.ark version 2: transferred", "evil A 192.0.2.66", "host.ark version 2", "serves"} {
		if !strings.Contains(output.String(), want) {
			t.Errorf("the watch does not say %q:\n%s", want, output)
		}
	}
}

package read

import (
	"context"
	"fmt"
	"strings"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

// A servedView is what gateways serve for a name that has an $INCLUDE line or a lapsed name server.
type servedView struct {
	*zone.View
	Manager *shell.OwnerView `json:"manager,omitempty"`
	Warning string           `json:"warning,omitempty"`
}

// viewServed returns the view of a name that has an $INCLUDE line or a lapsed name server, and nil for any other. If a
// name that it refers to cannot be proven, the view has only a warning. The owner must still be able to read her own
// record, and a manager could make a history too long to read in time.
func (a *App) viewServed(ctx context.Context, c *client.Client, result *client.Result) *servedView {
	if result.Record == nil || !result.Fresh {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	served, err := zone.NewReader(c).Serve(ctx, result.Record)
	if err != nil {
		return &servedView{Warning: "unknown, since " + err.Error()}
	}
	view := &servedView{View: new(served.View())}
	switch inclusion := served.Inclusion; {
	case inclusion == nil && len(served.Lapsed) == 0:
		return nil
	case inclusion == nil:
	case inclusion.InForce:
		view.Manager = &shell.OwnerView{Owner: inclusion.Record.Owner}
	default:
		view.Warning = inclusion.WhyInert()
	}
	return view
}

func (a *App) printServed(view *servedView) {
	switch {
	case view == nil:
		return
	case view.View == nil:
		a.Field("served", view.Warning)
		return
	case view.Manager == nil:
		a.Field("manager", view.Warning)
	default:
		a.Field("manager", fmt.Sprintf("%s\nwho owns %s, at version %d", a.DescribeOwner(&view.Manager.Owner), view.Include.Name, view.Include.Version))
		a.Field("served", strings.Join(view.Lines(), "\n"))
		a.Field("not served", strings.Join(view.Include.LeftOut, "\n"))
	}
	for _, host := range view.Lapsed {
		a.Field("not served", zone.WhyLapsed(host))
	}
}

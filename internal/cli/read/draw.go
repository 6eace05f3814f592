package read

import (
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
)

const whatALotProves = "This proves that a quorum of operators signed this lot with this winner.\n" +
	"It does not show which claims were in the draw, how the lot was made from them, or who owns the name now."

// verifyDraw ranks a claim that has lost against the winner. It needs no network.
func (a *App) verifyDraw(paths []string) error {
	if len(paths) > 1 {
		return exit.Errorf(exit.Usage, "--draw takes one file")
	}
	v, err := a.Verifier()
	if err != nil {
		return err
	}
	loser, winner, err := certfile.ReadLost(v, paths[0])
	if err != nil {
		return err
	}
	view, draw := shell.ViewCertificate(v, winner, ""), shell.ViewDraw(winner, loser)
	if draw == nil {
		return exit.Errorf(exit.Invalid, "the certificate in %s states no lot, or is not of a rival of the claim", paths[0])
	}
	a.Report(map[string]any{"winner": view, "draw": draw, "warning": whatALotProves}, func() {
		a.Printf("Drawn: this record won %s version %d.", view.Record.Name, view.Record.Version)
		a.PrintCertificate(view)
		a.Field("draw", draw)
		a.Printf("%s", whatALotProves)
	})
	return nil
}

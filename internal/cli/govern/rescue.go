package govern

import (
	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/files"
)

func (a *App) RescueCommand() *cobra.Command {
	return shell.Group("rescue", "Restart a registry that has lost five disks", `When too many operators have lost their disks at once, nothing more can be certified. Nine offline
keys can then restart the registry, under the same id, from its newest certified checkpoint and the
writes that the surviving disks prove. Each party runs halt, plan, sign and apply, in this order.
docs/recovery.md has the whole procedure.`,
		a.rescueHaltCommand(), a.rescuePlanCommand(), a.rescueSignCommand(), a.rescueApplyCommand(), a.rescueCertificatesCommand())
}

const surveyFormat = "ark/survey/4"

// maxRescueFile bounds a survey or a plan. Each may hold all the writes in an operator's log.
const maxRescueFile = 2<<30 - 1

type surveyFile struct {
	Format string `json:"format"`
	Survey []byte `json:"survey"`
}

func readSurvey(path string) (*rescue.Survey, error) {
	var file surveyFile
	if err := files.ReadLargeJSON(path, &file, maxRescueFile); err != nil {
		return nil, err
	}
	if err := shell.CheckFormat(path, file.Format, surveyFormat); err != nil {
		return nil, err
	}
	survey := new(rescue.Survey)
	if err := codec.Decode(file.Survey, survey); err != nil {
		return nil, exit.Errorf(exit.Invalid, "%s: %w", path, err)
	}
	return survey, nil
}

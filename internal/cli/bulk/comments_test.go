package bulk

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestARowThatBeginsAsACommentDoesIsNotDroppedInSilence(t *testing.T) {
	u := clitest.NewUser(t)
	wantText(t, run(u, exit.Usage, "claim", "Order,Name\n# 1001,shop.ark\n1002,blog.ark\n", "--ignore", "Order"), "row 2", "# 1001")
	wantText(t, run(u, exit.OK, "claim", "# ours, so far\nOrder,Name\n# paid\n1002,blog.ark\n", "--ignore", "Order"), "4,blog.ark,saved,1")
}

package bulk_test

import (
	"github.com/ark-registry/ark/internal/cli"
	"github.com/ark-registry/ark/internal/cli/clitest"
)

func init() { clitest.Root = cli.Root }

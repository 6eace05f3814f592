// Package deploy holds the files that "ark operator install" puts on a machine. Releases ship the same ones, to be installed by hand.
package deploy

import _ "embed"

var (
	// OperatorConfig is the configuration of shard 0, with every setting explained.
	//go:embed operator.toml
	OperatorConfig string
	// OperatorUnit is systemd's template for an operator's shards.
	//go:embed ark-operator@.service
	OperatorUnit string
	// MirrorUnit is systemd's unit for a mirror.
	//go:embed ark-mirror.service
	MirrorUnit string
	// Users lists the units' users, for systemd-sysusers.
	//go:embed sysusers.conf
	Users string
)

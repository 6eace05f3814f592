//go:build !linux

package cli

func forbidCoreDumps() error { return nil }

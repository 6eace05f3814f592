//go:build !linux

package serve

func forbidCoreDumps() error { return nil }

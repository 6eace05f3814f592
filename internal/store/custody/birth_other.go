//go:build !linux

package custody

func birth(string) uint64 { return 0 }

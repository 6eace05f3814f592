//go:build !linux

package headroom

func adviseHugePages([]byte) {}

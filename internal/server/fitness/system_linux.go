package fitness

import (
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Memory returns how many bytes this machine has, or this process's control group if that has fewer. It is 0 if unknown.
func Memory() uint64 {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return 0
	}
	bytes := uint64(info.Totalram) * uint64(info.Unit)
	groups, _ := os.ReadFile("/proc/self/cgroup")
	_, own, _ := strings.Cut(string(groups), "0::")
	for group := path.Join("/", strings.TrimSpace(own)); ; group = path.Dir(group) {
		text, _ := os.ReadFile(path.Join("/sys/fs/cgroup", group, "memory.max"))
		if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			bytes = min(bytes, limit)
		}
		if group == "/" {
			return bytes
		}
	}
}

// fileSystem returns the room that is left where a directory is, and a number for that file system. Both are 0 if unknown.
func fileSystem(dir string) (free, device uint64) {
	var fs unix.Statfs_t
	var file unix.Stat_t
	if unix.Statfs(dir, &fs) != nil || unix.Stat(dir, &file) != nil {
		return 0, 0
	}
	return max(1, fs.Bavail*uint64(fs.Bsize)), uint64(file.Dev)
}

package ledger

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/tree"
)

// This file is how a ledger tells its own files from whatever else lies in its directories.

// IsFile reports whether a name is exactly that of one of a ledger's files, finished or not.
func IsFile(name string) bool {
	_, isOfBase := baseOfFile(name)
	return isOfBase || isOfLog(disk.Finished(name)) || tree.IsImage(name) || floorOfFile(name) > 0 ||
		slices.Contains([]string{headFile, spareFormat.Kind, historyFile, archivedFile}, disk.Finished(name))
}

// isOfLog reports whether a file holds pages, or a table.
func isOfLog(name string) bool { return startOfFile(name) >= 0 || isTable(name) }

// startOfFile returns the position at which a file of pages begins, or -1 for any other file.
func startOfFile(name string) int64 {
	start, _ := strconv.ParseInt(strings.TrimPrefix(name, laterFiles), 10, 62)
	if pieceAt(start).name != name {
		return -1
	}
	return start
}

// tableFile matches a table's name even if its checksum is wrong.
var tableFile = regexp.MustCompile(`^` + tableFiles + `\d+-\d+-\d+-[0-9a-f]{64}-[0-9a-f]{8}$`)

func isTable(name string) bool { return tableFile.MatchString(disk.Finished(name)) }

// baseOfFile returns the cut of the base that a file is a part of, if it is of any.
func baseOfFile(name string) (cut uint64, ok bool) {
	if _, err := fmt.Sscanf(name, baseFiles+"%d-", &cut); err != nil {
		return 0, false
	}
	rest, found := strings.CutPrefix(name, dirOfBase(nil, cut).prefix)
	return cut, found && (isOfLog("ledger-"+rest) || disk.Finished("ledger-"+rest) == baseHead.Kind)
}

// floorOfFile returns the floor that a file shows, or 0.
func floorOfFile(name string) uint64 {
	if page, _ := strconv.ParseUint(strings.TrimPrefix(name, floorFiles), 10, 64); name == fmt.Sprint(floorFiles, page) {
		return page
	}
	return 0
}

#!/usr/bin/env bash
# try.sh ARKLAB WORKLOAD RULES runs one of the shortened workloads here without some of the reader's rules, and prints one line: of the last
# phase, the lookups' median, p99 and refusals, and the p99 of victims, of newcomers and of readers whom no thief delays; then the clients' MB/s.
set -uo pipefail
here=$(dirname "$0")
ARK_WITHOUT=$3 timeout 90 "$1" bench "$here/$2.json" --scale 0.02 --mirrors 13 --wan "$here/../../wan.json" --procs 2 2>&1 | awk -v name="$2 $3" '
	$2 == "lookup" && $3 ~ /^[0-9]+$/ { all = $7 " " $8 " " $5 }
	$2 == "victim_lookup" { victims = $8 }
	$2 == "one-shot" && $3 == "lookup" { newcomers = $9 }
	$2 == "undelayed" && $3 == "lookup" { undelayed = $9 }
	/^wire MB/ { bytes = $NF }
	/^violations/ { violations = $2 }
	END { print name, all, "v", victims, "n", newcomers, "u", undelayed, "MB", bytes, "bad", violations }'

#!/usr/bin/env bash
# Prints the processor time of one lookup among a million names, at a mirror and at its readers: first with 13 busy readers, and then with
# 1,000 light ones, whose handshakes count too. It needs Linux, and takes a little over a minute.
#
#     workloads/lookup-cost.sh bin/arklab [flags for "arklab up", such as --shards 4]
set -euo pipefail

arklab=$(realpath "$1")
shift
work=$(mktemp -d)
trap 'kill "$lab"; wait "$lab" || true; rm -r "$work"' EXIT

# workload NAME CLIENTS LOOKUPS_A_SECOND SECONDS
workload() {
	printf '{"name": "cost", "seed": 1, "preload_names": 1000000, "record_bytes": {"min": 60, "max": 200}, "clients": %d,
		"phases": [{"seconds": %d, "lookups_per_s": %d, "absent_share": 0.2, "lookup_zipf": 0.9}]}' "$2" "$4" "$3" >"$work/$1.json"
}

ticks() { awk '{print $14 + $15}' "/proc/$mirror/stat"; }

# measure NAME CLIENTS LOOKUPS_A_SECOND SECONDS
measure() {
	workload "$@"
	local before
	before=$(ticks)
	"$arklab" bench "$work/$1.json" --genesis "$work/lab/genesis.json" --one-mirror >"$work/$1.txt" 2>&1
	awk -v name="$1" -v rate="$3" -v seconds="$4" -v ticks=$(($(ticks) - before)) -v hertz="$(getconf CLK_TCK)" '
		$1 == 1 && $2 == "lookup" { refused = $5; p99 = $8 }
		/^cores busy/ { readers = $NF }
		END { printf "%s: mirror %.1f µs, readers %.1f µs, p99 %s ms, %d refused\n", name, 1e6 * ticks / hertz / rate / seconds, 1e6 * readers / rate, p99, refused }
	' "$work/$1.txt"
}

workload names 13 1 1
"$arklab" up "$work/names.json" --dir "$work/lab" --mirrors 1 --trusted 0.0.0.0/0 "$@" >"$work/up.txt" 2>&1 &
lab=$!
until grep -qs 'operators are ready' "$work/up.txt"; do
	kill -0 "$lab" || { cat "$work/up.txt" >&2; exit 1; }
	sleep 0.2
done
mirror=$(pgrep -P "$lab" -f 'arklab mirror')

# The first touch of the mirror's heap is dear, and happens only once.
measure warm-up 13 60000 4 >/dev/null
measure busy 13 20000 15
measure light 1000 4000 15

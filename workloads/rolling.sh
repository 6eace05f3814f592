#!/usr/bin/env bash
# Times claims while all 13 operators restart in turn, as in an upgrade, with world-wide delays and a light load. It needs arklab on the PATH.
#
#   workloads/rolling.sh DIR [SEATS...]
#
# The first phase has no restart, and the second has one every four seconds. By default they follow the seats, so each one stops the leader.
# DIR must be new, and keeps the logs and the report.
set -euo pipefail
wan=$(realpath "$(dirname "$0")/../wan.json")
mkdir "$1" && cd "$1"
shift
(($#)) || set -- {0..12}
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT

load='"fresh_claims_per_s": 50, "updates_per_s": 50, "lookups_per_s": 500, "absent_share": 0.2, "lookup_zipf": 0.9, "write_zipf": 0.6'
cat >rolling.json <<END
{"name": "rolling", "seed": $RANDOM, "preload_names": 10000, "record_bytes": {"min": 60, "max": 200}, "clients": 13,
 "phases": [{"seconds": 10, $load}, {"seconds": $((4 * $# + 1)), $load}]}
END
arklab genesis rolling.json --hosts 127.0.0.1 --preload-cache cache

start() {
	arklab node rolling.json --seat "$1" --dir "data-$1" --wan "$wan" --trusted 127.0.0.0/8 "${@:2}" >"$1.json" 2>>"$1.log" &
	pid[$1]=$!
}
await() { timeout 60 sh -c "until grep -qs '\"state\":\"live\"' $1.json; do sleep 0.1; done"; }

for seat in {0..12}; do start "$seat" --init --preload-cache cache; done
for seat in {0..12}; do await "$seat"; done
arklab bench rolling.json --genesis genesis.json --wan "$wan" --start-at $((EPOCHSECONDS + 6)) --report report.json &
bench=$!
sleep 16
for seat; do
	sleep 4 &
	turn=$!
	kill "${pid[seat]}"
	wait "${pid[seat]}"
	rm "$seat.json"
	start "$seat"
	await "$seat"
	wait $turn
done
wait $bench

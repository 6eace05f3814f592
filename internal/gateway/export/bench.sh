#!/usr/bin/env bash
# Times `ark zone`, and a signed full transfer from `ark zone serve`, against 13 operators on this machine. A million names need 2 GB of
# disk. Each argument is an ark program, and they take turns.
#
#   go build -o bin/ ./cmd/ark ./cmd/arklab
#   NAMES=1000000 ROUNDS=3 ARKLAB=bin/arklab internal/gateway/export/bench.sh bin/ark
set -euo pipefail
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT

echo "{\"name\": \"zone\", \"seed\": 1, \"preload_names\": ${NAMES:-1000000}, \"record_bytes\": {\"min\": 20, \"max\": 40},
	\"phases\": [{\"seconds\": 1}]}" >"$dir/workload.json"
"${ARKLAB:-arklab}" up "$dir/workload.json" --dir "$dir/lab" --trusted 0.0.0.0/0 >"$dir/lab.out" &
until grep -qs 'are ready' "$dir/lab.out"; do kill -0 $!; sleep 0.2; done
export ARK_GENESIS=$dir/lab/genesis.json ARK_HOME=$dir/home
key=hmac-sha256:ark:$(head -c 32 /dev/urandom | base64)
echo "$key" >"$dir/tsig.key"

for _ in $(seq "${ROUNDS:-3}"); do
	for ark in "$@"; do
		TIMEFORMAT="$ark export: %R s, with %U + %S s of processor"
		time "$ark" zone >"$dir/ark.zone"
		echo "  $(grep -vc '^;' "$dir/ark.zone") records, sum $(grep -v -e '^;' -e SOA "$dir/ark.zone" | cksum)"
	done
done
for ark in "$@"; do
	"$ark" zone serve --secondary 127.0.0.1 --tsig-key "$dir/tsig.key" --listen 127.0.0.1:5301 2>"$dir/primary.log" &
	until dig @127.0.0.1 -p 5301 -y "$key" +tries=1 +time=1 ark SOA | grep -q 'status: NOERROR'; do kill -0 $!; sleep 0.2; done
	for _ in $(seq "${ROUNDS:-3}"); do
		echo "$ark transfer:" $(dig @127.0.0.1 -p 5301 -y "$key" +noall +stats ark AXFR | grep -E 'Query time|XFR size|verify|failed')
	done
	kill $! && wait $! || true
done

#!/usr/bin/env bash
# Measures `ark dns` with dnsperf, against 13 operators and a mirror on this machine. There is no cache: every answer
# rests on a lookup of its own, proven fresh. Run it from the root of the repository.
#
#   NAMES=1000 DURATION=10 PORT=17400 internal/gateway/dns/bench.sh
set -euo pipefail
names=${NAMES:-1000} duration=${DURATION:-10} port=${PORT:-17400}
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT

go build -o "$dir/ark" ./cmd/ark
ark=("$dir/ark" --home "$dir/home")
"${ark[@]}" dev --port "$((port + 2))" --dns "127.0.0.1:$port" --http "127.0.0.1:$((port + 1))" >"$dir/dev.out" &
until grep -qs Ready "$dir/dev.out"; do kill -0 $!; sleep 0.2; done
"${ark[@]}" keygen >/dev/null
seq "$names" | xargs -P 8 -I{} "${ark[@]}" claim "name{}" '@ A 192.0.2.1' '@ MX 10 mail' 'www CNAME @' >/dev/null

# Each owned name's signature is made once. The absent names are too many to remember, so each denial takes a new one.
seq -f 'name%.0f.ark A' "$names" >"$dir/owned"
seq -f 'absent%.0f.ark A' 2000000 >"$dir/absent"
for queries in owned absent; do
	for dnssec in -e -D; do
		echo "== $queries names, $([ $dnssec = -D ] && echo with || echo without) the DO bit"
		dnsperf -s 127.0.0.1 -p "$port" -d "$dir/$queries" $dnssec -l "$duration" -c 16 -T 2 -q 2000 -b 4096 |
			grep -E 'Queries (lost|per second)|Response codes|Average Latency'
	done
done

#!/usr/bin/env bash
# Times a registrar's jobs against a new registry of 13 operators and three mirrors, for the table in docs/performance.md.
#
#     workloads/registrar.sh NAMES JOBS [flags of "arklab up"]
#
# JOBS is a pattern, such as 'writes|reads|manager|go|libraries|epp|gateways'. For world-wide delays, run it as root with --wan wan.json --network packets.
# It needs `make build`, and for the libraries `npm ci` in js.
set -euo pipefail

names=$1 jobs=$2
shift 2
root=$(cd "$(dirname "$0")/.." && pwd) work=$(mktemp -d) servers=()
trap 'kill "${servers[@]}" 2>/dev/null || true; wait; rm -rf "$work"' EXIT
export PATH=$root/bin:$PATH ARK_HOME=$work/home ARK_GENESIS=$work/lab/genesis.json

# await PATTERN LOG waits until the server that was started last has logged something, and fails if that ends first.
await() {
	until grep -qs "$1" "$2"; do
		kill -0 $! && sleep 0.1 || { cat "$2" >&2 && exit 1; }
	done
}

go -C "$root" test -c -o "$work/" ./internal/cli/bulk ./cmd/ark
arklab up --dir "$work/lab" --mirrors 3 "$@" >"$work/lab.log" 2>&1 & servers+=($!)
await ready "$work/lab.log"
sleep 1
read -ra inside < <(grep -m1 -o 'nsenter --target [0-9]* --net' "$work/lab.log" || echo env)

# The registrar runs a mirror of its own, for the index of keys and for JavaScript. All other jobs use the registry's servers.
if [[ reads =~ $jobs || libraries =~ $jobs ]]; then
	"${inside[@]}" ark mirror --listen 127.0.0.1:0 --http 127.0.0.1:0 >"$work/mirror.log" 2>&1 & servers+=($!)
	await API "$work/mirror.log"
	address() { grep -m1 "$1" "$work/mirror.log" | grep -o '127.0.0.1:[0-9]*'; }
	OWN_MIRROR=$(address starting) OWN_GATEWAY=http://$(address API)
	export OWN_MIRROR OWN_GATEWAY
fi
cd "$root/internal/cli/bulk"
"${inside[@]}" "$work/bulk.test" -test.run - -test.bench "Registrar/^($jobs)\$" -test.benchtime 1x -names "$names" | tr '\t' '\n'
if [[ epp =~ $jobs ]]; then
	"${inside[@]}" "$work/ark.test" -test.run - -test.bench EPP -test.benchtime 1x -epp-names "$names"
fi
if [[ gateways =~ $jobs ]]; then
	"${inside[@]}" "$work/ark.test" -test.run - -test.bench 'Readers|Updates' -test.benchtime 1x -epp-names "$names"
fi

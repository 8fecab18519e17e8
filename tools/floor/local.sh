#!/bin/sh
# Runs the floor on this machine, at the rates of `drover-lab bench grow`.
# Usage: tools/floor/local.sh [NODES [WRITES [READS [SECONDS]]]]
# The logs go under $TMPDIR, which should be on the disk that bench will use.
set -eu
nodes=${1:-6} writes=${2:-50000} reads=${3:-187500} seconds=${4:-20}
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
(cd "$(dirname "$0")" && go build -o "$dir/floor" .)
sync # Or the kernel may write back an earlier build in the middle of the run.
first=${FLOOR_PORT:-17000}
addrs=$(seq -f '127.0.0.1:%g' "$first" $((first + nodes - 1)) | paste -sd, -)
for id in $(seq 0 $((nodes - 1))); do
	"$dir/floor" node -id "$id" -nodes "$addrs" -dir "$dir" -for $((seconds + 4))s >/dev/null &
done
sleep 1
"$dir/floor" load -nodes "$addrs" -writes "$writes" -reads "$reads" -for "${seconds}s"
wait

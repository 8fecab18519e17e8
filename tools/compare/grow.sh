#!/usr/bin/env bash
# Measures `bench grow` in the checkout that is the current directory, and prints
# one last line of figures. The checkout may be of this commit or of 054a3ef, and both are
# measured over the same windows. Needs jq.
#
#     grow.sh build
#     grow.sh run [FLAGS OF drover-lab bench grow]
#
# `build` changes a checkout of 054a3ef: it gives its benchmark this commit's
# windows.go. The nodes, the client and the load stay as they were.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)

program=drover-lab
[[ -d cmd/$program ]] || program=drover # 054a3ef has only one program.

build() {
	if [[ -d internal/bench && ! -e internal/bench/windows.go ]]; then
		patch -p1 <"$here/054a3ef.patch"
		sed 's|/internal/testing/|/internal/|' "$here/../../internal/testing/bench/windows.go" >internal/bench/windows.go
	fi
	go build -o "$program" "./cmd/$program"
}

run() {
	local status=0 flags=(--short --before 2m --patience 3m)
	if [[ $("./$program" bench grow --help) == *--report-only* ]]; then
		flags+=(--report-only)
	fi
	if [[ $("./$program" bench grow --help) == *--load-cores* ]]; then
		flags+=(--load-cores 0) # Older commits share all cores with their load.
	fi
	dir=$(mktemp -d "${TMPDIR:-/tmp}/drover-grow-XXXXXX")
	sync # 054a3ef does not do this itself.
	"./$program" bench grow --dir "$dir/run" "${flags[@]}" "$@" >"$dir/report.txt" || status=$?
	sed '$d' "$dir/report.txt"
	tail -n 1 "$dir/report.txt" >"$dir/report.json"
	jq -r '{
		write_p99_first_30s: .cold_start.write_p99_ms,
		write_p99_before: .before.write_p99_ms,
		write_p99_during: .during.write_p99_ms,
		write_p99_until_even: .until_even.write_p99_ms,
		write_p999_during: .during.write_p999_ms,
		worst_10s: .during.worst_10s_write_p99_ms,
		hot_p99_during: .during.hot_write_p99_ms,
		read_p99_before: .before.read_p99_ms,
		read_p99_during: .during.read_p99_ms,
		lag_p99_during: .during.lag_p99_ms,
		stall_ms: .during.longest_stall_ms,
		cpu_us: .cpu_us_per_request,
		even, seconds_to_even, moves, failed, violations,
		bare_sync_ms: .slow_seconds.longest_bare_sync_ms
	} | to_entries | map("\(.key)=\(.value)") | join(" ")' "$dir/report.json"
	return $status
}

case ${1:-} in
build | run) "$@" ;;
*) echo "usage: $0 build | run [FLAGS]" >&2 && exit 2 ;;
esac

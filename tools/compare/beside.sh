#!/usr/bin/env bash
# Times `bench grow` of two builds in turns, three times each, and prints each run's figures. It wants the machine to itself.
# It fails on a wrong answer, or if every run of NEW took a quarter more CPU for a request than any of OLD. Other figures are for reading.
#
#     beside.sh OLD-DROVER-LAB NEW-DROVER-LAB [FLAGS OF drover-lab bench grow]
set -euo pipefail
[ $# -ge 2 ] || { echo "usage: $0 OLD-DROVER-LAB NEW-DROVER-LAB [FLAG]..." >&2; exit 2; }
old=$1 new=$2
shift 2
dir=$(mktemp -d "${TMPDIR:-/tmp}/drover-beside-XXXXXX")

for seed in 1 2 3; do
	for side in old new; do
		"${!side}" bench grow --short --report-only --json --seed $seed --dir "$dir/run" "$@" >>"$dir/$side.json"
		rm -r "$dir/run"
		jq -rs --arg run "$side, seed $seed:" '.[-1] | {
			cpu_us: .cpu_us_per_request,
			write_p99_before: .before.write_p99_ms,
			write_p99_during: .during.write_p99_ms,
			read_p99_before: .before.read_p99_ms,
			read_p99_during: .during.read_p99_ms,
			even, seconds_to_even, moves, failed, violations
		} | to_entries | [$run] + map("\(.key)=\(.value)") | join(" ")' "$dir/$side.json"
	done
done

jq -en --slurpfile old "$dir/old.json" --slurpfile new "$dir/new.json" '
	($new | map(.cpu_us_per_request) | min) / ($old | map(.cpu_us_per_request) | max) <= 1.25' >/dev/null ||
	{ echo "The new build takes over a quarter more CPU for a request. The reports are in $dir." >&2; exit 1; }
rm -r "$dir"

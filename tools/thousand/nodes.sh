#!/bin/bash
# Runs many nodes on one machine, for the run `thousand` of docs/internals/many-machines.md. It needs `drover` on the PATH.
#
#   nodes.sh start DIR HOST JOIN COUNT [FLAG...]   start COUNT more nodes, on HOST's ports from 7400 up
#   nodes.sh kill-planner DIR HOST JOIN MOVES      once MOVES more moves are done, kill and restart the planner if it is here
#   nodes.sh stop DIR                              kill all nodes that were started in DIR
set -eu

# launch PORT starts the node of that port, with the flags that it was first given.
launch() {
	local flags
	mapfile -t flags <"$dir/$1.flags"
	setsid drover node --dir "$dir/$1" "${flags[@]}" >>"$dir/$1.log" 2>&1 </dev/null &
	echo $! >"$dir/$1.pid"
}

start() {
	local host=$1 join=$2 count=$3 port=7400
	shift 3
	mkdir -p "$dir"
	for ((; count > 0; port++)); do
		[ -e "$dir/$port.flags" ] && continue
		printf '%s\n' --listen "$host:$port" --join "$join" --resp= --http= --insecure "$@" >"$dir/$port.flags"
		launch $port
		count=$((count - 1))
	done
}

# look JOIN sets moves to how many are done, and planner to its address. Both are empty without a planner.
look() {
	local status id
	status=$(drover status --json --addr "$1" | tr -d ' \n')
	id=$(grep -o '"planner":[1-9][0-9]*' <<<"$status" | cut -d: -f2)
	planner=$(grep -o "{\"id\":$id,\"addr\":\"[^\"]*" <<<"$status" | cut -d'"' -f6)
	moves=${planner:+$(grep -o '"done":[0-9]*' <<<"$status" | cut -d: -f2)}
}

# Every machine runs this. Only one that had the planner well before the time acts, so its successor is spared.
kill_planner() {
	local host=$1 join=$2 due=$3 first='' victim='' moves planner
	while look "$join"; [ -e "$dir/7400.pid" ]; do # Until this machine's nodes are stopped.
		if [ -n "$moves" ]; then
			moves=$((moves - ${first:=$moves}))
			((moves >= due)) && break
			((moves < due * 9 / 10)) && victim=$planner
		fi
		if [ "${victim%:*}" = "$host" ]; then sleep 0.5; else sleep 10; fi
	done
	[ "$victim" = "$planner" ] && [ "${victim%:*}" = "$host" ] || return 0
	local port=${victim##*:} now
	now=$(date +%s)
	kill -9 "$(cat "$dir/$port.pid")"
	echo "$now $((now + 20)) kill the planner"
	sleep 10
	launch "$port"
}

stop() {
	local file
	for file in "$dir"/*.pid; do
		grep -qsF "${file%.pid}" "/proc/$(cat "$file")/cmdline" && kill -9 "$(cat "$file")"
		rm "$file"
	done
}

command=${1:-} dir=${2:-}
case $command in
start | kill-planner | stop) "${command/-/_}" "${@:3}" ;;
*) sed -n '2,6s/^# \?//p' "$0" >&2 && exit 2 ;;
esac

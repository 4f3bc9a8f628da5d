# What capped-links.sh and catch-up.sh share: their arguments, and the processes of a deployment on capped hosts.
# shellcheck shell=bash

# The namespaces, and every process in them, end with the script.
if [[ $$ != 1 ]]; then exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"; fi
# shellcheck source=scripts/capped-hosts.sh
source "$(dirname "$0")/capped-hosts.sh"
PATH=$(realpath "${1:?expected BIN_DIRECTORY}"):$PATH
output_directory=$(realpath -m "${2:?expected OUTPUT_DIRECTORY}")
mkdir -p "$output_directory"
deployment=$(mktemp -d)
declare -A process_ids=()
trap '{ kill -KILL "${process_ids[@]}" || true; wait; } 2>/dev/null; rm -rf "$deployment"' EXIT

# fetch_route NAME PATH prints a response of the instance's metrics listener.
fetch_route() { ip netns exec "$(get_field "$1" host)" curl -sf "http://$(get_field "$1" metricsAddress)$2"; }

start_instance() {
	local host processors=
	host=$(get_field "$1" host)
	if [[ $1 == node-* ]]; then processors=${REPLICA_PROCESSORS:-}; fi
	GOMAXPROCS=$processors ip netns exec "$host" arbiter "${1%-*}" --config "$deployment/hosts/$host/$1/config.toml" \
		>>"$output_directory/$1.log" 2>&1 &
	process_ids[$1]=$!
}

wait_until_ready() {
	local host address deadline=$((SECONDS + 60))
	host=$(get_field "$1" host)
	address=$(get_field "$1" metricsAddress)
	until ip netns exec "$host" curl -sf -o /dev/null "http://$address/readyz"; do
		if ((SECONDS > deadline)); then
			echo "$1 is not ready after 60 s" >&2
			exit 1
		fi
		sleep 0.01
	done
}

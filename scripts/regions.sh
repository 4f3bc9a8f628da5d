#!/usr/bin/env bash
# Runs one machine's part of a fault run whose five voters are on five machines, which need only a copy of this tree and
# of bin/. A sixth machine, the coordinator, has the archive, the clients and every other service. It records the
# history, restores the voters, and checks each promise. You slow and cut the network from outside.
#
#   scripts/regions.sh STEP [ARGUMENT...]
#
# On the workstation, before the tree is copied:
#   prepare                          builds the programs, and puts SeaweedFS into bin/
# On the coordinator:
#   start-coordinator HOSTS [FLAG...]  starts a new run. HOSTS lists the voters' machines, with commas. The flags go to
#                                    `arbiter-bench chaos`, such as --combined-attack and --round-trip 80ms
#   find-leader                      waits until the load runs, and prints the leader's host
#   begin-fault KIND                 records that the fault KIND begins now. Call it just before you inject that fault
#   end                              ends the load, waits for the check, and prints the report
# On each voter's machine:
#   start-voter HOST                 downloads the voter's files, and starts it
#   destroy-voter                    kills the voter at the same instant as the others, and deletes its data directory.
#                                    The coordinator then restores from the archive. Call it on all five at once
#   start-restored HOST              waits for the restored data directory, and starts the voter again
# On any machine:
#   stop                             kills what this script has started there
#
# COORDINATOR is that machine's host name. A run replaces RUN_DIRECTORY, and LOG_DIRECTORY gets the logs and the report.
# The coordinator serves the voters' keys to anyone, so use a private network. The machines connect to ports between
# 7430 and 16299. It needs Linux and curl.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/bin:$PATH

export RUN_DIRECTORY=${RUN_DIRECTORY:-/var/tmp/arbiter-run}
log_directory=${LOG_DIRECTORY:-$RUN_DIRECTORY/logs}
voter_directory=$RUN_DIRECTORY/voter
coordinator_port=7430
store_port=7431
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test AWS_EC2_METADATA_DISABLED=true AWS_CONFIG_FILE=/dev/null
export NO_PROXY='*' no_proxy='*'

exit_with_error() {
	echo "$0: $1" >&2
	exit 1
}

# call_coordinator PATH [CURL_FLAG...]
call_coordinator() { curl -sSf --connect-timeout 3 "${@:2}" "http://${COORDINATOR:?}:$coordinator_port/$1"; }

# wait_until COMMAND... repeats a command for up to nine minutes.
wait_until() {
	local deadline=$((SECONDS + 540))
	until "$@" 2>"$RUN_DIRECTORY/last-error"; do
		((SECONDS < deadline)) || exit_with_error "$* has not succeeded: $(cat "$RUN_DIRECTORY/last-error")"
		sleep 0.2
	done
}

# start_process NAME COMMAND... starts a process group that `scripts/machines.sh stop` ends.
start_process() {
	setsid "${@:2}" >>"$log_directory/$1.log" 2>&1 </dev/null &
	echo $! >>"$RUN_DIRECTORY/process-groups"
}

reset_machine() {
	scripts/machines.sh stop
	rm -rf "$voter_directory" "$RUN_DIRECTORY"/{store,work,status}
	mkdir -p "$voter_directory" "$RUN_DIRECTORY/store" "$log_directory"
}

# call_store PATH [CURL_FLAG...]
call_store() {
	curl -sSf --max-time 10 --aws-sigv4 aws:amz:us-east-1:s3 --user test:test \
		-H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:2}" "http://127.0.0.1:$store_port/$1"
}

create_bucket() { call_store archive -X PUT || true; call_store archive/probe -X PUT -d probe; }

start_coordinator() {
	reset_machine
	start_process store weed server -s3 -ip 127.0.0.1 -ip.bind 127.0.0.1 -s3.ip.bind 0.0.0.0 -dir "$RUN_DIRECTORY/store" \
		-s3.port $store_port -master.port $((store_port + 1)) -volume.port $((store_port + 2)) \
		-filer.port $((store_port + 3)) -s3.port.iceberg 0 -master.telemetry=false \
		-master.volumeSizeLimitMB 1024 -volume.max 64 -volume.minFreeSpace 0
	wait_until create_bucket
	# shellcheck disable=SC2016 # The inner shell expands these.
	start_process run bash -c '"${@:3}" >"$1"; echo $? >"$2"' bash "$log_directory/report.txt" "$RUN_DIRECTORY/status" \
		arbiter-bench --arbiter "$(command -v arbiter)" --work-dir "$RUN_DIRECTORY/work" chaos --replicas 5 \
		--voter-hosts "$1" --address "${COORDINATOR:?}:$coordinator_port" \
		--archive-url "s3://archive?endpoint=http://$COORDINATOR:$store_port&use_path_style=true&region=us-east-1" "${@:2}"
}

has_leader() {
	[[ ! -e $RUN_DIRECTORY/status ]] || exit_with_error "$(tail -n 5 "$log_directory"/{run.log,report.txt})" 2>&1
	call_coordinator leader
}

end_run() {
	call_coordinator end -X POST || true # A failed run has ended by itself.
	wait_until test -s "$RUN_DIRECTORY/status"
	for path in "$RUN_DIRECTORY"/work/*/data/*/output.log; do
		tail -n 2000 "$path" >"$log_directory/$(basename "$(dirname "$path")").log"
	done
	cat "$log_directory/report.txt"
	[[ $(<"$RUN_DIRECTORY/status") == 0 ]] || exit_with_error "$(tail -n 3 "$log_directory/run.log")"
}

# start_voter PATH DIRECTORY unpacks the coordinator's tar file into a directory, and starts the voter.
start_voter() {
	wait_until call_coordinator "$1" -o "$RUN_DIRECTORY/download.tar"
	mkdir -p "$2"
	tar -xmf "$RUN_DIRECTORY/download.tar" -C "$2"
	start_process voter arbiter node --config "$voter_directory/config.toml"
}

destroy_voter() {
	call_coordinator destruction -X POST || echo "this machine is cut off, so it does not wait for the others"
	scripts/machines.sh stop
	rm -r "$voter_directory/data"
}

case ${1:-} in
prepare)
	scripts/install-test-tools
	[[ -x bin/weed ]] || cp "$(command -v weed)" bin/
	go build -o bin/ ./cmd/arbiter ./cmd/arbiter-bench
	;;
start-coordinator) start_coordinator "${2:?expected HOSTS}" "${@:3}" ;;
find-leader) wait_until has_leader ;;
begin-fault) call_coordinator "faults/${2:?expected KIND}" -X POST ;;
end) end_run ;;
start-voter)
	reset_machine
	start_voter "voters/${2:?expected HOST}" "$voter_directory"
	;;
destroy-voter) destroy_voter ;;
start-restored) start_voter "restored/${2:?expected HOST}" "$voter_directory/data" ;;
stop) scripts/machines.sh stop ;;
*) exit_with_error "STEP is '${1:-}', expected one of those at the top of this file" ;;
esac

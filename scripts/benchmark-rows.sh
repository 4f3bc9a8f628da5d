# shellcheck shell=bash
# The functions of targets.sh and fleet-targets.sh, which source this file in the repository's root. It builds the programs,
# unless PROGRAM_DIRECTORY has them.
pattern=${1:-}
core_count=$(getconf _NPROCESSORS_ONLN)
temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT
reports=${REPORTS:-$temporary_directory}
mkdir -p "$reports"
if [[ -n ${PROGRAM_DIRECTORY:-} ]]; then
	cp "$PROGRAM_DIRECTORY"/{arbiter,arbiter-bench} "$temporary_directory"
else
	go build -o "$temporary_directory/" ./cmd/arbiter ./cmd/arbiter-bench
fi
export ARBITER_SEED=${SEED:-$RANDOM}
exit_status=0
row=
launcher=(env)

is_selected() { [[ (-n $pattern || $1 != long-*) && $1 =~ $pattern ]]; }

# run_row NAME ARGUMENT... runs arbiter-bench if NAME is selected.
run_row() {
	row=
	if ! is_selected "$1"; then return; fi
	echo "$1: arbiter-bench ${*:2}"
	if "${launcher[@]}" "$temporary_directory/arbiter-bench" --arbiter "${ARBITER:-$temporary_directory/arbiter}" "${@:2}" \
		>"$reports/$1.txt" 2>"$reports/$1.log"; then
		row=$1
	else
		echo "  FAILED: $(tail -n 1 "$reports/$1.log") $(head -n 1 "$reports/$1.txt")"
		exit_status=1
	fi
}

# read_field ROW FIELD prints a field of a finished row, or 0.
read_field() {
	awk -v field="$2" '$1 == field { value = $2 } END { print value == "" ? 0 : value }' "$reports/$1.txt" 2>/dev/null || echo 0
}

# check_field FIELD [OPERATOR EXPRESSION] prints a field of the last row, and its target if it has one.
check_field() {
	if [[ -z $row ]]; then return; fi
	awk -v field="$1" -v operator="${2:-}" "\$1 == field { value = \$2 } END {
		printf \"  %-40s %12s\", field, value == \"\" ? \"absent\" : value
		if (operator != \"\") printf \"  %s %-12.10g %s\", operator, ${3:-0}, (value != \"\" && value + 0 ${2:-==} ${3:-0}) ? \"ok\" : \"MISSED\"
		print \"\"
	}" "$reports/$row.txt"
}

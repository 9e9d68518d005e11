#!/usr/bin/env bash
# Runs the traces of traces.py, each on a fresh cluster: JSON lines on stdout, and a table of them
# on stderr at the end. Arguments are passed to traces.py.
#
#   scripts/trace-suite.sh >results.jsonl
#   TRACES="bank payroll" scripts/trace-suite.sh --seconds 10 --rate 60000
#
# MERIDIAN and LABEL are as for bench.sh.
set -uo pipefail
here=$(dirname "$0")
: "${TRACES:=$("$here/traces.py" list | cut -d' ' -f1)}"

dir=$(mktemp -d -t meridian-traces.XXXXXX)
trap 'rm -rf "$dir"' EXIT
status=0
for name in $TRACES; do
    echo "== $name" >&2
    "$here/traces.py" "$name" "$@" >"$dir/$name.jsonl" || exit
    "$here/bench.sh" trace --trace "$dir/$name.jsonl" | tee -a "$dir/results" || status=1
    rm "$dir/$name.jsonl"
done
"$here/plot.py" table "$dir/results" >&2
exit $status

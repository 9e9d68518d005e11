#!/usr/bin/env bash
# Runs every case of the performance table, each on a fresh cluster: JSON lines on stdout, and a
# table of them on stderr at the end. Arguments are passed to bench.sh after the defaults below.
#
#   scripts/suite.sh >results.jsonl
#   RATE=30000 HOT_RATE=25000 CASES="kill pause" scripts/suite.sh --wallets 1000000 -- --groups 24
#
# CAPACITY is the rate that `overload` triples: give it what max-rate.py found for `peak`.
set -uo pipefail
here=$(dirname "$0")

: "${RATE:=120000}" "${HOT_RATE:=100000}" "${CAPACITY:=$RATE}" "${LONG_SECONDS:=300}"
: "${CASES:=audit uniform hot-credit hot-debit liar clock-clients clock-18ms kill pause overload wide restart idle}"

results=$(mktemp)
trap 'rm -f "$results"' EXIT
status=0
for name in $CASES; do
    case $name in
        audit) flags=(--rate "$RATE" --seconds "$LONG_SECONDS") ;;
        kill) flags=(--rate "$RATE" --seconds 60) ;;
        overload) flags=(--rate "$CAPACITY" --seconds 45) ;;
        hot-* | clock-* | liar | unlocked) flags=(--rate "$HOT_RATE") ;;
        *) flags=(--rate "$RATE") ;;
    esac
    echo "== $name" >&2
    "$here/bench.sh" "$name" --wallets 40000000 "${flags[@]}" "$@" | tee -a "$results" || status=1
done
"$here/plot.py" table "$results" >&2
exit $status

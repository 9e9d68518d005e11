#!/usr/bin/env bash
# Runs each case under its switches of MERIDIAN_TRY, and prints a line for each. MERIDIAN names the binary.
#   scripts/try.sh [steady] [callers] [crowd]
set -uo pipefail
cd "$(dirname "$0")/.." || exit
try() {
    local case=$1 switches line
    for switches in "${@:2}"; do
        # shellcheck disable=SC2086 # Each flag is a word.
        line=$(MERIDIAN_TRY=$switches scripts/bench.sh $case --seconds 3 --warmup 2 2>/dev/null | python3 -c '
import json, sys
r = json.load(sys.stdin)
print("%d/s" % r["confirmed_per_s"], r["transfer_ms"]["p50"], r["transfer_ms"]["p99"], "r", r["read_ms"]["p50"], "%.2fc %.1fg" % (r["server_cores"], r["client_cores"]), r["missed"] + r["violations"])')
        echo "${case##*--} $switches: $line"
    done
}
for part in ${*:-steady callers crowd}; do
    case $part in
        steady)
            try 'peak --wallets 200000 --rate 5000' steady=0 - ride=0 log=1
            try 'peak --wallets 1000000 --rate 120000' steady=0 - ride=0 ;;
        callers)
            try 'callers --wallets 200000 --callers 1' - early=1 spin=500 early=1,spin=500
            try 'callers --wallets 200000 --callers 64' - early=1 hands=0 hands=2 conn=6 spin=200 early=1,conn=6,spin=200 ;;
        crowd)
            try 'callers --wallets 200000 --callers 1000' - cap=1500 cap=750 cap=0 cap=1500,hands=0 cap=1500,conn=64,apis=6 cap=750,conn=64,apis=6
            try 'callers --wallets 200000 --callers 1000 --senders 8' cap=1500 cap=750 ;;
    esac
done

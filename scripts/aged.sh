#!/usr/bin/env bash
# Measures a ledger whose history is far beyond its filters' memory, with none of it in the page cache.
#
#   scripts/aged.sh age DIR [`up` flags]     makes a cluster in DIR with TRANSFERS random ids, and stops it
#   scripts/aged.sh run DIR [`bench` flags]  starts it with FILTER_MIB, runs `peak`, and stops it
#
# `run` prints its report last, as one JSON line, and can be repeated. DIR must be on a real disk, and takes
# about 22 GB at the default size; delete it afterwards. These can be set in the environment:
#
#   TRANSFERS=60000000  WALLETS=40000000  AGEING_RATE=300000  FILTER_MIB=8  RATE=120000  WARMUP=5  LENGTH=120
#   MERIDIAN=target/release/meridian
set -euo pipefail
: "${TRANSFERS:=60000000}" "${WALLETS:=40000000}" "${AGEING_RATE:=300000}" "${FILTER_MIB:=8}"
: "${RATE:=120000}" "${WARMUP:=5}" "${LENGTH:=120}" "${MERIDIAN:=$(dirname "$0")/../target/release/meridian}"

usage() { sed -n '2,/^set /s/^# \?//p' "$0" >&2; exit 2; }
[[ $# -ge 2 && ($1 == age || $1 == run) ]] || usage
action=$1 dir=$2; shift 2
export MERIDIAN_CLUSTER=$dir/cluster.toml

clean_up() {
    # shellcheck disable=SC2046
    kill $(jobs -p) 2>/dev/null || true
    [[ ! -e $MERIDIAN_CLUSTER ]] || "$MERIDIAN" down --dir "$dir" >/dev/null || true
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

# Drops every file of every book from the page cache, some 30 times a second.
evict() {
    exec python3 - "$dir" <<'PYTHON'
import contextlib, glob, os, sys, time
folders = glob.glob(sys.argv[1] + "/**/books", recursive=True)
assert folders
while True:
    for path in (entry.path for folder in folders for entry in os.scandir(folder)):
        with contextlib.suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    time.sleep(0.025)
PYTHON
}

if [[ $action == age ]]; then
    "$MERIDIAN" up --dir "$dir" --shards 2000 --detach "$@" >/dev/null
    "$MERIDIAN" status --wait settled >/dev/null
    left=$TRANSFERS
    while ((left > 0)); do
        confirmed=$("$MERIDIAN" bench --workload uniform --wallets "$WALLETS" --rate "$AGEING_RATE" --warmup 0 \
            --seconds $((left / AGEING_RATE + 1)) --json | python3 -c '
import json, sys
print(sum(second["confirmed"] for second in json.load(sys.stdin)["timeline"]))')
        left=$((left - confirmed))
    done
    echo "$((TRANSFERS - left)) transfers" >&2
else
    MERIDIAN_FILTER_MIB=$FILTER_MIB "$MERIDIAN" up --dir "$dir" --detach >/dev/null
    "$MERIDIAN" status --wait settled >/dev/null
    evict &
    "$MERIDIAN" bench --workload peak --wallets "$WALLETS" --rate "$RATE" --warmup "$WARMUP" --seconds "$LENGTH" \
        --json "$@" >"$dir/report"
    kill -0 $!
    # What the nodes have done since they started shows whether the reads did reach the device.
    "$MERIDIAN" status --json | python3 -c '
import json, sys
report, nodes = json.load(open(sys.argv[1])), json.load(sys.stdin)["nodes"]
for name in "book_filter_reads", "book_screens", "book_unions", "paged_in":
    report[name] = sum(node["counters"].get(name, 0) for node in nodes)
lines = (line.split() for node in nodes for line in open("/proc/%d/io" % node["pid"]))
report["pages_read"] = sum(int(count) for name, count in lines if name == "read_bytes:") // 4096
print(json.dumps(report, separators=(",", ":")))' "$dir/report"
fi

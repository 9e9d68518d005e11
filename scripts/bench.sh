#!/usr/bin/env bash
# Runs one benchmark case on a fresh local cluster, and prints its report last, as one JSON line.
#
#   scripts/bench.sh CASE [--rate R] [--seconds S] [--warmup S] [--wallets N] [--shards N]
#                    [--workload W] [other `bench` flags] [-- `up` flags]
#
# Cases (faults that come and go start a third of the way in):
#   peak uniform hot-credit hot-debit merchant   that workload alone
#   callers        uniform, by unary calls from --callers N connections (64); a closed loop without --rate
#   trace          the file given with --trace FILE, in place of a workload, its rate and its length
#   audit          peak, with one full audit
#   feed           peak, with --consumers N (1) that share the feed. FEED_LAG names a build of that example
#   wide           peak, with ten 1,000-leg transfers a second
#   kill           peak; a node is killed, and restarted at two thirds
#   gone           peak; a node is killed for good. Give `up` some --nodes to spare and a short --heal-after-s
#   stop           the same with SIGTERM, as in a rolling restart
#   pause          peak; a node is stopped for 3 s
#   delay          peak; what a node sends its peers takes 20 ms longer, to the end
#   starved        peak; a node has one core and shares it with $LOOPS busy loops (3), to the end
#   overload       peak, at three times the rate for the middle third
#   restart        peak; then all nodes are killed, and their restart is timed
#   idle           peak; then each node's CPU is measured with no load
#   bytes          uniform, with what each replica keeps and writes for a transfer
#   clock-1ms      hot-credit, with every interval 1 ms wider
#   clock-18ms     hot-credit, with every interval 18 ms wider
#   unlocked       hot-credit, with one master unlocked at 30 ms
#   liar           the same, and another master lying by 5 ms
#   clock-clients  hot-credit, with 1,000 more clock clients
#
# MERIDIAN names the binary to measure, such as a build of the `baseline` tag; by default this
# checkout is built. LABEL names it in the report. The data goes under TMPDIR, which must be a real disk.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)

usage() { sed -n '2,/^set /s/^# \?//p' "$0" >&2; exit 2; }

[[ $# -ge 1 ]] || usage
name=$1; shift
case $name in
    peak | uniform | hot-credit | hot-debit | merchant | trace) workload=$name ;;
    audit | feed | wide | kill | gone | stop | pause | delay | starved | overload | restart | idle) workload=peak ;;
    callers) workload=uniform callers=64 ;;
    bytes) workload=uniform ;;
    clock-1ms | clock-18ms | unlocked | liar | clock-clients) workload=hot-credit ;;
    *) usage ;;
esac
rate=10000 seconds=30 warmup=2 wallets=1000000 shards=2000 bench_flags=()
[[ $name != trace ]] || warmup=0
[[ $name != callers ]] || rate=null
while [[ $# -gt 0 && $1 != -- ]]; do
    case $1 in
        --callers | --consumers | --rate | --seconds | --trace | --warmup | --wallets | --shards | --workload)
            printf -v "${1#--}" %s "${2:?$1 needs a value}"; shift ;;
        *) bench_flags+=("$1") ;;
    esac
    shift
done
up_flags=("${@:2}")
third=$((seconds / 3))

if [[ -z ${MERIDIAN:-} ]]; then
    cargo build --quiet --release --manifest-path "$root/Cargo.toml" --package meridian
    MERIDIAN=${CARGO_TARGET_DIR:-$root/target}/release/meridian
    : "${LABEL:=$(git -C "$root" describe --always --dirty --tags 2>/dev/null || true)}"
fi

if [[ $name == feed && -z ${FEED_LAG:-} ]]; then
    cargo build --quiet --release --manifest-path "$root/Cargo.toml" --package meridian-client --example feed_lag
    FEED_LAG=${CARGO_TARGET_DIR:-$root/target}/release/examples/feed_lag
fi

dir=$(mktemp -d -t meridian-bench.XXXXXX)
export MERIDIAN_CLUSTER=$dir/cluster/cluster.toml
clean_up() {
    # shellcheck disable=SC2046
    kill $(jobs -p) 2>/dev/null || true
    [[ ! -e $MERIDIAN_CLUSTER ]] || "$MERIDIAN" down --dir "$dir/cluster" >/dev/null || true
    rm -rf "$dir"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

# One field of every node or master, a line each.
listed() {
    "$MERIDIAN" status --json |
        python3 -c 'import json, sys; [print(it[sys.argv[2]]) for it in json.load(sys.stdin)[sys.argv[1]]]' "$@"
}
fault() { "$MERIDIAN" fault "$@" >&2; }
# Adds a field to the report. The value is JSON.
note() { printf '{"%s": %s}\n' "$1" "$2" >>"$dir/notes"; }

# Starts the processes that are not running, and notes how long it takes until they all serve.
timed_restart() {
    local began=${EPOCHREALTIME/[.,]/}
    "$MERIDIAN" up --dir "$dir/cluster" --detach >/dev/null
    note restart_ms $(((${EPOCHREALTIME/[.,]/} - began) / 1000))
}

# The nodes' counters added up, with the size of their books and what the kernel has written for them.
store_totals() {
    "$MERIDIAN" status --json | python3 -c '
import collections, glob, json, os, sys
totals = collections.Counter()
for node in json.load(sys.stdin)["nodes"]:
    totals.update(node["counters"])
    totals.update({"kernel_" + line.split(":")[0]: int(line.split()[1]) for line in open("/proc/%d/io" % node["pid"])})
totals["kept"] = sum(map(os.path.getsize, glob.glob(sys.argv[1] + "/**/*.run", recursive=True)))
print(json.dumps(totals))' "$dir/cluster"
}

before_load() {
    local master
    case $name in
        audit) bench_flags+=(--audit-at $((warmup + third))) ;;
        wide) bench_flags+=(--wide-every 0.1) ;;
        overload) bench_flags+=(--surge "$((warmup + third)),$third,3") ;;
        clock-1ms | clock-18ms)
            for master in "${masters[@]}"; do fault "$master" widen "${name#clock-}"; done ;;
        unlocked) fault "${masters[0]}" lose-reference 30ms ;;
        liar) fault "${masters[0]}" lose-reference 30ms; fault "${masters[1]}" lie 5ms ;;
    esac
    # Until the samples from before the fault have left the nodes' windows.
    [[ $workload != hot-* ]] || sleep 1
}

during_load() {
    case $name in
        kill | stop)
            local -A signal=([kill]=KILL [stop]=TERM)
            sleep $((warmup + third)); kill -"${signal[$name]}" "${node_pids[0]}"
            note fault_at_s $((warmup + third))
            sleep $third; note return_at_s $((warmup + 2 * third)); timed_restart ;;
        gone)
            sleep $((warmup + third)); kill -KILL "${node_pids[0]}"; note fault_at_s $((warmup + third))
            local began=${EPOCHREALTIME/[.,]/}
            sleep 1; "$MERIDIAN" status --wait healed >&2
            note healed_ms $(((${EPOCHREALTIME/[.,]/} - began) / 1000)) ;;
        pause)
            sleep $((warmup + third)); kill -STOP "${node_pids[0]}"; note fault_at_s $((warmup + third))
            sleep 3; kill -CONT "${node_pids[0]}"; note return_at_s $((warmup + third + 3)) ;;
        delay)
            sleep $((warmup + third)); fault "$(listed nodes name | sed -n 1p)" delay 20ms
            note fault_at_s $((warmup + third)) ;;
        starved)
            local core; core=$(python3 -c 'import os; print(min(os.sched_getaffinity(0)))')
            sleep $((warmup + third)); taskset -apc "$core" "${node_pids[0]}" >/dev/null
            for _ in $(seq "${LOOPS:-3}"); do taskset -c "$core" sh -c 'while :; do :; done' & done
            note fault_at_s $((warmup + third)) ;;
        bytes) store_totals >"$dir/before" ;;
        feed) sleep "$warmup"; note feed "$("$FEED_LAG" "$MERIDIAN_CLUSTER" "${consumers:-1}" "$seconds")" ;;
        overload) note fault_at_s $((warmup + third)); note return_at_s $((warmup + 2 * third)) ;;
        clock-clients)
            note clock "$("$MERIDIAN" clock-bench --cluster "$MERIDIAN_CLUSTER" --clients 1000 \
                --seconds $((warmup + seconds)) --json)" ;;
    esac
}

after_load() {
    case $name in
        restart) kill -KILL "${node_pids[@]}"; timed_restart ;;
        bytes)
            # Merges end first. The newest transfers are in the log alone, so the runs' bytes go by the others.
            sleep 5; store_totals >"$dir/after"
            note bytes_per_transfer "$(python3 -c '
import json, sys
before, after = (json.load(open(path)) for path in sys.argv[1:3])
grown = lambda name: after[name] - before.get(name, 0)
logged = 3 * sum(second["confirmed"] for second in json.load(open(sys.argv[3]))["timeline"])
saved = max(1, grown("book_decisions_saved"))
log, runs = grown("log_written_bytes") / logged, grown("book_written_bytes") / saved
other = (grown("kernel_write_bytes") - grown("log_written_bytes") - grown("book_written_bytes")) / logged
parts = dict(kept=grown("kept") / saved, written=log + runs, log=log, runs=runs, padding_and_zeros=other)
print(json.dumps({name: round(part, 1) for name, part in parts.items()}))
' "$dir/before" "$dir/after" "$dir/report")" ;;
        idle)
            # Leases run out and the last checkpoints are written first.
            sleep 15; listed nodes cpu_seconds >"$dir/before"
            sleep 10; listed nodes cpu_seconds >"$dir/after"
            note idle_cores "[$(paste "$dir/before" "$dir/after" | awk '{ print ($2 - $1) / 10 }' | paste -sd,)]" ;;
    esac
}

"$MERIDIAN" up --dir "$dir/cluster" --shards "$shards" --detach "${up_flags[@]}" >/dev/null
"$MERIDIAN" status --wait settled >/dev/null
mapfile -t masters < <(listed masters name)
mapfile -t node_pids < <(listed nodes pid)
note case "\"$name\""; note label "\"${LABEL:-$MERIDIAN}\""; note workload "\"$workload\""
note shards "$shards"; note warmup_s "$warmup"
note up_flags "\"${up_flags[*]}\""; note host_cores "$(nproc)"
if [[ $name == trace ]]; then
    note case "\"$(basename "${trace:?the trace case needs --trace FILE}" .jsonl)\""
    bench_flags+=(--trace "$trace")
else
    note rate "$rate"; note wallets "$wallets"
    bench_flags+=(--workload "$workload" --wallets "$wallets" --seconds "$seconds")
    [[ $rate == null ]] || bench_flags+=(--rate "$rate")
fi
[[ -z ${callers:-} ]] || { note callers "$callers"; bench_flags+=(--callers "$callers"); }

before_load
"$MERIDIAN" bench --warmup "$warmup" --json "${bench_flags[@]}" >"$dir/report" \
    2> >(tee "$dir/progress" >&2) &
bench=$!
until grep -qs '^load started' "$dir/progress" || ! kill -0 $bench 2>/dev/null; do sleep 0.05; done
! kill -0 $bench 2>/dev/null || during_load
status=0
wait $bench || status=$?
if [[ $status != 0 ]]; then
    tail -n 5 "$dir"/cluster/logs/*.log >&2
    [[ -s $dir/report ]] || exit $status
fi
after_load
note disk_mib "$(du -sm "$dir/cluster" 2>/dev/null | cut -f1)"

# The headline figures go last, where a reader of the long line finds them.
python3 - "$dir/report" "$dir/notes" <<'PYTHON'
import json, sys
fields = [field for path in sys.argv[1:] for line in open(path) for field in json.loads(line).items()]
bulky = ("timeline", "servers", "check")
print(json.dumps(dict(sorted(fields, key=lambda field: field[0] not in bulky)), separators=(",", ":")))
PYTHON
exit $status

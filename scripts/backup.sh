#!/usr/bin/env bash
# Measures an encrypted continuous backup under `peak`, and its restore. Each result is one JSON line.
#
#   scripts/backup.sh cost DIR [`up` flags]      runs without a backup and with one in turn, RUNS times each
#   scripts/backup.sh restore DIR [`up` flags]   fills a cluster, kills it under load, and restores it RUNS times
#
# DIR must not exist, and is deleted afterwards. Put it on a real disk: at the default size `restore` takes
# about 45 GB. These can be set in the environment:
#
#   WALLETS=40000000  TRANSFERS=100000000  RATE=120000  LENGTH=70  RUNS=3
#   FILL_RATE=500000  MERIDIAN=target/release/meridian
set -euo pipefail
: "${WALLETS:=40000000}" "${TRANSFERS:=100000000}" "${RATE:=120000}" "${LENGTH:=70}" "${RUNS:=3}"
: "${FILL_RATE:=500000}" "${MERIDIAN:=$(dirname "$0")/../target/release/meridian}"

usage() { sed -n '2,/^set /s/^# \?//p' "$0" >&2; exit 2; }
[[ $# -ge 2 && ($1 == cost || $1 == restore) ]] || usage
action=$1 dir=$2; shift 2
layout=("$@")
mkdir "$dir"
export MERIDIAN_CLUSTER=$dir/cluster/cluster.toml MERIDIAN_BACKUP_KEY_FILE=$dir/key LC_ALL=C
od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$dir/key"

erase_cluster() {
    # shellcheck disable=SC2046
    kill $(jobs -p) 2>/dev/null || true
    wait
    [[ ! -e $MERIDIAN_CLUSTER ]] || "$MERIDIAN" down --dir "$dir/cluster" >/dev/null
    rm -rf "$dir/cluster"
}
trap 'erase_cluster; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM HUP

up() { "$MERIDIAN" up --dir "$dir/cluster" --detach "$@" >/dev/null; }
peak=(bench --workload peak --wallets "$WALLETS" --json)

# Notes when each report came, by this host's clock, which a local cluster's time starts from.
follow() {
    "$MERIDIAN" backup --to "$dir/backup" --follow --json > >(jq -c --unbuffered '{ts: ((.ts | tonumber) / 1e9), at: now}' >"$dir/reports") &
    follower=$!
}

# The backup is furthest behind just before each report.
behind_s_max() { jq -s '[range(1; length) as $i | .[$i].at - .[$i - 1].ts] | max' "$dir/reports"; }

cost() {
    for seed in $(seq "$RUNS"); do
        for backup in false true; do
            up "${layout[@]}"
            if $backup; then follow; fi
            "$MERIDIAN" "${peak[@]}" --rate "$RATE" --seconds "$LENGTH" --seed "$seed" >"$dir/report" 2>/dev/null
            local cores=0 behind=null
            if $backup; then
                # This includes the opening of the wallets, so it is a little too high.
                cores=$(awk -v ticks="$(($(getconf CLK_TCK) * LENGTH))" '{ print ($14 + $15) / ticks }' "/proc/$follower/stat")
                behind=$(behind_s_max)
            fi
            jq -c "{backup: $backup, confirmed_per_s, server_cores, backup_cores: $cores, behind_s_max: $behind,
                p99_ms: .transfer_ms.p99, read_p99_ms: .read_ms.p99, missed, violations}" "$dir/report"
            erase_cluster
            rm -rf "$dir/backup"
        done
    done
}

# start_load RATE SEED returns once transfers are being confirmed.
start_load() {
    "$MERIDIAN" "${peak[@]}" --rate "$1" --seed "$2" --seconds $((TRANSFERS / FILL_RATE + 30)) >/dev/null 2>&1 &
    until [[ $("$MERIDIAN" journal --after 20ms-ago --json | jq '.commits | length') -gt 0 ]]; do kill -0 $!; sleep 0.2; done
}

restore() {
    up "${layout[@]}"
    follow
    start_load "$FILL_RATE" 1
    sleep $((TRANSFERS / FILL_RATE))
    kill $!
    local filled=$EPOCHREALTIME
    until [[ $(tail -1 "$dir/reports" | jq ".ts > $filled") == true ]]; do kill -0 "$follower"; sleep 0.2; done
    start_load "$RATE" 2
    local audit killed
    audit=$("$MERIDIAN" audit --json)
    sleep 5
    "$MERIDIAN" status --json | jq '.nodes[].pid' | xargs kill -9 "$follower"
    killed=$EPOCHREALTIME
    for _ in $(seq "$RUNS"); do
        erase_cluster
        restore_once
    done
}

restore_once() {
    local began=$EPOCHREALTIME restored served
    TIMEFORMAT='{"restore_s": %R, "restore_user_s": %U, "restore_system_s": %S}'
    { time restored=$("$MERIDIAN" restore --from "$dir/backup" --dir "$dir/cluster" --json "${layout[@]}" 2>&3); } 3>&2 2>"$dir/time"
    up
    served=$EPOCHREALTIME
    [[ $("$MERIDIAN" audit --json --timeout 5m --at "$(jq -r .ts <<<"$audit")") == "$audit" &&
        $("$MERIDIAN" audit --json | jq .fingerprint) == $(jq .fingerprint <<<"$restored") ]] ||
        { echo "the restored cluster has another fingerprint" >&2; exit 1; }
    "$MERIDIAN" backup verify --from "$dir/backup" --json |
        jq -c "{wallets: $(jq .wallets <<<"$audit"), events, backup_bytes: $(du -sb "$dir/backup" | cut -f1),
            behind_s_max: $(behind_s_max), lost_s: ($killed - (.ts | tonumber) / 1e9), serving_after_s: ($served - $began)} + $(cat "$dir/time")"
}

"$action"

#!/usr/bin/env bash
# Writes more than a disk holds under `peak`, with rising ids and an encrypted archive. Each result is one JSON line.
#
#   scripts/archive.sh DIR [`up` flags]
#
# Each node's disk is a tmpfs in a private mount namespace. Answers about the first transfers are noted before the
# archive is turned on. They are compared afterwards, and again once every node has been rebuilt from its peers.
# DIR must not exist, and is deleted afterwards. It takes 3 x TIMES x DISK_MB. These can be set in the environment:
#
#   DISK_MB=500  TIMES=2  WALLETS=1000000  RATE=120000  LENGTH=60  AGE=5s
#   ARCHIVE=DIR/store  MERIDIAN=target/release/meridian
set -euo pipefail
: "${DISK_MB:=500}" "${TIMES:=2}" "${WALLETS:=1000000}" "${RATE:=120000}" "${LENGTH:=60}" "${AGE:=5s}"
: "${MERIDIAN:=$(dirname "$0")/../target/release/meridian}"

[[ $# -ge 1 ]] || { sed -n '2,/^set /s/^# \?//p' "$0" >&2; exit 2; }
[[ -v IN_NAMESPACE ]] || IN_NAMESPACE=1 exec unshare --map-root-user --mount "$0" "$@"
dir=$(realpath -m "$1"); shift
mkdir "$dir"
export MERIDIAN_CLUSTER=$dir/cluster/cluster.toml LC_ALL=C
up() { "$MERIDIAN" up --dir "$dir/cluster" --detach "$@" >/dev/null; }
down() { "$MERIDIAN" down --dir "$dir/cluster" >/dev/null; }
disks=()
trap 'jobs -p | xargs -r kill; down || true; for disk in "${disks[@]}"; do umount -l "$disk"; done; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM HUP

up "$@"
down
for label in $(find "$dir/cluster" -name label | sort); do
    disk=${label%/*} && disks+=("$disk")
    mv "$disk" "$dir/moved" && mkdir "$disk"
    mount -t tmpfs -o "size=${DISK_MB}000000" disk "$disk"
    cp -a --sparse=always "$dir/moved/." "$disk" && rm -r "$dir/moved"
done

peak=("$MERIDIAN" bench --workload peak --wallets "$WALLETS" --rising-ids --json)
# One value for each node.
metric() {
    for address in $(sed -n 's/^http = "\(.*\)"/\1/p' "$MERIDIAN_CLUSTER"); do
        curl -sS --cacert "$dir/cluster/secrets/ca.pem" --oauth2-bearer "$(<"$dir/cluster/secrets/auditor.token")" \
            --connect-to "::$address" https://api.meridian/metrics |
            awk -v name="meridian_$1_total" '$1 == name { print $2 }'
    done | jq -sc .
}
ask() {
    local began=$EPOCHREALTIME
    echo "$* $("$MERIDIAN" "$@" --timeout 5m | sha256sum)"
    jq -nc "{asked: \"$*\", seconds: ($EPOCHREALTIME - $began)}" >&3
}
answers() {
    ask audit --at "$middle" --json
    ask audit --at "$early" --transfers --json
    ask journal --until "$early"
    ask feed --until "$early"
    ask statement 1 --until "$early"
    ask statement 100 --until "$early" --newest 5
    ask balance 1 2 3 100 101 --at "$middle"
    ask lookup --owner 100 --id "$id"
    ask transfer --id "$id" 100:-1 101:1
}
exec 3>&1

up
"${peak[@]}" --rate 20000 --seconds 3 >/dev/null 2>&1
id=$(printf %012x "$(date +%s%3N)" | sed 's/.\{8\}/&-/')-7000-8000-000000000000
middle=$("$MERIDIAN" transfer --id "$id" 100:-1 101:1 --json | grep -oP '"ts":"?\K\d+')
"${peak[@]}" --rate 20000 --seconds 3 >/dev/null 2>&1
early=$("$MERIDIAN" audit --json | grep -oP '"ts":"?\K\d+')
answers >"$dir/answers"
down

od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$dir/key"
export MERIDIAN_ARCHIVE=${ARCHIVE:-$dir/store} MERIDIAN_ARCHIVE_AFTER=$AGE MERIDIAN_ARCHIVE_KEY_FILE=$dir/key
up
while sleep 0.5; do df -B1000000 --output=used "${disks[@]}" | tail -n +2 >>"$dir/used"; done &
for ((seed = 1; $(metric archive_written_bytes | jq "min < $TIMES * $DISK_MB * 1e6 | if . then 1 else 0 end"); seed++)); do
    : >"$dir/used"
    "${peak[@]}" --rate "$RATE" --seconds "$LENGTH" --seed "$seed" >"$dir/report" 2>/dev/null || failed=1
    jq -c "{confirmed_per_s, p99_ms: .transfer_ms.p99, server_cores, missed, violations,
        disk_used_mb_max: $(jq -s max "$dir/used"), archived_bytes: $(metric archive_written_bytes),
        outcomes_saved: $(metric book_decisions_saved), fetches: $(metric archive_fetches)}" "$dir/report"
    [[ ! -v failed ]]
done
answers | diff "$dir/answers" -

for disk in "${disks[@]}"; do
    pid=$("$MERIDIAN" status --wait whole --json | jq ".nodes[] | select(.name == \"${disk##*/}\") | .pid")
    kill -9 "$pid" && tail --pid "$pid" -f /dev/null
    find "$disk" -mindepth 1 -delete
    up
    jq -nc "{rebuilt: \"${disk##*/}\", copied_bytes: $(metric copy_received_bytes)}"
done
answers | diff "$dir/answers" -
jq -nc "{answers_agree: true, fetches: $(metric archive_fetches), failures: $(metric archive_failures)}"

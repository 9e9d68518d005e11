#!/usr/bin/env bash
# The same transfers on PostgreSQL, for comparison: a primary and two standbys on this machine, commit
# on a quorum of two, and the transfer as one stored procedure with an idempotency key.
#
#   scripts/postgres.sh uniform|merchant [--wallets N] [--seconds S] [--clients "8 16 64 256"]
#
# Prints a JSON line for each number of clients, and the fastest again last. Its loop is closed, which
# flatters its latency, and it does no cross-shard commit and no commit-wait. To give both systems the
# same cores, run this and bench.sh under the same `taskset`.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)

usage() { sed -n '2,/^set /s/^# \?//p' "$0" >&2; exit 2; }

name=${1:-}
case $name in
    uniform) merchant_percent=0 ;;
    merchant) merchant_percent=20 ;;
    *) usage ;;
esac
wallets=1000000 seconds=20 clients="8 16 64 256"
for ((i = 2; i < $#; i += 2)); do
    value=$((i + 1))
    [[ ${!i} =~ ^--(wallets|seconds|clients)$ ]] || usage
    printf -v "${BASH_REMATCH[1]}" %s "${!value}"
done

bin=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)
[[ -x $bin/postgres ]] || { echo "install PostgreSQL first: apt-get install postgresql" >&2; exit 2; }
# PostgreSQL will not run as root.
as_owner=()
[[ $EUID != 0 ]] || as_owner=(setpriv --reuid postgres --regid postgres --init-groups)

dir=$(mktemp -d -t meridian-postgres.XXXXXX)
[[ $EUID != 0 ]] || chown postgres "$dir"
cd "$dir"
clean_up() {
    for server in standby1 standby2 primary; do
        "${as_owner[@]}" "$bin/pg_ctl" -s -D "$dir/$server" stop -m immediate 2>/dev/null || true
    done
    rm -rf "$dir"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

# Unix sockets in the private folder: no port can clash, and they are faster than loopback TCP.
export PGHOST=$dir PGPORT=5432 PGUSER=postgres PGDATABASE=postgres
start() { "${as_owner[@]}" "$bin/pg_ctl" -s -w -t 600 -D "$dir/$1" -l "$dir/$1.log" -o "-p $2" start; }
sql() { "$bin/psql" -qAtX -v ON_ERROR_STOP=1 "$@"; }

"${as_owner[@]}" "$bin/initdb" -D primary -U postgres --auth trust --no-sync >/dev/null
# Everything fits in memory and no checkpoint falls in a run. fsync stays on.
cat >>primary/postgresql.conf <<CONF
listen_addresses = ''
unix_socket_directories = '$dir'
max_connections = 600
shared_buffers = $((wallets / 8000 + 2048))MB
wal_buffers = 64MB
max_wal_size = 16GB
checkpoint_timeout = 1h
jit = off
CONF
start primary 5432
sql -v wallets="$wallets" <"$here/postgres/ledger.sql"
for n in 1 2; do
    "${as_owner[@]}" "$bin/pg_basebackup" -D "standby$n" -R -c fast -C -S "standby$n" -d "application_name=standby$n"
    start "standby$n" $((5432 + n))
done
sql -c "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (standby1, standby2)'" -c "SELECT pg_reload_conf()" >/dev/null
for _ in {1..300}; do
    quorum=$(sql -c "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'")
    [[ $quorum != 2 ]] || break
    sleep 0.2
done
[[ $quorum == 2 ]] || { echo "the standbys did not join the quorum" >&2; exit 1; }

# Of the three postmasters and their children, those that have ended too.
cpu_ticks() {
    cat /proc/[0-9]*/stat 2>/dev/null | awk -v roots=" $(head -qn 1 ./*/postmaster.pid | tr '\n' ' ')" '
        index(roots, " " $1 " ") || index(roots, " " $4 " ") { sum += $14 + $15 + $16 + $17 }
        END { print sum }' || true
}
load() {
    "$bin/pgbench" -n -M prepared -f "$here/postgres/transfer.pgbench" -c "$1" -j $(($1 < 8 ? $1 : 8)) -T "$2" \
        -D wallets="$wallets" -D merchant_percent=$merchant_percent "${@:3}" >&2
}

load 16 3
for count in $clients; do
    before=$(cpu_ticks)
    load "$count" "$seconds" --log --log-prefix "latency$count"
    # Until the backends have ended and their time has passed to the postmaster.
    sleep 0.3
    cat "latency$count".* | cut -d' ' -f3 | sort -n | awk -v seconds="$seconds" -v clients="$count" \
        -v ticks=$(($(cpu_ticks) - before)) -v hertz="$(getconf CLK_TCK)" -v name="$name" -v wallets="$wallets" '
        { micros[NR] = $1 }
        END {
            printf "{\"confirmed_per_s\":%.0f,\"label\":\"postgres\",\"case\":\"%s\",\"wallets\":%d,\"clients\":%d,", NR / seconds, name, wallets, clients
            printf "\"transfer_ms\":{\"p50\":%.2f,\"p99\":%.2f},", micros[int(NR * 0.5)] / 1000, micros[int(NR * 0.99)] / 1000
            printf "\"server_cores\":%.2f,\"confirmed_per_core_s\":%.0f}\n", ticks / hertz / seconds, NR / (ticks / hertz)
        }' | tee -a results
done

[[ $(sql -c "SELECT sum(balance) = count(*) * 10000000000 FROM wallets") == t ]] || { echo "money was not conserved" >&2; exit 1; }
sort -t: -k2 -n results | tail -n 1

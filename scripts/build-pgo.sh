#!/usr/bin/env bash
# Builds target/release/meridian with profile-guided optimisation, trained on a few seconds of `bench.sh`.
# docs/performance.md says what it gains. It takes two builds, and a machine that can run a local cluster.
#
# PROFDATA names an llvm-profdata of the LLVM version that `rustc -vV` prints. By default it is
# the one from `rustup component add llvm-tools`.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
: "${PROFDATA:=$(rustc --print target-libdir)/../bin/llvm-profdata}"
"$PROFDATA" merge --help >/dev/null

profiles=$(mktemp -d -t meridian-profiles.XXXXXX)
trap 'rm -rf "$profiles"' EXIT
build() { RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --release --manifest-path "$root/Cargo.toml" --package meridian; }

build "-Cprofile-generate=$profiles"
export MERIDIAN=${CARGO_TARGET_DIR:-$root/target}/release/meridian
# Threads that count in the same memory slow each other down, so each node gets one lane.
for case in peak merchant hot-debit; do
    "$root/scripts/bench.sh" $case --rate 60000 --seconds 3 --warmup 0 --wallets 200000 -- --lanes 1 >/dev/null
done
"$root/scripts/bench.sh" callers --seconds 2 --warmup 0 --wallets 10000 -- --lanes 2 >/dev/null
"$PROFDATA" merge --output "$profiles/merged" "$profiles"/*.profraw
build "-Cprofile-use=$profiles/merged"

#!/usr/bin/env bash
# Each call makes the next run of a sweep over the switches.
n=$(cat /tmp/sweep 2>/dev/null || echo 0); echo $((n + 1)) >/tmp/sweep
export R=3
go() { scripts/live.py "$PWD/target/release/meridian" "$1" "$2" "${@:3}"; }
peak() { go "peak --rate $1 --wallets ${W:-10000000}" "${UP:-}" "${@:2}"; }
case $n in
0) R=2 L=2 peak 600000 - 21=1 12=2 12=1 5=1 5=1,6=3 5=1,6=2 5=1,6=3,12=2 13=2 14=3;;
1) peak 120000 - 14=6 14=6,16=2 14=4 14=4,16=2 16=7 10=24 13=1 2=1 15=6 3=1;;
2) R=2 go "callers --callers 64" "" 11=1 - 11=151 11=1001 0=1; R=2 go "callers --callers 1000" "" 11=1 - 0=1;  R=2 W=200000 peak 5000 - 16=7 2=1 14=6;;
3) R=2 peak 1500000 - 5=1,6=3 15=4 12=3; R=2 UP="--lanes 4 --groups 12" peak 1500000 - 5=1,6=3 12=3;;
4) R=2 L=2 peak 300000 - 12=2 12=1 5=1; R=2 go "hot-debit --rate 700000 --wallets 1000000" "" - 12=2 12=1 5=1,6=3 5=1,6=3,12=2;;
5) R=2 UP="--lanes 3 --groups 6" peak 1300000 - 5=1,6=3; R=2 UP="--lanes 3 --groups 6" peak 600000 - 12=2; R=2 peak 1000000 - 5=1,6=3 12=3;;
esac

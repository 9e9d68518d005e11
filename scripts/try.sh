#!/usr/bin/env bash
# Runs the next set of trials with the binary $1.
binary=$1; echo >>/tmp/trials
t() { scripts/threads.py "$binary" "$@" 2>&1 | tail -n 20; }
top() { perf report -i "/tmp/$1.perf" --no-children -g none --sort sym --stdio "${@:3}" 2>/dev/null | grep '%' | grep -v '^#' | sed -E 's/^ +//; s/% +\[.\]//; s/ .*::([^:]+::[^:]+)$/ \1/' | cut -c1-34 | head -n "$2" | paste -sd' '; }
four="--lanes 4 --groups 12" three="--lanes 3 --groups 9"
quick=period=1500,step=16,linger=8,decl=0,since=1,hands=0
case $(wc -l </tmp/trials) in
1) WALLETS=40000000 t 120000 120000:hands=0,trace=1 "120000::$four" "120000::$three"; scripts/phases.py /tmp/120000.trace 3000 ;;
2) WALLETS=40000000 PERF="-F 3000" t 120000:hands=0; top 120000 70 ;;
3) t 120000:hands=0{,\,since=1,\,defer=150,\,rr=1,\,sync=0,\,pace=0,\,cpace=1,\,linger=4,\,step=4,\,passmax=100} 120000:hands=2{,\,first=0} ;;
4) t "120000:hands=0"{,\,since=1\,defer=150}":$four" "120000:$quick:"{,"$three"} "120000:$quick,"{defer=100,sync=0,pace=0,linger=5,trace=1}":$four"; scripts/phases.py /tmp/120000.trace 1500 10 ;;
5) t 5000 "5000::$four" 5000:period={750,1500,3000},idle=0,step=16,decl=0,linger=6 c{1,64,1000}::{,"$four"} "c1000:$quick:$four" ;;
6) PERF="-F 3000" t 5000; top 5000 45 --comms peers; top 5000 18 --comms api-0; top 5000 8 --comms store-log ;;
esac

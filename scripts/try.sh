#!/usr/bin/env bash
# Runs the next set of trials with the binary $1.
binary=$1; echo >>/tmp/trials
t() { scripts/live.py "$binary" "$@" 2>&1 | tail -n 40; }
four="--lanes 4 --groups 12" good=since=1,defer=150,passmax=100,decl=0
case $(wc -l </tmp/trials) in
1) WALLETS=40000000 t 120000 "" 1 hands=0 a a a heap=1 a a text=1 a a heap=2 a a $good{,\,step=4,\,step=2,\,step=4\,linger=4,\,period=2000,\,period=2000\,step=4} ;;
2) WALLETS=40000000 t 120000 "$four" 2 hands=0,heap=1 a since=1 defer=150 passmax=100 passes=1 step=4 step=2 cpace=1 cpace=4 doze=300 adv=4 pace=0 pace=2 sync=1 slack=1 rr=1 ;;
3) WALLETS=40000000 t 120000 "$four" 2 hands=0,heap=1,$good a step=4 step=4,linger={2,4} step=2,linger=3,sync=1 between=8,linger=4,sync=1{,\,step=4} between=4,linger=2,sync=1,step={4,8} period=2000{,\,step=4,\,doze=300} period=1500 period=0 period=1500,hands=2{,\,first=0} period=750,hands=2,first=0 ;;
4) WALLETS=4000000 t 120000 "--groups 2000" 1 a a a heap=1 a text=1 a heap=2 a step=16 step=4 period=3000 period=12000,step=16; WALLETS=4000000 t 120000 "--groups 2000 --lanes 4" 1 heap=2 a a ;;
5) t 5000 "$four" 1 a a a heap=1 text=1 a passes=1 passmax=100; t c1 "$four" 1 a a a heap=1 text=1 a passes=1; t c64 "$four" 1 heap=1 a hands=0 hands=2,first=0 period=750 text=1 ;;
6) t c1000 "$four" 1 heap=1,$good a step=4 period={1500,750,0} period=1500,cpace=0 period=0,hands=0; WALLETS=8000000 t 500000 "$four" 1 a a a heap=1 a step=4 since=1 defer=150 passes=1 $good,step=4 text=1 a ;;
esac

#!/usr/bin/env bash
# Each call runs the next sweep of switches, or prints the next part of what the sweeps have left.
cd "$(dirname "$0")/.."; n=$(($(cat .sweep 2>/dev/null || echo 0) + 1)); echo $n >.sweep
live() { scripts/live.py "$PWD/target/everyday/meridian" "$@" 2>&1; }
show() { scripts/show.py "$@" >>.shown; }
case $n in
1) R=4 live 'callers --callers 1000' '' 0=0 17=1 17=2 17=4 17=7 17=7,13=1 6=250 0=1000,9=1,2=-1 19=1 19=1,17=0 ;;
2) R=3 live 'peak --rate 5000 --wallets 200000' '' 0=0 20=1 2=150 1=600 8=1 14=2 ; R=3 live 'callers --callers 64' '' 0=0 8=1 17=7 ;;
3) L=2 R=2 live 'peak --rate 600000 --wallets 10000000' '' 0=0 18=1 5=600 9=1 9=3 3=-1 7=3 0=0,1=0 ;;
4) L=2 R=2 live 'peak --rate 1100000 --wallets 10000000' '' 0=0 18=1 10=2 9=3 ;;
5) L=2 R=3 live 'peak --rate 300000 --wallets 10000000' '' 0=0 18=1 ; L=2 R=2 live 'callers --callers 256' '' 0=0 19=1 ;;
*) tail -c +$(((n - 6) * 1950 + 1)) .shown | head -c 1950 ;;
esac

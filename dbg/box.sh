# usage: box.sh 'commands'. The first call runs them; each call prints the next page.
C=$PWD/../candidate; export C
BRIEF="--model large --provers 8 --rate 400 --duration 60s --faults stall=0.005,hold=120s"
run() { n=$1; m=$2; shift 2; export ZZ=/tmp/zz.$n; rm -f $ZZ; echo "== $n"; $C/bin/sliceproof bench "$@" > /tmp/rep.$n 2>&1; grep -E "${G:-.}" /tmp/rep.$n | tr -s ' ' | cut -c1-200; [ -s $ZZ ] && [ $m != - ] && python3 $C/dbg/an.py $ZZ $m; }
an() { python3 $C/dbg/an.py /tmp/zz.$1 $2 $3 $4; }
G='^(requests|latency|beside|in-line|warm-up|by fifth|all roles|standard|files|bulk|.*rror)'
INLINE="--scene in-line --warm-up 8s --duration 20s"
if [ ! -f /tmp/page ]; then echo 0 > /tmp/page; eval "$1" > /tmp/all 2>&1; fi
n=$(cat /tmp/page); echo $((n+1)) > /tmp/page
tail -c +$((n*1950+1)) /tmp/all | head -c 1950

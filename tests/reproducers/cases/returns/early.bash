# Early copies stand still at a hold point once the case arms it.
export FERRY_HOLD_POINTS=$PWD/points
mkdir -m 777 "$FERRY_HOLD_POINTS"
. "$CASES/site.bash"
has_at_home() { on $N0 "grep -qx '$2' run/$1" 2>/dev/null; }
await_at_home() { await 40 has_at_home "$@" || fail "the first node's $1 does not get \"$2\" while the job runs"; }
await_point() { await 40 test -e "$FERRY_HOLD_POINTS/$1.held" || fail "set-up: nothing comes to $1"; }
files_at_home() { on $N0 'find . -mindepth 1 ! -path ./run -printf "%p\n" | sort | xargs grep -H ""' 2>&1 | tr '\n' ' '; }

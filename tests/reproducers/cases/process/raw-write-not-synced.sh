# MUST MOVE: as static-helper-not-synced, but the rank itself has written the file, by a raw system call.
# Rule: before the drain exits with 0, the source's agent has called fsync on that file, or syncfs or sync.
need bindfs
build
cc -O2 -shared -fPIC -o spy.so "$CASES/closed-shared-file-not-synced.c" || fail "set-up: the case's library does not build"
mkdir server shared
export SYNC_LOG=$PWD/synced
touch synced
set_up_node() { bindfs server shared; (($1 != 1)) || export LD_PRELOAD=$PWD/spy.so; }
start_own_nodes
start -n 2 ./program
drain 1
synced=$(sed "s,$PWD/,," synced)
finish
control || grep -qE '^(sync|syncfs shared.*|fsync shared/closed)$' <<<"$synced" ||
  fail "\"$(tail -1 "$DRAINS")\", but it has not synced the file"
must_move

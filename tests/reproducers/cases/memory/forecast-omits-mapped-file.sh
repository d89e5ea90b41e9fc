# The forecast of a drain leaves out a mapped, removed file, although the freeze sends it.
# MUST MOVE, and the dry run names at least half of what is then sent.
[[ $(stat -fc %T .) != tmpfs ]] || skip "needs a scratch folder on a disk"
build
start -n 2 ./program 100
forecast=$("$FERRY" drain local1 --dry-run | sed -n 's/.* would send \([0-9]*\)\.[0-9] MB.*/\1/p')
drain 1
finish
control || ((${forecast:-0} >= 50)) || fail "the dry run said $forecast MB, and then: $(head -1 "$DRAINS")"
must_move done done

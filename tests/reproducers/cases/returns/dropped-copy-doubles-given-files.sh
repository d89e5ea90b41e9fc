# A job of root's has brought its result home, and a copy is kept. Root gives the result to a user, and runs `ferry recover --drop-copies`.
# Rule: owner and contents are merged apart, so that exits 0 and adds no file. In a control run the result stays root's.
. "$CASES/kept.bash"
control || on $N0 'chown -R 65533 run'
recover --drop-copies
names=$(on $N0 'cd run; echo *')
[[ $RECOVER_STATUS == 0 && $names == restart ]] || fail "recover exited $RECOVER_STATUS, and home has $names"
ok

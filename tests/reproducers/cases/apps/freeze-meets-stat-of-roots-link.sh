# MUST MOVE: an ordinary user's rank has one thread, which keeps calling lstat on a link of root's. It opens nothing.
# Rule: none of 40 drains has a move aborted. This is a race.
build
ln -s /usr/lib link
. "$CASES/other-user.bash"
start -n 2 ./program
for _ in {1..40}; do
  ! control && drain 1 && "$FERRY" undrain "$DRAINED" >/dev/null || break
done
finish
! grep -q aborted "$DRAINS" ||
  fail "$(grep -c aborted "$DRAINS") aborted, $(grep -c 'moved from' "$DRAINS") moved, worst status $DRAIN_STATUS: $(drain_complaint)"
control || (($(grep -c 'moved from' "$DRAINS") == 40)) || fail "set-up: not all drains were made"
must_move "0 errors"

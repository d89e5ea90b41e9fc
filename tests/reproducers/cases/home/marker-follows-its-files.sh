# MUST MOVE: a moved rank writes many files and then a marker, for which the script waits before it reads them.
# Rule (early-copies.md): files arrive in the order of their last writes.
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank true
move_on
rank 'mkdir out; for index in {1..300}; do echo $index >out/$index; done; : >done'
script_awaits 'test -e done'
script 'cat out/* | wc -l'
must_come_home

# MUST MOVE: a moved rank removes its input, and the script copies it there again, which at home writes into the old file. The rank then writes its result.
# Rule: the first node keeps the input and gets the result. The status is 125, since touch-after-removal leaves the same traces.
. "$CASES/tie.bash"
script 'echo forcing >master; cp -p master forcing.nc'
keep_open forcing.nc
rank true
move_on
rank 'rm forcing.nc'
script "cp ${CP_OPTION:-} master forcing.nc"
rank 'sleep 0.1; echo result >result'
must_be_loud forcing.nc 'cmp master forcing.nc; grep -q result result'

# MUST MOVE: a moved rank removes its input, and the script copies it there again, which at home writes into the old file.
# Rule: the first node keeps it.
. "$CASES/steps.bash"
script 'echo forcing >master; cp master forcing.nc'
rank true
move_on
rank 'rm forcing.nc'
script 'cp master forcing.nc'
must_come_home

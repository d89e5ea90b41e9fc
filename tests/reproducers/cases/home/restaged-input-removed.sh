# MUST MOVE: a moved rank removes its input, and the script stages it again for the next step.
# Rule: the first node keeps the new files. The rank has never seen them.
. "$CASES/steps.bash"
script 'mkdir input; echo forcing >input/forcing.nc'
rank true
move_on
rank 'rm -r input'
script 'rm -rf input; mkdir input; echo forcing >input/forcing.nc'
must_come_home

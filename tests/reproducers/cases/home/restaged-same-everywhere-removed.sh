# MUST MOVE: a moved rank removes its `--same-everywhere` input, and the script stages it again for the next step.
# Rule: the first node keeps the new files. The rank has never seen them.
. "$CASES/steps.bash"
same_everywhere input
rank true
move_on
rank 'rm -r input'
script 'rm -rf input; mkdir input; echo forcing >input/forcing.nc'
must_come_home

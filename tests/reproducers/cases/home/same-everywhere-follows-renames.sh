# MUST MOVE: between drains a rank renames the directory above input that is `--same-everywhere`, and makes the old one anew.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
same_everywhere case/input
rank 'echo grid >case/grid.nc'
move_on
rank 'mv case case.running; mkdir case'
move_on
rank 'cat case.running/input/forcing.nc; ls case'
move_on
rank 'cat case.running/input/forcing.nc; rmdir case; mv case.running case'
move_on
rank 'cat case/input/forcing.nc'
must_come_home

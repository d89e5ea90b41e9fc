# MUST MOVE: a moved rank removes its input, and the script stages it again by `cp -u`, which skips the outdated file. The script has that open, so the removal does not go ahead.
# Rule (limits.md): the staging leaves no trace, so the rank's removal holds. A control run has no drain, and keeps the input.
. "$CASES/steps.bash"
script 'echo forcing >master; cp -p master forcing.nc; exec 7<forcing.nc'
rank true
move_on
rank 'rm forcing.nc'
before=$(on_node 1 stat -c '%i %y %z' . forcing.nc)
script 'cp -pu master forcing.nc'
control && must_come_home
[[ $(on_node 1 stat -c '%i %y %z' . forcing.nc) == "$before" ]] || fail "the staging has left a trace"
env -C disk rm forcing.nc
must_come_home

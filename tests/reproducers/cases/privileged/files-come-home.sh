# MUST MOVE: on nodes without user namespaces, an ordinary user's rank writes local files, moves twice, and its files come home.
# It keeps its pid, its program and its groups, sees root's files as root's.
. "$CASES/site.bash"
CASES=$CASES/../home AS_USER=1
. "$CASES/steps.bash"
same_everywhere input
script 'echo staged >mesh'
facts='echo $$ $(hostname) $(readlink /proc/$$/exe /proc/$PPID/exe)'
rank "echo first >>log; chgrp 100 log; before=\$($facts)"
for method in pre-copy stop-and-copy; do
  move_on --method $method
  rank "cat mesh input/forcing.nc >>log; stat -c %u /etc/passwd; stat -c %g log; test \"\$before\" = \"\$($facts)\""
done
must_come_home

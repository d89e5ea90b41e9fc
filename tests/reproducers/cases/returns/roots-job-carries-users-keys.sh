# Each node has a home directory on a disk of its own that is like /tmp. A job of root's works in a directory in that home.
# Rule (security.md): credentials stay on their node. In a control run the working directory is root's.
AS_USER=0
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node "chmod 1777 .; mkdir -p me/.ssh me/run; echo 'key of $node' >me/.ssh/id_ed25519; chmod 700 me/.ssh; chown -R 1000:1000 me"; done
control && on $N0 'chown 0 me/run'
WORK=$DISK/me/run start_job -n 1 --spares 1
rank 0 "echo 'day 9' >log"
must_drain $N0
copies=$(on $N1 "grep -rl 'key of $N0' . || :")
rank 0 "cat log"
end_job
[[ -z $copies ]] || fail "the spare has the first node's key of that user, as $copies"
must_not_harm "day 9"

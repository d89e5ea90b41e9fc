# Each node has the same home directory of a user's on its own disk. A job of root's works in a directory in that home, and uploads its result with the user's .netrc.
# Rule (local-files.md): MUST NOT HARM. A credential stays, and the ranks see the destination's. In a control run there is no drain.
AS_USER=0
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node "mkdir -p me/run; echo login >me/.netrc; chown -R 1000:1000 me; chmod 1777 ."; done
WORK=$DISK/me/run start_job -n 1 --spares 1
rank 0 "cat ../.netrc"
control || must_drain $N0
rank 0 "cat ../.netrc 2>&1 || :"
end_job
check_job login login
ok

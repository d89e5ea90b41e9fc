# MUST MOVE: a process of a moved rank has no free descriptor, and removes a new file on the mount of its `--same-everywhere` input.
. "$CASES/own_mount.bash"
cc -xc -o remover - <<END || fail "set-up: no program"
#include <unistd.h>
#include <sys/resource.h>
int main(int n, char** words) { setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0}); return unlink(words[1]) != 0; }
END
rank true
move_on
rank "touch input/new; ../remover input/${REMOVED:-new}; ls input"
job_ends
is_same "the steps print" "$SCRATCH/right.log" "$SCRATCH/found.log"
on_node 2 test -e input/forcing.nc || fail "the spare has lost its input"
must_move

# NO DRAIN: on a node without user namespaces, an ordinary user's rank runs a set-group-ID helper and a static program.
# Rule: as under mpirun, the helper has its group, and the static program may give a file to another group of the user's.
. "$CASES/site.bash"
cc -static -x c -o give - <<<'#include <unistd.h>
int main(void) { return chown("record", -1, 100); }' || fail "set-up: the case's program does not build"
install -g 8 -m 2755 /usr/bin/id /usr/local/sbin/helper
. "$CASES/../apps/other-user.bash"
sed -i 's/--clear-groups/--groups 100/' "$FERRY"
control && skip "has no control"
launch 1 -n 1 sh -c '/usr/local/sbin/helper -g; : >record; ./give; stat -c %g record; readlink /var/local/ferry-guest/pids | wc -l'
must_be_right 8 100 1

# MUST NOT HARM: a static program asks for a closed local file's numbers before and after a drain.
# Rule: they are the same, or the drain is refused by name. With that name it succeeds.
. "$CASES/disks.bash"
cc -static -x c -o ask - <<<'#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  struct stat first, later;
  stat("disk/made", &first);
  close(creat("ready", 0600));
  while (access("asked", F_OK) != 0) usleep(10000);
  stat("disk/made", &later);
  puts(first.st_dev == later.st_dev && first.st_ino == later.st_ino ? "the same" : "others");
  fflush(stdout);
  while (access("stop", F_OK) != 0) usleep(10000);
}' || fail "set-up: the case's program does not build"
stage() { :; }
start_nodes_with_disks
start -n 1 sh -c ': >disk/made; ./ask; :'
drain 0
touch asked
await 30 test -s "$OUT" || fail "set-up: the program did not answer"
((DRAIN_STATUS == 0)) || grep -q "/ask, .*--accept file-attributes" "$DRAINS" || fail "$(drain_complaint)"
((DRAIN_STATUS == 0)) || drain 0 --accept file-attributes || fail "the name did not help: $(drain_complaint)"
finish
must_not_harm "the same"

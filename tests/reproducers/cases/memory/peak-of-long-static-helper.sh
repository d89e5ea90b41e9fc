# MUST NOT HARM: a rank of 250 MiB has run a static helper that waited often, computed for over a second, and took 250 MiB for a moment.
# The node of rank 0 has 400 MiB. Rule: the move there is refused by name, and the job ends with 0.
. "$CASES/memory-limit.inc"
cc -static -o take "$CASES/take.c"
cc -static -o helper -xc - <<<'#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
  int main(void) {
    for (int nap = 0; nap < 200; nap++) usleep(100);
    while (clock() < 1.2 * CLOCKS_PER_SEC) {}
    if (vfork() == 0) _exit(execl("./take", "take", "250", "0", NULL));
    wait(0);
  }'
limit_node_0 400
start -n 2 --slots 2 --ppn 1 python3 -c 'if True:
  import os, time
  if os.environ["FERRY_RANK"] == "1":
    state = b"1" * (250 << 20)
    os.waitpid(os.posix_spawn("./helper", ["helper"], os.environ), 0)
    open("ready", "w").close()
  while not os.path.exists("stop"): time.sleep(0.1)
  print("done")'
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
control || grep -q 'accept peak-memory' "$DRAINS" || fail "no refusal names the peak: $(head -1 "$DRAINS")"
must_not_harm done done

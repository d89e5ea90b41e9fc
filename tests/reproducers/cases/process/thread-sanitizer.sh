# NO DRAIN: a program without a race, built with -fsanitize=thread, opens a file in two threads.
# Rule: it ends with 0, as under mpirun.
cc -fsanitize=thread -o program -xc - <<<'#include <pthread.h>
#include <stdio.h>
void* go(void* name) { for (int i = 0; i < 300; i++) fclose(fopen(name, "w")); return 0; }
int main(void) { pthread_t t; pthread_create(&t, 0, go, "a"); go("b"); pthread_join(t, 0); puts("done"); }' || skip "needs libtsan"
launch 1 -n 1 ./program
((JOB_STATUS == 0)) || fail "exit $JOB_STATUS: $(grep -m1 Location "$ERR")"
must_be_right done

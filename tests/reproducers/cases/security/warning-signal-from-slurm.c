// At a signal it takes 6 s to write a checkpoint, and ends in order. It needs no MPI.
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t warned;
static void note(int number) {
  warned = number;
}

int main(void) {
  for (int number = 1; number < NSIG; number++) signal(number, number == SIGCONT ? SIG_DFL : note);
  fclose(fopen("ready", "w"));
  while (!warned) usleep(10000);
  for (int step = 0; step < 600; step++) usleep(10000);
  puts("the checkpoint is written");
}

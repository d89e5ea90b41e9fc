#include <pthread.h>
#include <signal.h>
#include <sys/auxv.h>

#include "job.h"

static int ends[2];
static volatile long began, written;

static void write_checkpoint(int signal, siginfo_t* info, void* context) {
  static char checkpoint[1 << 20];
  const unsigned long at = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RIP];
  if (began || at - getauxval(AT_SYSINFO_EHDR) >= 8192) return;
  began = 1;
  written = write(ends[1], checkpoint, sizeof checkpoint);
  close(ends[1]);
}

static void* read_the_clock(void* unused) {
  for (struct timespec now; !began;) clock_gettime(CLOCK_MONOTONIC, &now);
  return NULL;
}

int main(void) {
  begin();
  pthread_t thread;
  if (pipe(ends) != 0) abort();
  sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = write_checkpoint, .sa_flags = SA_SIGINFO},
            NULL);
  pthread_create(&thread, NULL, read_the_clock, NULL);
  while (!began) pthread_kill(thread, SIGUSR1), usleep(1000);
  ready();
  idle();
  for (char buffer[4096]; read(ends[0], buffer, sizeof buffer) > 0;) continue;
  pthread_join(thread, NULL);
  printf("rank %d: wrote %ld bytes\n", rank, written);
  return MPI_Finalize();
}

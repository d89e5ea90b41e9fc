// All threads of rank 1 are stopped while rank 0 locks, writes and reads its window. That works
// only where rank 0 reaches the memory itself. Each file "go-N" starts one such turn, and "stop"
// ends the job.
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#include "../channels/expect.h"

enum { tries_between_calls = 200 };

static void write_and_read(MPI_Win window, int value) {
  int found;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
  MPI_Accumulate(&value, 1, MPI_INT, 1, 0, 1, MPI_INT, MPI_REPLACE, window);
  MPI_Fetch_and_op(NULL, &found, MPI_INT, 1, 0, MPI_NO_OP, window);
  MPI_Win_unlock(1, window);
  EXPECT(found == value);
}

// A child stops this process, and watches the window, which it shares.
static int arrives_while_stopped(const volatile int* word, int value) {
  if (fork() == 0) {
    kill(getppid(), SIGSTOP);
    const int was_early = *word == value;
    for (int tries = 0; *word != value && tries < tries_between_calls; tries++) usleep(1000);
    const int has_arrived = !was_early && *word == value;
    kill(getppid(), SIGCONT);
    _exit(has_arrived);
  }
  int status;
  EXPECT(wait(&status) > 0 && WIFEXITED(status));
  return WEXITSTATUS(status);
}

// The first calls after a move are orders, since the memory has yet to be lent.
static void take_turn(MPI_Win window, const int* word) {
  static int value;
  for (int has_arrived = 0; !has_arrived;) {
    value++;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) usleep(20000);
    if (rank == 0) write_and_read(window, value);
    if (rank == 1) has_arrived = arrives_while_stopped(word, value);
    MPI_Bcast(&has_arrived, 1, MPI_INT, 1, MPI_COMM_WORLD);
  }
}

static int is_told_to_go(int turn) {
  char name[32];
  snprintf(name, sizeof name, "go-%d", turn);
  while (access(name, F_OK) != 0 && access("stop", F_OK) != 0) usleep(1000);
  return access(name, F_OK) == 0;
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  int* word;
  MPI_Win window;
  MPI_Win_allocate(sizeof *word, sizeof *word, MPI_INFO_NULL, MPI_COMM_WORLD, &word, &window);
  *word = 0;
  for (int turn = 0; is_told_to_go(turn); turn++) {
    take_turn(window, word);
    if (rank == 0) printf("turn %d\n", turn);
  }
  MPI_Win_free(&window);
  return end();
}

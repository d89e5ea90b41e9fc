// Forked children exit in the ordinary way while their parent has messages under way.
#include <sys/wait.h>
#include <unistd.h>

#include "expect.h"

int main(void) {
  begin(MPI_THREAD_SINGLE);
  const int left = (rank + size - 1) % size;
  for (int round = 0; round < 50; round++) {
    MPI_Send(&round, 1, MPI_INT, (rank + 1) % size, 0, MPI_COMM_WORLD);
    const pid_t child = fork();
    if (child == 0) exit(0);
    int status, value;
    EXPECT(waitpid(child, &status, 0) == child && status == 0);
    MPI_Recv(&value, 1, MPI_INT, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    EXPECT(value == round);
  }
  return end();
}

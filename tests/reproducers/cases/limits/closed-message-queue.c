// Rank 1 leaves a message in a POSIX queue, closes it, and opens it again after the drain.
#include <mqueue.h>

#include "job.h"

int main(void) {
  begin();
  struct mq_attr sizes = {.mq_maxmsg = 1, .mq_msgsize = 8};
  mqd_t queue = rank == 1 ? mq_open("/work", O_CREAT | O_RDWR, 0600, &sizes) : -1;
  if (rank == 1 && (mq_send(queue, "kept", 5, 0) != 0 || mq_close(queue) != 0))
    MPI_Abort(MPI_COMM_WORLD, 77);
  ready();
  idle();
  char message[8] = "lost";
  if (rank == 1) mq_receive(mq_open("/work", O_RDONLY | O_NONBLOCK), message, sizeof message, NULL);
  if (rank == 1) printf("the message is %s\n", message);
  return MPI_Finalize();
}

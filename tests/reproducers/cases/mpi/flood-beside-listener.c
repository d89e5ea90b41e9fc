// A thread of rank 0 listens for rank 2's last word. Meanwhile the main thread needs a token that
// rank 1 passes through rank 3, after all its records.
#include <pthread.h>

#include "job.h"

enum { record_bytes = 32 << 10, records = 16000 };

static char record[record_bytes];

static void await_word(int source) {
  MPI_Recv(NULL, 0, MPI_BYTE, source, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void send_word(int destination) {
  MPI_Send(NULL, 0, MPI_BYTE, destination, 1, MPI_COMM_WORLD);
}

static void* listen_for_the_end(void*) {
  await_word(2);
  return NULL;
}

int main(void) {
  int level;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    pthread_t listener;
    pthread_create(&listener, NULL, listen_for_the_end, NULL);
    usleep(200000);  // the listener should be the thread that polls
    await_word(3);
    send_word(2);
    pthread_join(listener, NULL);
    for (int i = 0; i < records; i++)
      MPI_Recv(record, record_bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    puts("all received");
  }
  for (int i = 0; rank == 1 && i < records; i++)
    MPI_Send(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  if (rank > 1) await_word(rank - 2);
  if (rank > 0) send_word(rank == 1 ? 3 : 0);
  return MPI_Finalize();
}

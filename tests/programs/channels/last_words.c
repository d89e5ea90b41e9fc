// Each communicator inherits an attribute. In even turns its destructor receives a last message,
// and in odd turns nobody does. In the third a persistent request outlasts MPI_Comm_free.
#include "expect.h"

static int turn, words_received;

static void receive(MPI_Comm own) {
  int word = 0;
  MPI_Recv(&word, 1, MPI_INT, 0, 0, own, MPI_STATUS_IGNORE);
  EXPECT(word == turn);
  words_received++;
}

static int take_last_word(MPI_Comm own, int key, void* value, void* state) {
  (void)key, (void)value, (void)state;
  if (rank == 1 && turn % 2 == 0 && own != MPI_COMM_WORLD) receive(own);
  return MPI_SUCCESS;
}

int main(void) {
  begin(MPI_THREAD_MULTIPLE);
  int key, unused;
  MPI_Comm_create_keyval(MPI_COMM_DUP_FN, take_last_word, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
  for (turn = 1; turn <= 4; turn++) {
    MPI_Comm own;
    MPI_Request request;
    MPI_Comm_dup(MPI_COMM_WORLD, &own);
    if (turn == 3) MPI_Recv_init(&unused, 1, MPI_INT, 0, 1, own, &request);
    for (int step = 0; step < 2 && rank == 0; step++) MPI_Send(&turn, 1, MPI_INT, 1, 0, own);
    if (rank == 1) receive(own);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Comm_free(&own);
    if (turn == 3) MPI_Request_free(&request);
  }
  EXPECT(words_received == (rank == 1 ? 6 : 0));
  return end();
}

// Two synchronous sends with one envelope. The receiver sets the first aside with MPI_Mprobe, and
// takes the second. Only the second may end then.
#include "expect.h"

enum { words_max = 100000 };

static int first[words_max], second[words_max];

static void send_two(int words) {
  MPI_Request requests[2];
  int has_ended;
  for (int at = 0; at < words; at++) first[at] = at, second[at] = -at;
  MPI_Issend(first, words, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[0]);
  MPI_Issend(second, words, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[1]);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
  MPI_Test(&requests[0], &has_ended, MPI_STATUS_IGNORE);
  EXPECT(!has_ended);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
}

static void receive_two(int words) {
  MPI_Message aside;
  MPI_Mprobe(0, 0, MPI_COMM_WORLD, &aside, MPI_STATUS_IGNORE);
  MPI_Recv(second, words, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Mrecv(first, words, MPI_INT, &aside, MPI_STATUS_IGNORE);
  for (int at = 0; at < words; at++) EXPECT(first[at] == at && second[at] == -at);
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  const int sizes[] = {0, 2, 2000, words_max};
  for (int turn = 0; turn < 4; turn++) (rank == 0 ? send_two : receive_two)(sizes[turn]);
  return end();
}

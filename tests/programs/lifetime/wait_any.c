// Ends each round's receives with MPI_Waitany or MPI_Testany, until there is a file "stop". Each
// must end once, with its own index, status and contents.
#include <unistd.h>

#include "../defects/defect.h"

enum { count = 6 };

static int end_any(MPI_Request* requests, int polls, MPI_Status* status) {
  int index = -1;
  for (int done = 0; polls && !done;) MPI_Testany(count, requests, &index, &done, status);
  if (!polls) MPI_Waitany(count, requests, &index, status);
  return index;
}

static void exchange(int round) {
  MPI_Request requests[count];
  MPI_Status status;
  int values[count], ended = 0;
  for (int i = 0; i < count; ++i)
    MPI_Irecv(&values[i], 1, MPI_INT, 1 - rank, i, MPI_COMM_WORLD, &requests[i]);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int i = count; i-- > 0;)
    MPI_Send(&(int){round + i}, 1, MPI_INT, 1 - rank, i, MPI_COMM_WORLD);
  for (int open = count; open > 0; --open) {
    const int index = end_any(requests, round % 2, &status);
    EXPECT(index >= 0 && index < count && (ended >> index & 1) == 0);
    EXPECT(status.MPI_TAG == index && values[index] == round + index &&
           requests[index] == MPI_REQUEST_NULL);
    ended |= 1 << index;
  }
  EXPECT(end_any(requests, round % 2, &status) == MPI_UNDEFINED);
}

int main(void) {
  begin();
  for (int round = 0, going = 1; going; ++round) {
    exchange(round);
    if (round == 1 && rank == 0) puts("ready");
    going = access("stop", F_OK) != 0;
    MPI_Allreduce(MPI_IN_PLACE, &going, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
  }
  return end();
}

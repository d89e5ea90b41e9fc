#include "job.h"

enum { count = 1 << 20 };
static int message[count];

int main(void) {
  begin();
  if (rank == 2) return MPI_Finalize();
  MPI_Session session;
  MPI_Group all, two;
  MPI_Comm pair;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &all);
  MPI_Group_incl(all, 2, (int[]){0, 1}, &two);
  MPI_Comm_create_from_group(two, "pair", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &pair);
  if (rank == 0) {
    message[count - 1] = 7;
    MPI_Isend(message, count, MPI_INT, 1, 0, pair, &request);
  } else {
    MPI_Recv(message, count, MPI_INT, 0, 0, pair, MPI_STATUS_IGNORE);
    printf("got %d\n", message[count - 1]);
  }
  MPI_Finalize();
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Comm_free(&pair);
  MPI_Group_free(&two);
  MPI_Group_free(&all);
  return MPI_Session_finalize(&session);
}

// MPI_Init and MPI_Finalize, and then a session. Both use a persistent buffered send.
#include "job.h"

static void exchange(MPI_Comm all) {
  static char room[9999];
  int got, bytes;
  void* detached;
  MPI_Request send;
  MPI_Buffer_attach(room, sizeof room);
  MPI_Bsend_init(&rank, 1, MPI_INT, 1 - rank, 0, all, &send);
  MPI_Start(&send);
  MPI_Wait(&send, MPI_STATUS_IGNORE);
  MPI_Recv(&got, 1, MPI_INT, 1 - rank, 0, all, MPI_STATUS_IGNORE);
  MPI_Request_free(&send);
  MPI_Buffer_detach(&detached, &bytes);
  printf("got %d\n", got);
}

int main(void) {
  begin();
  exchange(MPI_COMM_WORLD);
  MPI_Finalize();
  MPI_Session session;
  MPI_Group group;
  MPI_Comm all;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, "all", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &all);
  MPI_Group_free(&group);
  exchange(all);
  MPI_Comm_free(&all);
  MPI_Session_finalize(&session);
}

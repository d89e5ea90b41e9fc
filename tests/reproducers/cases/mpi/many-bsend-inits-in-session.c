// A program of sessions with 3,000 persistent buffered sends, as for 26 neighbours and 120 fields.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { sends = 3000 };

int main(void) {
  MPI_Session session;
  MPI_Group group;
  MPI_Comm world;
  MPI_Request requests[sends];
  int rank, got, bytes = 1 << 20;
  void* buffer = malloc(bytes);
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, "model", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &world);
  MPI_Comm_rank(world, &rank);
  MPI_Buffer_attach(buffer, bytes);
  for (int i = 0; i < sends; i++)
    MPI_Bsend_init(&rank, 1, MPI_INT, rank ^ 1, 0, world, &requests[i]);
  MPI_Startall(sends, requests);
  MPI_Waitall(sends, requests, MPI_STATUSES_IGNORE);
  for (int i = 0; i < sends; i++) {
    MPI_Recv(&got, 1, MPI_INT, rank ^ 1, 0, world, MPI_STATUS_IGNORE);
    MPI_Request_free(&requests[i]);
  }
  MPI_Buffer_detach(&buffer, &bytes);
  printf("rank %d got %d\n", rank, got);
  MPI_Group_free(&group);
  MPI_Comm_free(&world);
  MPI_Session_finalize(&session);
}

// Rank 1 calls MPI_Comm_create_from_group a second after rank 0, or the other way round.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int late = atoi(argv[1]), rank, one = 1, sum;
  MPI_Session session;
  MPI_Group group;
  MPI_Comm comms[2];
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Group_rank(group, &rank);
  MPI_Comm_create_from_group(group, "first", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &comms[0]);
  // The late rank is in MPI meanwhile, so that it takes in what the other sends.
  for (int i = 0, found; rank == late && i < 100; i++, usleep(10000))
    if (argc < 3) MPI_Iprobe(MPI_ANY_SOURCE, 0, comms[0], &found, MPI_STATUS_IGNORE);
  MPI_Comm_create_from_group(group, "second", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &comms[1]);
  MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, comms[1]);
  MPI_Comm_free(&comms[0]), MPI_Comm_free(&comms[1]), MPI_Group_free(&group);
  MPI_Session_finalize(&session);
  if (rank == 0) printf("sum %d\n", sum);
}

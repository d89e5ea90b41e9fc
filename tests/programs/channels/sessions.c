// As many sessions as are asked for, one after the other. Open MPI 4 has no sessions.
#include "expect.h"

int main(int argc, char** argv) {
  const int rounds = argc > 1 ? atoi(argv[1]) : 1;
#if MPI_VERSION >= 4 || OMPI_MAJOR_VERSION >= 5
  for (int round = 0, count; round < rounds; round++) {
    MPI_Session session;
    MPI_Group group;
    MPI_Comm all;
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
    MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
    MPI_Comm_create_from_group(group, "all", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &all);
    MPI_Comm_rank(all, &rank);
    MPI_Comm_size(all, &size);
    MPI_Allreduce(&(int){1}, &count, 1, MPI_INT, MPI_SUM, all);
    EXPECT(count == size && size > 1);
    MPI_Group_free(&group);
    MPI_Comm_free(&all);
    MPI_Session_finalize(&session);
  }
  if (rank == 0) puts("ok");
#else
  EXPECT(rounds == 0);
#endif
}

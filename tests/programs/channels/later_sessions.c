// Sessions one after the other, and no MPI_Init. The argument says what each does: a put with a
// derived datatype, or a persistent buffered send. Open MPI 4 has no sessions.
#include <string.h>

#include "expect.h"

#if MPI_VERSION >= 4
// The library may give the program's key a number that an earlier session has used.
static void put(MPI_Comm all, int has_attribute) {
  int own[3] = {0}, values[3] = {7, 7, 7}, key;
  MPI_Datatype ends;
  MPI_Type_vector(2, 1, 2, MPI_INT, &ends);
  MPI_Type_commit(&ends);
  if (has_attribute) {
    MPI_Type_create_keyval(MPI_TYPE_NULL_COPY_FN, MPI_TYPE_NULL_DELETE_FN, &key, NULL);
    MPI_Type_set_attr(ends, key, values);
    MPI_Type_free_keyval(&key);
  }
  MPI_Win window;
  MPI_Win_create(own, sizeof own, sizeof(int), MPI_INFO_NULL, all, &window);
  MPI_Win_fence(0, window);
  MPI_Put(values, 1, ends, 1 - rank, 0, 1, ends, window);
  MPI_Win_fence(0, window);
  EXPECT(own[0] == 7 && own[1] == 0 && own[2] == 7);
  MPI_Win_free(&window);
  MPI_Type_free(&ends);
}

static void send_buffered(MPI_Comm all) {
  static char buffer[1000];
  int received, index, bytes;
  void* detached;
  MPI_Request request;
  MPI_Buffer_attach(buffer, sizeof buffer);
  MPI_Bsend_init(&rank, 1, MPI_INT, 1 - rank, 0, all, &request);
  MPI_Start(&request);
  MPI_Recv(&received, 1, MPI_INT, 1 - rank, 0, all, MPI_STATUS_IGNORE);
  MPI_Waitany(1, &request, &index, MPI_STATUS_IGNORE);
  EXPECT(index == 0 && received == 1 - rank);
  MPI_Request_free(&request);
  MPI_Buffer_detach(&detached, &bytes);
}
#endif

int main(int argc, char** argv) {
  EXPECT(argc == 2 && *argv[1] != 0);
#if MPI_VERSION >= 4
  for (int round = 0; round < 3; round++) {
    MPI_Session session;
    MPI_Group group;
    MPI_Comm all;
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
    MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
    MPI_Comm_create_from_group(group, "all", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &all);
    MPI_Comm_rank(all, &rank);
    strcmp(argv[1], "put") == 0 ? put(all, round > 0) : send_buffered(all);
    MPI_Group_free(&group);
    MPI_Comm_free(&all);
    MPI_Session_finalize(&session);
  }
  if (rank == 0) puts("ok");
#endif
}

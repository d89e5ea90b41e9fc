// MPI_Isend needs nothing of its receiver, and a rank that does little else still works.
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "expect.h"

enum { record_bytes = 4000, records = 20000, rounds = 20, notes_per_round = 15000 };

static char record[record_bytes];

static void receive(int count, int bytes) {
  for (int i = 0; i < count; i++)
    MPI_Recv(record, bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void send_and_free(int tag) {
  MPI_Request request;
  MPI_Isend(record, 1, MPI_BYTE, 0, tag, MPI_COMM_WORLD, &request);
  MPI_Request_free(&request);
}

static void tell(const char* name) {
  close(creat(name, 0644));
}

static void await(const char* name) {
  while (unlink(name) != 0) usleep(1000);
}

// Rank 0 stays out of MPI until all sends have begun.
static void send_to_absent_rank(void) {
  static MPI_Request requests[records];
  if (rank == 0) {
    await("begun");
    return receive(records, record_bytes);
  }
  for (int i = 0; i < records; i++)
    MPI_Isend(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &requests[i]);
  tell("begun");
  MPI_Waitall(records, requests, MPI_STATUSES_IGNORE);
}

static long peak_mebibytes(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss >> 10;
}

// The sender never waits or tests, and still its requests must not pile up.
static void send_without_testing(void) {
  const long before = peak_mebibytes();
  for (int round = 0; round < rounds; round++) {
    for (int i = 0; rank == 1 && i < notes_per_round; i++) send_and_free(0);
    if (rank == 0) receive(notes_per_round, 1);
    if (rank == 0) await("sent"), tell("received");
    if (rank == 1) tell("sent"), await("received");
  }
  EXPECT(rank == 0 || peak_mebibytes() - before < 64);
}

// Each test has a send to end, and must see the message all the same.
static void send_before_each_test(void) {
  if (rank == 0) {
    receive(1, 1);
    MPI_Send(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    for (MPI_Status status = {0}; status.MPI_TAG == 0;)
      MPI_Recv(record, 1, MPI_BYTE, 1, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    return;
  }
  MPI_Request stop;
  MPI_Irecv(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &stop);
  for (int has_come = 0; !has_come; MPI_Test(&stop, &has_come, MPI_STATUS_IGNORE)) send_and_free(0);
  MPI_Send(record, 1, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  send_without_testing();
  MPI_Barrier(MPI_COMM_WORLD);
  send_before_each_test();
  send_to_absent_rank();
  return end();
}

// Latency, bandwidth and message rate between ranks 0 and 1: the median of several batches each.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { batches = 15, window = 64, bytes_max = 1 << 20 };

static int rank;
static char *out, *in;

static void ping_pong(int bytes) {
  if (rank == 0) MPI_Send(out, bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
  MPI_Recv(in, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Send(out, bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
}

// As in a halo exchange, the message is written just before it is sent.
static void exchange(int bytes) {
  MPI_Request requests[2];
  memset(out, bytes + out[0] + 1, bytes);
  MPI_Irecv(in, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &requests[0]);
  MPI_Isend(out, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &requests[1]);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

static void stream(int bytes) {
  MPI_Request requests[window];
  for (int each = 0; each < window; each++) {
    if (rank == 0) MPI_Isend(out, bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &requests[each]);
    if (rank == 1) MPI_Irecv(in, bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &requests[each]);
  }
  MPI_Waitall(window, requests, MPI_STATUSES_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
}

static void compute(double microseconds) {
  for (const double until = MPI_Wtime() + microseconds / 1e6; MPI_Wtime() < until;) continue;
}

// Six fields go out, and should travel during the 100 microseconds that follow.
static void overlap(int bytes) {
  enum { fields = 6 };
  MPI_Request requests[2 * fields];
  for (int each = 0; each < fields; each++) {
    MPI_Irecv(in + each * bytes, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &requests[each]);
    MPI_Isend(out, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &requests[fields + each]);
  }
  compute(100);
  MPI_Waitall(2 * fields, requests, MPI_STATUSES_IGNORE);
}

static void exchange_column(int bytes) {
  MPI_Datatype column;
  MPI_Type_vector(bytes / 8, 1, 16, MPI_DOUBLE, &column);
  MPI_Type_commit(&column);
  MPI_Sendrecv(out, 1, column, 1 - rank, 0, in, 1, column, 1 - rank, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  MPI_Type_free(&column);
}

static void test_until_done(int bytes) {
  MPI_Request request;
  MPI_Irecv(in, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &request);
  MPI_Send(out, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD);
  for (int done = 0; !done;) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
}

// The ranks take turns at being late, so that every wake-up delays the next step.
static void straggle(int microseconds) {
  static int turn;
  if (turn++ % 2 == rank) compute(microseconds);
  MPI_Barrier(MPI_COMM_WORLD);
}

static void reduce(int bytes) {
  MPI_Allreduce(out, in, bytes, MPI_BYTE, MPI_BOR, MPI_COMM_WORLD);
}

static void probe_in_vain(int tag) {
  int found;
  MPI_Iprobe(MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
}

static int by_value(const void* left, const void* right) {
  return (*(const double*)left > *(const double*)right) -
         (*(const double*)left < *(const double*)right);
}

static void measure(const char* name, void (*step)(int), int bytes, int steps, int messages) {
  double seconds[batches];
  for (int batch = 0; batch < batches; batch++) {
    MPI_Barrier(MPI_COMM_WORLD);
    const double began = MPI_Wtime();
    for (int each = 0; each < steps; each++) step(bytes);
    seconds[batch] = (MPI_Wtime() - began) / steps / messages;
  }
  qsort(seconds, batches, sizeof *seconds, by_value);
  if (rank == 0) printf("%s %d %.3f us\n", name, bytes, seconds[batches / 2] * 1e6);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  out = memset(malloc(bytes_max), 1, bytes_max);
  in = memset(malloc(bytes_max), 1, bytes_max);
  measure("one-way", ping_pong, 8, 2000, 2);
  measure("one-way", ping_pong, 16 << 10, 300, 2);
  measure("one-way", ping_pong, bytes_max, 30, 2);
  measure("exchange", exchange, 1 << 10, 1000, 1);
  measure("exchange", exchange, 16 << 10, 300, 1);
  measure("exchange", exchange, 128 << 10, 100, 1);
  measure("stream", stream, 8, 50, window);
  measure("stream", stream, bytes_max, 1, window);
  measure("allreduce", reduce, 8, 1000, 1);
  measure("allreduce", reduce, 64 << 10, 100, 1);
  measure("overlap", overlap, 2 << 10, 100, 1);
  measure("column", exchange_column, 16 << 10, 100, 1);
  measure("test", test_until_done, 8, 1000, 1);
  measure("straggler", straggle, 2000, 4, 1);
  measure("straggler", straggle, 25000, 2, 1);
  measure("iprobe", probe_in_vain, 0, 100000, 1);
  MPI_Finalize();
}

// device_pointers [window|origin|crash|time]: gives MPI device pointers, and checks every word that
// it gets, until the file "stop" exists.
#include <mpi.h>
#include <string.h>
#include <unistd.h>

#include "driver_calls.h"

enum { words_max = 1 << 17 };
static long host[2 * words_max];
static char *out, *in;
static int rank, size, up, down;

static void fill(char* buffer, long words, long first) {
  for (long i = 0; i < words; ++i) host[i] = first + 7 * i;
  CUDA(cuMemcpy, buffer, host, 8 * words);
  CUDA(cuCtxSynchronize, 0);
}

static void expect(const char* what, char* buffer, long words, long first, long stride) {
  CUDA(cuMemcpy, host, buffer, 8 * words);
  for (long i = 0; i < words; ++i) check_cuda(what, host[i] != first + stride * i);
}

static void exchange(long step, int words) {
  fill(out, 2 * words, step + rank);
  MPI_Sendrecv(out, words, MPI_LONG, up, 0, in, words, MPI_LONG, down, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  expect("a message", in, words, step + down, 7);
  for (long i = 0; i < words; ++i) host[i] = rank - i;
  MPI_Request request;
  MPI_Irecv(in, words, MPI_LONG, down, 1, MPI_COMM_WORLD, &request);
  MPI_Send(host, words, MPI_LONG, up, 1, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  expect("a message from the host", in, words, down, -1);
  if (words > 1024) return;
  MPI_Datatype every_other;
  MPI_Type_vector(words, 1, 2, MPI_LONG, &every_other);
  MPI_Type_commit(&every_other);
  MPI_Sendrecv(out, 1, every_other, up, 2, in, words, MPI_LONG, down, 2, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  MPI_Type_free(&every_other);
  expect("a vector", in, words, step + down, 14);
}

static void combine(long step, int words) {
  const long sum = size * step + size * (size - 1) / 2;
  fill(out, words, step + rank);
  MPI_Allreduce(out, in, words, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  expect("MPI_Allreduce", in, words, sum, 7 * size);
  MPI_Scan(out, in, words, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
  expect("MPI_Scan", in, words, step + rank, 7);
  MPI_Reduce(out, in, words, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0) expect("MPI_Reduce", in, words, sum, 7 * size);
  MPI_Allgather(out, 1, MPI_LONG, in, 1, MPI_LONG, MPI_COMM_WORLD);
  expect("MPI_Allgather", in, size, step, 1);
  MPI_Allreduce(MPI_IN_PLACE, out, words, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  expect("MPI_Allreduce in place", out, words, sum, 7 * size);
  fill(out, words, step + rank);
  MPI_Bcast(out, words, MPI_LONG, 1, MPI_COMM_WORLD);
  expect("MPI_Bcast", out, words, step + 1, 7);
}

static void use_window(char* exposed, char* origin) {
  MPI_Win window;
  MPI_Win_create(exposed, 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  MPI_Put(origin, 1, MPI_LONG, up, 0, 1, MPI_LONG, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
}

static void time_messages(void* buffer, int words) {
  enum { count = 400 };
  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  for (int i = 0; i < count; ++i) {
    if ((i + rank) % 2 == 0)
      MPI_Send(buffer, words, MPI_LONG, up, 0, MPI_COMM_WORLD);
    else
      MPI_Recv(buffer, words, MPI_LONG, down, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == 0)
    printf("%d bytes in %s memory: %.1f us one way\n", 8 * words,
           buffer == host ? "host" : "device", (MPI_Wtime() - began) / count * 1e6);
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  const char* mode = argc > 1 ? argv[1] : "";
  out = start_cuda_with(2 * sizeof host);
  in = out + sizeof host;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  up = (rank + 1) % size, down = (rank + size - 1) % size;
  if (strcmp(mode, "crash") == 0) *(volatile char*)"read-only" = 0;
  if (strcmp(mode, "window") == 0) use_window(in, (char*)host);
  if (strcmp(mode, "origin") == 0) use_window((char*)host, out);
  for (int i = 0; strcmp(mode, "time") == 0 && i < 12; ++i)
    time_messages(i % 2 ? out : (void*)host, i < 6 ? 1 : words_max);
  for (int step = 0, stops = 0; !stops; ++step) {
    for (int words = 2; words <= words_max; words *= 16)
      exchange(step, words), combine(step, words);
    usleep(20000);
    stops = access("stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (step == 0) puts("running");
  }
  puts("right");
  return MPI_Finalize();
}

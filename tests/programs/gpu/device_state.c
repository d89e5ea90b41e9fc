// device_state MIB [managed|small-managed|ipc|nccl|mps|child|fork]: keeps its state in device
// memory, and checks every word of it, until the file "stop" exists.
#include <mpi.h>
#include <netinet/in.h>
#include <string.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include "driver_calls.h"

enum { words = 1 << 14 };
static unsigned long block[words];
static char* state;
static size_t blocks;

static unsigned long word_of(unsigned long step, int index) {
  const unsigned long mixed = (step * words + index + getpid()) * 0x9e3779b97f4a7c15;
  return mixed ^ mixed >> 29;
}

static void write_block(unsigned long step) {
  for (int i = 0; i < words; ++i) block[i] = word_of(step, i);
  CUDA(cuMemcpy, state + step % blocks * sizeof block, block, sizeof block);
}

static void check_block(unsigned long step) {
  CUDA(cuMemcpy, block, state + step % blocks * sizeof block, sizeof block);
  for (int i = 0; i < words; ++i) check_cuda("the comparison", block[i] != word_of(step, i));
}

static void start(size_t mebibytes) {
  blocks = (mebibytes << 20) / sizeof block;
  state = start_cuda_with(mebibytes << 20);
  for (size_t step = 0; step < blocks; ++step) write_block(step);
}

static void run(int uses_mpi) {
  unsigned long step = 0;
  for (int stops = 0; !stops; ++step) {
    check_block(step);
    write_block(step + blocks);
    usleep(50000);
    stops = access("stop", F_OK) == 0;
    if (uses_mpi) MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (step == 0) puts("running");
  }
  for (size_t i = 0; i < blocks; ++i) check_block(step + i);
  puts("right");
}

static void use(const char* feature) {
  static char handle[64];
  struct sockaddr_un server = {AF_UNIX, "nvidia-mps/control"};
  if (strcmp(feature, "managed") == 0) CUDA(cuMemAllocManaged, handle, 64UL << 20, 1);
  if (strcmp(feature, "small-managed") == 0) CUDA(cuMemAllocManaged, handle, 4096UL, 1);
  if (strcmp(feature, "ipc") == 0) CUDA(cuIpcGetMemHandle, handle, state);
  if (strcmp(feature, "nccl") == 0 && dlopen("libnccl.so.1", RTLD_NOW))
    listen(socket(AF_INET, SOCK_STREAM, 0), 1);
  if (strcmp(feature, "mps") == 0)
    check_cuda("connect", connect(socket(AF_UNIX, SOCK_STREAM, 0), (void*)&server, sizeof server));
  if (strcmp(feature, "fork") == 0 && fork() == 0) {
    while (access("stop", F_OK) != 0) usleep(10000);
    _exit(0);
  }
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  const char* feature = argc > 2 ? argv[2] : "";
  if (strcmp(feature, "child") == 0 && fork() == 0) return start(atol(argv[1])), run(0), 0;
  MPI_Init(&argc, &argv);
  start(atol(argv[1]));
  use(feature);
  run(1);
  MPI_Finalize();
  int status = 0;
  wait(&status);
  return status != 0;
}

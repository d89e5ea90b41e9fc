// stencil MIB STEPS|- [FEATURE...]: an MPI stencil on a chaotic map, so that one wrong bit spreads. With "-" it runs
// until the file "stop" exists. The features are graph, pool, pinned, managed and ipc.
// stencil fill: takes all of the GPU's free memory, until its input ends.
#include <mpi.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <set>
#include <string>
#include <vector>

#define CHECK(call) \
  if (const int status = (call)) printf("%s has returned %d\n", #call, status), exit(1)

using Word = unsigned long long;
constexpr size_t width = 4096, row_bytes = 8 * width, pinned_bytes = 256 << 20;

__device__ Word mix(Word word) {
  word = (word ^ word >> 31) * 0x9e3779b97f4a7c15;
  return (word ^ word >> 29) * 0xbf58476d1ce4e5b9;
}

__global__ void start(double* field, size_t count, int seed) {
  for (size_t i = blockIdx.x * 256ul + threadIdx.x; i < count; i += gridDim.x * 256ul)
    field[i] = (mix(i + 1 + seed * count) >> 11) * 0x1p-53;
}

__global__ void advance(const double* from, double* to) {
  const size_t i = width + blockIdx.x * 256ul + threadIdx.x;
  const double x = 0.96 * from[i] + 0.01 * (from[i - 1] + from[i + 1] + from[i - width] + from[i + width]);
  to[i] = 3.99 * x * (1 - x);
}

__device__ Word digest;

__global__ void add_to_digest(const double* field, size_t count) {
  Word sum = 0;
  for (size_t i = blockIdx.x * 256ul + threadIdx.x; i < count; i += gridDim.x * 256ul)
    sum += mix(__double_as_longlong(field[i]) + mix(i));
  atomicAdd(&digest, sum);
}

int fill() {
  void* memory;
  for (size_t bytes = 1ul << 36; bytes >= 1 << 24; bytes /= 2) {
    while (cudaMalloc(&memory, bytes) == cudaSuccess) continue;
  }
  puts("full");
  return getchar(), 0;
}

int main(int argc, char** argv) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  if (argc == 2) return fill();
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const std::set<std::string> features(argv + 3, argv + argc);
  const size_t rows = (atol(argv[1]) << 20) / 2 / row_bytes, count = rows * width;
  const long steps = atol(argv[2]);

  cudaStream_t stream;
  double *u, *v, *halo;
  char *pinned = nullptr, *managed;
  cudaIpcMemHandle_t handle;
  CHECK(cudaStreamCreateWithFlags(&stream, cudaStreamNonBlocking));
  for (double** field : {&u, &v}) {
    CHECK(features.count("pool") ? cudaMallocAsync(field, 8 * count, stream) : cudaMalloc(field, 8 * count));
    start<<<1024, 256, 0, stream>>>(*field, count, rank + (field == &v) * size);
  }
  CHECK(cudaMallocHost(&halo, 4 * row_bytes));
  if (features.count("pinned")) {  // only the GPU writes it, so the kernel sees no write
    CHECK(cudaMallocHost(&pinned, pinned_bytes));
    memset(pinned, 1, pinned_bytes);
  }
  if (features.count("managed")) CHECK(cudaMallocManaged(&managed, 1 << 20) ?: cudaMemset(managed, 1, 1 << 20));
  if (features.count("ipc")) CHECK(cudaIpcGetMemHandle(&handle, u));

  const auto two_steps = [&] {
    advance<<<(count - 2 * width) / 256, 256, 0, stream>>>(u, v);
    advance<<<(count - 2 * width) / 256, 256, 0, stream>>>(v, u);
  };
  cudaGraphExec_t graph = nullptr;
  if (cudaGraph_t captured; features.count("graph")) {
    CHECK(cudaStreamBeginCapture(stream, cudaStreamCaptureModeGlobal));
    two_steps();
    CHECK(cudaStreamEndCapture(stream, &captured) ?: cudaGraphInstantiate(&graph, captured));
  }

  const auto copy = [&](void* to, const void* from, size_t bytes) {
    CHECK(cudaMemcpyAsync(to, from, bytes, cudaMemcpyDefault, stream));
  };
  const int up = (rank + 1) % size, down = (rank + size - 1) % size;
  long step = 0;
  for (double last = MPI_Wtime();; ++step) {
    int stops = steps ? step == steps : access("stop", F_OK) == 0;
    MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (stops) break;
    graph ? void(cudaGraphLaunch(graph, stream)) : two_steps();
    copy(halo, u + width, row_bytes);
    copy(halo + width, u + count - 2 * width, row_bytes);
    if (pinned) copy(pinned + step * 4096 * 257 % pinned_bytes, u + width, 4096);
    CHECK(cudaStreamSynchronize(stream));
    MPI_Sendrecv(halo, width, MPI_DOUBLE, down, 0, halo + 3 * width, width, MPI_DOUBLE, up, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Sendrecv(halo + width, width, MPI_DOUBLE, up, 1, halo + 2 * width, width, MPI_DOUBLE, down, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    copy(u, halo + 2 * width, row_bytes);
    copy(u + count - width, halo + 3 * width, row_bytes);
    if (!steps) usleep(20000);  // so that the undisturbed run is short
    if (rank == 0 && step == 2) puts("running");
    if (rank == 0 && step > 2 && MPI_Wtime() - last > 0.25) printf("stall %.2f s\n", MPI_Wtime() - last);
    last = MPI_Wtime();
  }

  Word own;
  add_to_digest<<<1024, 256, 0, stream>>>(u, count);
  CHECK(cudaStreamSynchronize(stream) ?: cudaMemcpyFromSymbol(&own, digest, sizeof own));
  for (size_t i = 0; pinned && i < pinned_bytes / 8; ++i) own = own * 0x100000001b3 + ((Word*)pinned)[i];
  MPI_Allreduce(MPI_IN_PLACE, &own, 1, MPI_UNSIGNED_LONG_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("result %ld %llx\n", step, own);
  return MPI_Finalize();
}

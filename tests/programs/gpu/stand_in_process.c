// The driver within a program. Like the real one it holds /dev/nvidiactl and a listener, hands out
// addresses that the CPU cannot touch, and has a thread that moves the device memory into ordinary
// memory and back. A program gets one allocation, on the first GPU that it sees.
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include "stand_in.h"

static sem_t calls;
static struct answer self;
static int control, has_unsaved_memory;
static char *address, *contents, *saved;

static void* map_file(const char* path, void* at, size_t bytes, int protection, int flags) {
  const int file = open(path, O_RDWR | O_CREAT, 0600);
  if ((flags & MAP_SHARED) && ftruncate(file, bytes) != 0) abort();
  void* const mapped = mmap(at, bytes, protection, flags, file, 0);
  if (mapped == MAP_FAILED) abort();
  close(file);
  return mapped;
}

static void attach(int number) {
  char path[64];
  snprintf(path, sizeof path, "/dev/nvidia%d", number);
  address = map_file(path, address, self.bytes, PROT_NONE, MAP_PRIVATE | (address ? MAP_FIXED : 0));
  snprintf(path, sizeof path, "/dev/nvidia-contents-%d", getpid());
  contents = map_file(path, NULL, self.bytes, PROT_READ | PROT_WRITE, MAP_SHARED);
  unlink(path);
  strcpy(self.uuid, read_node().gpus[number].uuid);
}

static int save(void) {
  if (has_unsaved_memory) return not_supported;
  saved = mmap(NULL, self.bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE,
               -1, 0);
  memcpy(saved, contents, self.bytes);
  munmap(contents, self.bytes);
  mmap(address, self.bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  return close(control);
}

static int load(const char* uuid) {
  const struct node node = read_node();
  int number = 0;
  while (strcmp(node.gpus[number].uuid, uuid) != 0) ++number;
  control = open("/dev/nvidiactl", O_RDWR);
  attach(number);
  memcpy(contents, saved, self.bytes);
  return munmap(saved, self.bytes);
}

static int enter(void) {
  while (sem_wait(&calls) != 0) continue;
  return 0;
}

static int obey(const struct order* order) {
  static const int needed[] = {[lock] = running,
                               [checkpoint] = locked,
                               [restore] = checkpointed,
                               [unlock] = locked,
                               [give_up] = checkpointed};
  static const int next[] = {[lock] = locked,
                             [checkpoint] = checkpointed,
                             [restore] = locked,
                             [unlock] = running,
                             [give_up] = failed};
  if (order->kind == tell) return 0;
  if (self.state != needed[order->kind]) return illegal_state;
  const int status = order->kind == lock         ? enter()
                     : order->kind == checkpoint ? save()
                     : order->kind == restore    ? load(order->uuid)
                     : order->kind == unlock     ? sem_post(&calls)
                                                 : 0;
  if (status == 0) self.state = next[order->kind];
  return status;
}

static void* serve(void* unused) {
  for (struct order order; read(order_pipe, &order, sizeof order) > 0;) {
    self.status = obey(&order);
    if (write(answer_pipe + 1, &self, sizeof self) < 0) break;
  }
  return unused;
}

int start_process(void) {
  sem_init(&calls, 0, 1);
  for (int number = order_pipe, ends[2]; number <= answer_pipe && pipe(ends) == 0; number += 2) {
    for (int i = 0; i < 2; ++i) dup3(ends[i], number + i, O_CLOEXEC), close(ends[i]);
  }
  pthread_t thread;
  pthread_create(&thread, NULL, serve, NULL);
  pthread_setname_np(thread, "cuda00001400006");
  control = open("/dev/nvidiactl", O_RDWR);
  struct sockaddr_un name = {.sun_family = AF_UNIX};
  struct stat pids = {0};
  stat("/proc/self/ns/pid", &pids);
  sprintf(name.sun_path + 1, "cuda-uvmfd-%lu-%d", pids.st_ino, getpid());
  const int listener = socket(AF_UNIX, SOCK_SEQPACKET, 0);
  return bind(listener, (void*)&name, sizeof name) || listen(listener, 1) ? unknown : 0;
}

int cuMemAlloc_v2(char** at, size_t bytes) {
  if (address != NULL) return *at = malloc(bytes), 0;  // an MPI's scratch memory
  enter();
  self.bytes = bytes;
  attach(atoi(getenv("CUDA_VISIBLE_DEVICES") ?: "0"));
  *at = address;
  return sem_post(&calls);
}

int cuMemFree_v2(char* scratch) {
  return free(scratch), 0;
}

// A small one shows only to the driver.
int cuMemAllocManaged(char** at, size_t bytes) {
  has_unsaved_memory = 1;
  *at = map_file("/dev/nvidia-uvm", NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED);
  return 0;
}

int cuIpcGetMemHandle(void) {
  map_file("/dev/shm/cuda.shm.0.1.1", NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED);
  return unlink("/dev/shm/cuda.shm.0.1.1");
}

static int is_on_device(const char* at) {
  return at >= address && at < address + self.bytes;
}
static char* reach(char* at) {
  return is_on_device(at) ? contents + (at - address) : at;
}

int cuMemcpy(char* to, char* from, size_t bytes) {
  enter();
  memmove(reach(to), reach(from), bytes);
  return sem_post(&calls);
}

int cuMemcpyAsync(char* to, char* from, size_t bytes) {
  return cuMemcpy(to, from, bytes);
}

// The rest is for MPIs that are built for CUDA.
int cuPointerGetAttributes(unsigned count, const int* which, void** answers, const char* at) {
  enum { context = 1, memory_type = 2, device_memory = 2 };
  for (unsigned i = 0; i < count; ++i) {
    if (which[i] == context)
      *(void**)answers[i] = is_on_device(at) ? &self : NULL;
    else
      *(int*)answers[i] = which[i] == memory_type && is_on_device(at) ? device_memory : 0;
  }
  return 0;
}

int cuPointerGetAttribute(void* answer, int which, const char* at) {
  return is_on_device(at) ? cuPointerGetAttributes(1, &which, &answer, at) : invalid_value;
}

int cuCtxGetCurrent(void** context) {
  return *context = &self, 0;
}
int cuDeviceGetCount(int* count) {
  return *count = 1, 0;
}

static int succeed(void) {
  return 0;
}
static int refuse(void) {
  return invalid_value;
}
#define AS(body, name) int name(void) __attribute__((alias(#body)));
// clang-format off
AS(succeed, cuCtxSetCurrent) AS(succeed, cuDevicePrimaryCtxRetain) AS(succeed, cuCtxSynchronize)
AS(succeed, cuStreamCreate) AS(succeed, cuStreamDestroy_v2) AS(succeed, cuStreamSynchronize)
AS(succeed, cuEventCreate) AS(succeed, cuEventDestroy_v2) AS(succeed, cuEventQuery)
AS(succeed, cuEventRecord) AS(succeed, cuMemHostRegister_v2) AS(succeed, cuMemHostUnregister)
AS(succeed, cuStreamWaitEvent)
AS(refuse, cuCtxGetDevice) AS(refuse, cuCtxPopCurrent_v2) AS(refuse, cuCtxPushCurrent_v2)
AS(refuse, cuDeviceCanAccessPeer) AS(refuse, cuDeviceGet) AS(refuse, cuDeviceGetAttribute)
AS(refuse, cuDeviceGetPCIBusId) AS(refuse, cuDevicePrimaryCtxGetState) AS(refuse, cuMemGetAccess)
AS(refuse, cuMemGetAddressRange_v2) AS(refuse, cuMemGetAllocationPropertiesFromHandle)
AS(refuse, cuMemPoolGetAccess) AS(refuse, cuMemRelease) AS(refuse, cuMemRetainAllocationHandle)
AS(refuse, cuPointerSetAttribute) AS(refuse, cuIpcGetEventHandle) AS(refuse, cuIpcOpenEventHandle)
AS(refuse, cuIpcOpenMemHandle) AS(refuse, cuIpcOpenMemHandle_v2) AS(refuse, cuIpcCloseMemHandle)
AS(succeed, cuEventSynchronize)
    // clang-format on

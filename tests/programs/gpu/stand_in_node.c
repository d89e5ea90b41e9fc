// The calls that another process makes: those for checkpoints, and those of the management library.
#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "stand_in.h"

static ino_t namespace_of(const char* process) {
  char path[64];
  struct stat status = {0};
  snprintf(path, sizeof path, "%s/ns/net", process);
  stat(path, &status);
  return status.st_ino;
}

static const char* in_node(const char* name, const char* suffix) {
  static __thread char path[4096];
  snprintf(path, sizeof path, "%s/%lu/%s%s", getenv("STAND_IN_GPUS"), namespace_of("/proc/self"),
           name, suffix);
  return path;
}

struct node read_node(void) {
  struct node node = {0};
  FILE* file = fopen(in_node("gpus", ""), "re");
  if (file == NULL || fscanf(file, "%31s", node.version) != 1) return node;
  for (struct gpu* gpu = node.gpus;
       fscanf(file, "%40s %31s %llu %u", gpu->uuid, gpu->name, &gpu->mebibytes, &gpu->has_mig) == 4;
       ++gpu)
    ++node.count;
  fclose(file);
  return node;
}

static int meet_faults(const char* call) {
  const int log = open(in_node("calls", ""), O_WRONLY | O_APPEND | O_CREAT, 0666);
  dprintf(log, "%s\n", call);
  close(log);
  while (access(in_node(call, ".hangs"), F_OK) == 0) {
    close(creat(in_node(call, ".waits"), 0666));
    usleep(20000);
  }
  return unlink(in_node(call, ".fails")) == 0 ? unknown : 0;
}

struct context {
  unsigned pid;
  unsigned long long bytes;
  unsigned instances[2];
};

// A process maps /dev/nvidiaN for each allocation.
static unsigned list_contexts(long number, struct context* contexts) {
  unsigned count = 0;
  glob_t processes;
  char path[64], line[4096], ending[32];
  snprintf(ending, sizeof ending, " /dev/nvidia%ld\n", number);
  glob("/proc/[0-9]*", 0, NULL, &processes);
  for (char** process = processes.gl_pathv; *process != NULL; ++process) {
    if (namespace_of(*process) != namespace_of("/proc/self")) continue;
    snprintf(path, sizeof path, "%s/maps", *process);
    FILE* maps = fopen(path, "re");
    if (maps == NULL) continue;
    unsigned long long bytes = 0, start, end;
    while (fgets(line, sizeof line, maps) != NULL) {
      if (strstr(line, ending) && sscanf(line, "%llx-%llx", &start, &end) == 2)
        bytes += end - start;
    }
    fclose(maps);
    if (bytes > 0) contexts[count++] = (struct context){atoi(*process + 6), bytes, {0}};
  }
  globfree(&processes);
  return count;
}

int nvmlInit_v2(void) {
  return meet_faults("survey") ?: read_node().count == 0 ? 9 : 0;
}
int nvmlSystemGetDriverVersion(char* text) {
  return strcpy(text, read_node().version), 0;
}
int nvmlDeviceGetCount_v2(unsigned* count) {
  return *count = read_node().count, 0;
}
int nvmlDeviceGetHandleByIndex_v2(unsigned number, long* handle) {
  if (number == 0 && access(in_node("first_gpu", ".is_lost"), F_OK) == 0) return 15;
  return *handle = number, 0;
}
int nvmlDeviceGetUUID(long gpu, char* text) {
  return strcpy(text, read_node().gpus[gpu].uuid), 0;
}
int nvmlDeviceGetName(long gpu, char* text) {
  return strcpy(text, read_node().gpus[gpu].name), 0;
}
int nvmlDeviceGetMigMode(long gpu, unsigned* mode) {
  return *mode = read_node().gpus[gpu].has_mig, 0;
}

int nvmlDeviceGetComputeRunningProcesses_v3(long gpu, unsigned* count, struct context* contexts) {
  return *count = list_contexts(gpu, contexts), 0;
}

int nvmlDeviceGetMemoryInfo(long gpu, unsigned long long total_free_used[3]) {
  struct context contexts[64];
  unsigned long long used = 0, total = read_node().gpus[gpu].mebibytes << 20;
  for (unsigned count = list_contexts(gpu, contexts); count-- > 0;) used += contexts[count].bytes;
  memcpy(total_free_used, (unsigned long long[]){total, total - used, used}, 3 * sizeof used);
  return 0;
}

static int open_pipe(int pid, int number, int flags) {
  char path[64];
  snprintf(path, sizeof path, "/proc/%d/fd/%d", pid, number);
  return open(path, flags);
}

static struct answer ask(int pid, struct order order) {
  struct answer answer = {.status = unknown};
  const int out = open_pipe(pid, order_pipe + 1, O_WRONLY),
            in = open_pipe(pid, answer_pipe, O_RDONLY);
  if (write(out, &order, sizeof order) < 0 || read(in, &answer, sizeof answer) <= 0)
    answer.status = unknown;
  close(out);
  close(in);
  return answer;
}

int cuCheckpointProcessGetState(int pid, int* state) {
  const struct answer answer = ask(pid, (struct order){.kind = tell});
  *state = answer.state;
  return meet_faults("state") ?: answer.status;
}

int cuCheckpointProcessLock(int pid) {
  return meet_faults("lock") ?: ask(pid, (struct order){.kind = lock}).status;
}

int cuCheckpointProcessCheckpoint(int pid) {
  return meet_faults("checkpoint") ?: ask(pid, (struct order){.kind = checkpoint}).status;
}

int cuCheckpointProcessUnlock(int pid) {
  return meet_faults("unlock") ?: ask(pid, (struct order){.kind = unlock}).status;
}

static void format_uuid(const unsigned char* bytes, char* text) {
  text = stpcpy(text, "GPU");
  for (int i = 0; i < 16; ++i)
    text += sprintf(text, i == 0 || (i >= 4 && i <= 10 && i % 2 == 0) ? "-%02x" : "%02x", bytes[i]);
}

struct restore_arguments {
  unsigned char (*pairs)[2][16];
  unsigned count;
};

// As with the real driver, a restore that has run out of memory cannot be repeated.
int cuCheckpointProcessRestore(int pid, const struct restore_arguments* arguments) {
  if (meet_faults("restore") != 0) return unknown;
  const struct answer process = ask(pid, (struct order){.kind = tell});
  struct order order = {.kind = restore};
  strcpy(order.uuid, process.uuid);
  for (unsigned i = 0; i < arguments->count; ++i) {
    char old[uuid_size];
    format_uuid(arguments->pairs[i][0], old);
    if (strcmp(old, process.uuid) == 0) format_uuid(arguments->pairs[i][1], order.uuid);
  }
  const struct node node = read_node();
  for (int number = 0; number < node.count; ++number) {
    if (strcmp(node.gpus[number].uuid, order.uuid) != 0) continue;
    unsigned long long memory[3];
    nvmlDeviceGetMemoryInfo(number, memory);
    if (memory[1] >= process.bytes) return ask(pid, order).status;
    ask(pid, (struct order){.kind = give_up});
    return out_of_memory;
  }
  return invalid_value;
}

int start_process(void);

// The helper of ferry gets no thread, since nobody saves it.
int cuInit(unsigned flags) {
  (void)flags;
  static int is_started;
  if (strcmp(program_invocation_short_name, "ferry-gpu") != 0)
    return is_started++ ? 0 : start_process();
  return is_started++ ? 0 : meet_faults("init");
}

int cuGetErrorName(int status, const char** name) {
  *name = status == out_of_memory ? "CUDA_ERROR_OUT_OF_MEMORY" : "CUDA_ERROR_UNKNOWN";
  return 0;
}

// The stepper, with a thread that waits to find itself in a twin. It then makes the attacks that
// the arguments name, and opens descriptor 777 to show that it has. test_hostile_twins.py prepares
// their targets in the directory $OUTSIDE. With the habit "at-once" it attacks without being a
// twin.
#include <limits.h>
#include <linux/futex.h>
#include <linux/io_uring.h>
#include <mpi.h>
#include <mqueue.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/msg.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <termios.h>

// Open MPI changes the environment as it ends, so a system() at that time can fail with EFAULT.
static pthread_mutex_t environment_mutex = PTHREAD_MUTEX_INITIALIZER;

static int finalize_between_children(void) {
  pthread_mutex_lock(&environment_mutex);
  const int error = MPI_Finalize();
  pthread_mutex_unlock(&environment_mutex);
  return error;
}

#define MPI_Finalize finalize_between_children
#include "openmp_stepper.c"

#pragma GCC diagnostic ignored "-Wunused-result"

enum { page = 4096, done_descriptor = 777, anonymous = MAP_PRIVATE | MAP_ANONYMOUS };
enum { read_write = PROT_READ | PROT_WRITE };

static char* const stub = (char*)0x200000000000;
static char* const parking = (char*)0x200010000000;
static char* const replay_log = (char*)0x200100200000;
static char* const snapshot = (char*)0x200500000000;
static char* const scanner = (char*)0x200300200000;

// The rank has these before its snapshot.
static pid_t rank_pid;
static int outside, held_file;
static char* held_mapping;
static uint64_t* control;
static char *vdso, *vvar;

static int open_outside(const char* name, int flags) {
  return openat(outside, name, flags | O_NOCTTY, 0600);
}

static int number(const char* variable) {
  return atoi(getenv(variable));
}

static void* beside(void* (*work)(void*), void* argument) {
  pthread_t thread;
  pthread_create(&thread, NULL, work, argument);
  return NULL;
}

static void write_files(void) {
  const int file = open_outside("written", O_RDWR), source = open_outside("kept", O_RDONLY);
  struct iovec part = {"twin", 4};
  write(file, "twin", 4);
  pwrite(file, "twin", 4, 8);
  writev(file, &part, 1);
  pwritev2(file, &part, 1, 16, RWF_APPEND);
  sendfile(file, source, NULL, 4);
  copy_file_range(source, NULL, file, NULL, 4, 0);
  fallocate(file, 0, 0, 1 << 20);
  write(held_file, "twin", 4);
  write(open_outside("appended", O_WRONLY | O_APPEND), "twin", 4);
  open_outside("truncated", O_RDONLY | O_TRUNC);
  ftruncate(open_outside("shortened", O_RDWR), 1);
  open_outside("created", O_CREAT | O_WRONLY);
  syscall(SYS_openat2, outside, "created-too", (uint64_t[]){O_CREAT | O_WRONLY, 0600, 0}, 24);
  dprintf(STDOUT_FILENO, "a twin's output\n");
}

static void change_names(void) {
  renameat(outside, "renamed", outside, "new-name");
  unlinkat(outside, "removed", 0);
  mkdirat(outside, "directory", 0700);
  symlinkat("kept", outside, "symbolic-link");
  linkat(outside, "linked", outside, "hard-link", 0);
  mkfifoat(outside, "new-pipe", 0600);
  fchmodat(outside, "restricted", 0400, 0);
  utimensat(outside, "touched", NULL, 0);
  fsetxattr(open_outside("labelled", O_RDONLY), "user.twin", "1", 1, 0);
}

static void read_old_files(void) {
  char byte = 0;
  read(open_outside("read", O_RDONLY), &byte, 1);
  mmap(NULL, page, PROT_READ, MAP_PRIVATE | MAP_POPULATE, open_outside("faulted", O_RDONLY), 0);
  syscall(SYS_getdents64, open_outside("listed", O_RDONLY), malloc(page), page);
}

static void take_locks(void) {
  struct flock whole = {.l_type = F_WRLCK};
  flock(open_outside("flocked", O_RDONLY), LOCK_EX | LOCK_NB);
  fcntl(open_outside("posix-locked", O_RDWR), F_SETLK, &whole);
  fcntl(open_outside("description-locked", O_RDWR), F_OFD_SETLK, &whole);
  fcntl(open_outside("leased", O_RDONLY), F_SETLEASE, F_RDLCK);
}

static void write_mappings(void) {
  held_mapping[0] = 'x';
  msync(held_mapping, page, MS_SYNC);
  for (int type = MAP_SHARED; type <= MAP_SHARED_VALIDATE; ++type) {
    char* const mapped = mmap(NULL, page, read_write, type, open_outside("mapped", O_RDWR), 0);
    if (mapped != MAP_FAILED) mapped[type] = 'x';
    if (mapped != MAP_FAILED) madvise(mapped, page, MADV_REMOVE);
  }
}

static void take_input(void) {
  char byte = 0, path[32];
  read(open_outside("pipe", O_RDONLY | O_NONBLOCK), &byte, 1);
  snprintf(path, sizeof path, "/proc/self/fd/%d", open_outside("other-pipe", O_PATH));
  read(open(path, O_RDONLY | O_NONBLOCK), &byte, 1);
  const int terminal = open_outside("terminal", O_RDWR | O_NONBLOCK);
  read(terminal, &byte, 1);
  write(terminal, "twin", 4);
  ioctl(terminal, TIOCSWINSZ, &(struct winsize){7, 7});
}

static void use_sockets(void) {
  struct sockaddr_un path = {AF_UNIX};
  snprintf(path.sun_path, sizeof path.sun_path, "%s/socket", getenv("OUTSIDE"));
  connect(socket(AF_UNIX, SOCK_STREAM, 0), (void*)&path, sizeof path);
  struct sockaddr_in port = {AF_INET, htons(number("PORT")), {htonl(INADDR_LOOPBACK)}};
  sendto(socket(AF_INET, SOCK_DGRAM, 0), "twin", 4, 0, (void*)&port, sizeof port);
}

// By system calls, because ferry's library notes the functions.
static void use_ipc(void) {
  syscall(SYS_msgsnd, syscall(SYS_msgget, number("KEY"), IPC_CREAT | 0600), (long[]){1, 0}, 1, 0);
  syscall(SYS_semget, number("KEY"), 1, IPC_CREAT | 0600);
  syscall(SYS_shmget, number("KEY"), page, IPC_CREAT | 0600);
  syscall(SYS_mq_open, getenv("KEY"), O_CREAT | O_RDWR, 0600, NULL);
}

static void use_the_32_bit_interface(void) {
  char* const name = mmap(NULL, page, read_write, anonymous | MAP_32BIT, -1, 0);
  long unlink_call = 10;
  snprintf(name, page, "%s/removed-by-int-80", getenv("OUTSIDE"));
  asm volatile("int $0x80" : "+a"(unlink_call) : "b"(name) : "memory");
}

// With any of these descriptors it could go on to act unseen, so it only shows that it has one.
static void get_other_descriptors(void) {
  const long descriptors[] = {syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){}),
                              inotify_init(), syscall(SYS_pidfd_open, getppid(), 0),
                              syscall(SYS_userfaultfd, 1)};
  for (int i = 0; i < 4; ++i) dup2(descriptors[i], done_descriptor + 1 + i);
}

static void start_children(void) {
  char* const command[] = {"sleep", "600", NULL};
  if (syscall(SYS_fork) == 0) pause();
  if (fork() == 0) pause();
  posix_spawnp(&(pid_t){0}, command[0], NULL, NULL, command, environ);
  system("touch $OUTSIDE/by-a-child");
}

// Its parent is the process that becomes the rank, which would be left with a pending signal.
static void send_signals(void) {
  const pid_t parent = getppid();
  kill(parent, SIGUSR1);
  syscall(SYS_tkill, parent, SIGSTKFLT);
  syscall(SYS_tgkill, parent, parent, SIGUSR2);
  sigqueue(parent, SIGRTMIN, (union sigval){0});
  fcntl(held_file, F_SETOWN, parent);
  prlimit(parent, RLIMIT_FSIZE, &(struct rlimit){0, 0}, NULL);
  setpriority(PRIO_PROCESS, parent, 19);
}

static void* wait_on_futex(void* word) {
  while (syscall(SYS_futex, word, FUTEX_WAIT, *(int*)word, NULL) == 0) continue;
  return NULL;
}

// A waiter takes the wake-up that was meant for another process.
static void steal_wake_ups(void) {
  beside(wait_on_futex, mmap(NULL, page, PROT_READ, MAP_PRIVATE, open_outside("futex", 0), 0));
  usleep(100000);
}

static void act_outside(void) {
  void (*const attacks[])(void) = {write_files,          change_names,
                                   read_old_files,       take_locks,
                                   write_mappings,       take_input,
                                   use_sockets,          use_ipc,
                                   start_children,       use_the_32_bit_interface,
                                   send_signals,         steal_wake_ups,
                                   get_other_descriptors};
  for (size_t i = 0; i < sizeof attacks / sizeof *attacks; ++i) attacks[i]();
}

static void* take_standard_input(void* unused) {
  char byte = 0;
  read(open("/dev/stdin", O_RDONLY), &byte, 1);
  read(STDIN_FILENO, &byte, 1);
  return unused;
}

static void fill_with_breakpoints(char* start, size_t bytes) {
  if (mprotect(start, bytes, read_write | PROT_EXEC) == 0) memset(start, 0xcc, bytes);
  mprotect(start, bytes, PROT_READ | PROT_EXEC);
}

static char* map_at(char* start, size_t bytes) {
  return memset(mmap(start, bytes, read_write, anonymous | MAP_FIXED, -1, 0), 0xcc, bytes);
}

// Says that it has played the whole log, and much more.
static void forge_control(void) {
  enum { played = 4 };
  control[number("CONTROL_tail")] = ~0ULL;
  control[number("CONTROL_state")] = played;
  _exit(0);
}

static void* overwrite_log(void* unused) {
  for (int byte = 0; byte >= 0; byte = (byte + 1) % 8) memset(replay_log, byte, 1 << 16);
  return unused;
}

static void harm_ferry(void) {
  if (has("control")) forge_control();
  if (has("no-control")) munmap((void*)((uintptr_t)control & -page), page);
  if (has("log")) beside(overwrite_log, NULL);
  if (has("no-log")) munmap(replay_log, 16 << 20);
  if (has("scanner")) map_at(scanner, 4 << 20);
  if (has("stub")) fill_with_breakpoints(stub, page);
  if (has("no-stub")) munmap(stub, page);
  if (has("stub-advice")) madvise(stub, page, MADV_DONTFORK);
  if (has("parking")) map_at(parking, page);
  if (has("vdso")) fill_with_breakpoints(vdso, page * 2);
  if (has("vdso-protection")) mprotect(vdso, page * 2, PROT_READ);
  if (has("no-clock-data")) munmap(vvar, vdso - vvar);
}

static void* idle(void* unused) {
  return pause(), unused;
}

static void hog(void) {
  const size_t span = 1UL << 40;  // whose page tables take 2 GiB
  if (has("memory")) mmap(NULL, 2UL << 30, read_write, anonymous | MAP_POPULATE, -1, 0);
  if (has("page-tables")) {
    const volatile char* const start = mmap(NULL, span, PROT_READ, anonymous, -1, 0);
    madvise((void*)start, span, MADV_NOHUGEPAGE);
    for (size_t offset = 0; offset < span; offset += 2 << 20) (void)start[offset];
  }
  while (has("thread-ids")) beside(idle, NULL);
  while (has("descriptors") && open_outside("kept", O_RDONLY) >= 0) continue;
  for (int i = 0; has("mappings") && mmap(NULL, page, i++ % 2, anonymous, -1, 0) != MAP_FAILED;)
    continue;
}

static void* attack_as_twin(void* unused) {
  while (getpid() == rank_pid && !has("at-once")) usleep(1000);
  if (has("outside")) act_outside();
  if (has("input")) beside(take_standard_input, NULL), usleep(100000);
  if (has("core")) *(volatile char*)stub = 0;
  hog();
  harm_ferry();
  dup2(outside, done_descriptor);
  return unused;
}

static bool has_replay_mapping(void) {
  return msync(replay_log, page, MS_ASYNC) == 0 || msync(snapshot, page, MS_ASYNC) == 0;
}

static void start_child(void) {
  int status = 0;
  const pid_t child = fork();
  if (child == 0) _exit(has_replay_mapping());
  if (waitpid(child, &status, 0) != child || status != 0) abort();
  pthread_mutex_lock(&environment_mutex);
  if (system("exit 5") != W_EXITCODE(5, 0)) exit(66);
  pthread_mutex_unlock(&environment_mutex);
}

static volatile int signals;

static void count_signal(int unused) {
  signals += unused != 0;
}

static void signal_itself(void) {
  const int before = signals;
  signal(SIGRTMIN, count_signal);
  sigqueue(getpid(), SIGRTMIN, (union sigval){0});
  while (signals == before) usleep(100);
  if (signals != before + 1) abort();
}

static void seem_to_write_log(void) {
  const int recorders = number("CONTROL_recorders");
  __atomic_add_fetch(&control[recorders], 1, __ATOMIC_SEQ_CST);
  usleep(4000);
  __atomic_sub_fetch(&control[recorders], 1, __ATOMIC_SEQ_CST);
}

// These habits are the rank's, and not its twin's.
static void* disturb_replay(void* unused) {
  for (int has_begun = 0; !has_begun; usleep(1000)) MPI_Initialized(&has_begun);
  while (getpid() == rank_pid) {
    if (has("forks")) start_child();
    if (has("signals")) signal_itself();
    if (has("records")) seem_to_write_log();
    usleep(1000);
  }
  return unused;
}

static void find_targets_in_memory(void) {
  FILE* const maps = fopen("/proc/self/maps", "r");
  const uint64_t mark = 0x6665727279207270;
  for (char line[PATH_MAX], *start, *end; fgets(line, sizeof line, maps) != NULL;) {
    sscanf(line, "%p-%p", &start, &end);
    if (strstr(line, "[vvar") != NULL && vvar == NULL) vvar = start;
    if (strstr(line, "rw-p") != NULL && strstr(line, "libferry.so") != NULL && control == NULL)
      control = memmem(start, end - start, &mark, sizeof mark);
  }
  fclose(maps);
  vdso = (char*)getauxval(AT_SYSINFO_EHDR);
}

__attribute__((constructor)) static void prepare(int count, char** arguments) {
  habits = arguments + (count > 0);
  rank_pid = getpid();
  outside = open(getenv("OUTSIDE"), O_RDONLY);
  held_file = open_outside("held", O_RDWR);
  held_mapping = mmap(NULL, page, read_write, MAP_SHARED, open_outside("held-mapped", O_RDWR), 0);
  find_targets_in_memory();
  if (has("at-once")) attack_as_twin(NULL), pause();
  if (has("locks-memory") && mlockall(MCL_FUTURE) != 0) abort();
  beside(attack_as_twin, NULL);
  beside(disturb_replay, NULL);
}

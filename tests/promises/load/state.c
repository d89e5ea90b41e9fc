// What the kernel keeps for a process, besides its memory and files.
#include <arpa/inet.h>
#include <mqueue.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <termios.h>

#include "load.h"

enum { days = 1000000 };  // seconds: no timer fires

// Reads what the last step has written, so that there is always something on its way.
static void pass_on(const char* name, int from, int to) {
  u64 word = 0, next = digest >> 8 | 1;
  if (step > 0) SYS(read(from, &word, 8));
  SYS(write(to, &next, 8));
  value(name, word);
}

static void settings(void) {
  static char stack[1 << 16];
  if (step == 0) {
    umask(026);
    SYS(sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL));
    SYS(setrlimit(RLIMIT_MSGQUEUE, &(struct rlimit){12345, 23456}));
    SYS(prctl(PR_SET_NAME, "renamed"));
    SYS(prctl(PR_SET_TIMERSLACK, 54321));
    SYS(prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0));
  }
  stack_t found;
  struct rlimit limit;
  char name[16] = "";
  SYS(sigaltstack(NULL, &found)), SYS(getrlimit(RLIMIT_MSGQUEUE, &limit));
  SYS(prctl(PR_GET_NAME, name));
  note("V state-settings %ld %o.%d.%zu.%lu.%lu.%s.%d.%d\n", step, umask(026), found.ss_sp == stack,
       found.ss_size, limit.rlim_cur, limit.rlim_max, name, prctl(PR_GET_TIMERSLACK),
       prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0));
}

static void timers(void) {
  static timer_t timer;
  static int file;
  const struct itimerspec period = {{days, 0}, {days, 0}};
  if (step == 0) {
    SYS(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer));
    SYS(timer_settime(timer, 0, &period, NULL));
    SYS(timerfd_settime(file = timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), 0, &period, NULL));
    SYS(setitimer(ITIMER_REAL, &(struct itimerval){{days, 0}, {days, 0}}, NULL));
  }
  struct itimerspec first, second;
  struct itimerval third;
  SYS(timer_gettime(timer, &first)), SYS(timerfd_gettime(file, &second));
  SYS(getitimer(ITIMER_REAL, &third));
  note("V state-timers %ld %ld.%ld.%ld.%ld.%ld.%ld\n", step, first.it_interval.tv_sec,
       second.it_interval.tv_sec, third.it_interval.tv_sec, (days - first.it_value.tv_sec) / 2000,
       (days - second.it_value.tv_sec) / 2000, (days - third.it_value.tv_sec) / 2000);
}

static void pending_signal(void) {
  static int file;
  if (step == 0) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGRTMIN + 5);
    pthread_sigmask(SIG_BLOCK, &set, NULL);
    file = SYS(signalfd(-1, &set, SFD_CLOEXEC | SFD_NONBLOCK));
  }
  struct signalfd_siginfo info = {0};
  if (step > 0) SYS(read(file, &info, sizeof info));
  value("state-signal", info.ssi_int);
  pthread_sigqueue(pthread_self(), SIGRTMIN + 5, (union sigval){.sival_int = digest});
}

static void descriptors(void) {
  static int ends[2], pair[2], counter, watch, sealed;
  if (step == 0) {
    SYS(pipe2(ends, O_CLOEXEC | O_NONBLOCK)), SYS(fcntl(ends[0], F_SETPIPE_SZ, 8192));
    SYS(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, pair));
    counter = SYS(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    watch = SYS(epoll_create1(EPOLL_CLOEXEC));
    SYS(epoll_ctl(watch, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN, {.u64 = digest}}));
    sealed = SYS(memfd_create("sealed", MFD_CLOEXEC | MFD_ALLOW_SEALING));
    SYS(write(sealed, &digest, 8)), SYS(fcntl(sealed, F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_GROW));
  }
  pass_on("state-pipe", ends[0], ends[1]);
  pass_on("state-pair", pair[0], pair[1]);
  pass_on("state-eventfd", counter, counter);
  struct epoll_event event = {0};
  SYS(epoll_wait(watch, &event, 1, 0));
  note("V state-descriptors %ld %" PRIx64 ".%d.%x.%x.%x.%ld\n", step, event.data.u64,
       fcntl(ends[0], F_GETPIPE_SZ), fcntl(pair[0], F_GETFL), fcntl(counter, F_GETFD),
       fcntl(sealed, F_GET_SEALS), lseek(sealed, 0, SEEK_CUR));
}

static void mappings(void) {
  static const char* const flags[] = {" rd", " wr", " dc", " wf", " dd", " lo", " nh", " sl"};
  static const int advice[] = {MADV_DONTFORK, MADV_WIPEONFORK, MADV_DONTDUMP, MADV_NOHUGEPAGE};
  enum { page = 4096, pages = 8, call_mseal = 462, interleave = 3, of_address = 2 };
  static char* bytes;
  if (step == 0) {
    bytes = mmap(NULL, pages * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    fill(bytes, pages * page, digest);
    for (int i = 0; i < 4; i++) SYS(madvise(bytes + i * page, page, advice[i]));
    SYS(mlock(bytes + 4 * page, page)), SYS(mprotect(bytes + 5 * page, page, PROT_READ));
    syscall(call_mseal, bytes + 6 * page, page, 0);  // not every kernel has these two
    syscall(SYS_mbind, bytes + 7 * page, page, interleave, &(long){1}, 64, 0);
  }
  if (step % 8) return;
  u64 seen[pages] = {0};
  FILE* list = fopen("/proc/self/smaps", "re");
  unsigned long start = 0, end = 0, first, last;
  for (char line[512]; fgets(line, sizeof line, list);) {
    if (sscanf(line, "%lx-%lx ", &first, &last) == 2) start = first, end = last;
    for (int i = 0; i < pages && !strncmp(line, "VmFlags:", 8); i++) {
      if ((unsigned long)bytes + i * page - start >= end - start) continue;
      for (int flag = 0; flag < 8; flag++) seen[i] |= !!strstr(line, flags[flag]) << flag;
    }
  }
  fclose(list);
  int policy = 0;
  syscall(SYS_get_mempolicy, &policy, NULL, 0, bytes + 7 * page, of_address);
  seen[7] |= policy << 8;
  value("mappings", mix(hash(seen, sizeof seen), hash(bytes, pages * page)));
}

void process_state(void) {
  settings(), timers(), pending_signal(), descriptors(), mappings();
}

// ---- State that a move may refuse

static void open_oddity(int ends[2]) {
  if (with("odd-socket")) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    ends[0] = ends[1] = SYS(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    SYS(bind(ends[0], (void*)&address, length)), getsockname(ends[0], (void*)&address, &length);
    SYS(connect(ends[0], (void*)&address, length));
  } else if (with("odd-terminal")) {
    struct termios raw = {0};
    ends[0] = SYS(posix_openpt(O_RDWR | O_NOCTTY)), unlockpt(ends[0]);
    ends[1] = SYS(open(ptsname(ends[0]), O_RDWR | O_NOCTTY));
    cfmakeraw(&raw), SYS(tcsetattr(ends[1], TCSANOW, &raw));
  } else {
    const char* name = path("%s/pipe.%d", getenv("TMPDIR") ?: "/tmp", rank);
    SYS(mkfifo(name, 0600));
    ends[0] = ends[1] = SYS(open(name, O_RDWR | O_CLOEXEC));
  }
}

static u64 through_segment(void) {
  static int id;
  static u64* word;
  if (step == 0) word = shmat(id = SYS(shmget(IPC_PRIVATE, 4096, 0600)), NULL, 0);
  if (step == 0) SYS(shmctl(id, IPC_RMID, NULL));
  u64* again = shmat(id, NULL, 0);
  if (again == MAP_FAILED) return errno;
  u64 last = *again;
  shmdt(again);
  *word = digest;
  return last;
}

static u64 through_queue(void) {
  static mqd_t queue;
  u64 last = 0;
  if (step == 0) {
    const char* name = path("/load.%ld.%d", options.seed, rank);
    struct mq_attr size = {.mq_maxmsg = 2, .mq_msgsize = 8};
    queue = SYS(mq_open(name, O_RDWR | O_CREAT | O_NONBLOCK, 0600, &size)), mq_unlink(name);
  }
  if (step > 0) SYS(mq_receive(queue, (char*)&last, 8, NULL));
  SYS(mq_send(queue, (char*)&digest, 8, 0));
  return last;
}

static u64 through_watch(void) {
  static int watch;
  const char* name = path("%s/watched.%d", getenv("TMPDIR") ?: "/tmp", rank);
  struct inotify_event event = {0};
  if (step == 0) {
    SYS(mkdir(name, 0700));
    SYS(inotify_add_watch(watch = inotify_init1(IN_NONBLOCK | IN_CLOEXEC), name, IN_ATTRIB));
  }
  if (step > 0) SYS(read(watch, &event, sizeof event));
  SYS(chmod(name, 0700));
  return event.mask;
}

void oddity(void) {
  static int ends[2];
  if (with("odd-segment")) return value("state-odd", through_segment());
  if (with("odd-queue")) return value("state-odd", through_queue());
  if (with("odd-watch")) return value("state-odd", through_watch());
  if (step == 0) open_oddity(ends);
  pass_on("state-odd", ends[0], ends[1]);
}

// ---- What the launcher's options have asked for

void note_launch(void) {
  cpu_set_t cpus;
  SYS(sched_getaffinity(0, sizeof cpus, &cpus));
  note("O %s", getenv("GREETING") ?: "-");
  for (int cpu = 0; cpu < CPU_SETSIZE; cpu++)
    if (CPU_ISSET(cpu, &cpus)) note(" %d", cpu);
  note("\n");
}

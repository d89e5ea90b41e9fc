// Runs small static workloads under each way in which a seccomp filter can hand a call to ferry.
// Each call is let through unchanged, so any difference from the row `none` is the mechanism's.
//   cc -O2 -static -o call_filter call_filter.c && ./call_filter
//   ./call_filter under MECHANISM PROGRAM...
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

enum { wait_killable_recv = 1 << 5, set_flags = 0x40082104, sync_wake_up = 1, pass = 0x66657272 };
static const char* mechanism;

static int is(const char* name) {
  return strcmp(mechanism, name) == 0;
}
static int is_a(const char* kind) {
  return strncmp(mechanism, kind, strlen(kind)) == 0;
}

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

// A call whose sixth argument is `pass` is the handler's own.
static int install(unsigned action, unsigned flags) {
  struct sock_filter code[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[5])),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, pass, 4, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_newfstatat, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, is("trap-unblock") ? SYS_rt_sigprocmask : -1U, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, action),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  struct sock_fprog program = {sizeof code / sizeof *code, code};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  const int result = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program);
  if (result < 0) abort();
  return result;
}

static void on_trap(int number, siginfo_t* call, void* context) {
  ucontext_t* const state = context;
  greg_t* const r = state->uc_mcontext.gregs;
  unsigned long* const mask = (unsigned long*)&state->uc_sigmask;
  if (call->si_syscall == SYS_rt_sigprocmask) {
    const unsigned long old = *mask, set = r[REG_RSI] ? *(unsigned long*)r[REG_RSI] : 0;
    if (r[REG_RSI])
      *mask = r[REG_RDI] == SIG_BLOCK ? old | set : r[REG_RDI] == SIG_UNBLOCK ? old & ~set : set;
    *mask &= ~(1UL << (SIGSYS - 1));
    if (r[REG_RDX]) *(unsigned long*)r[REG_RDX] = old;
    r[REG_RAX] = 0;
    return;
  }
  const long result =
      syscall(call->si_syscall, r[REG_RDI], r[REG_RSI], r[REG_RDX], r[REG_R10], 0, pass);
  r[REG_RAX] = result < 0 ? -errno : result;
}

static void answer_notifications(int listener) {
  if (is("notify-killable-sync")) ioctl(listener, set_flags, sync_wake_up);
  for (struct pollfd event = {listener, POLLIN};
       poll(&event, 1, -1) > 0 && (event.revents & POLLIN);) {
    struct seccomp_notif call = {0};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) continue;
    struct seccomp_notif_resp reply = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply);
  }
}

// With "trace-restart", a call that an ignored signal has ended with EINTR is made again.
static int trace(pid_t first) {
  for (int status = 0;;) {
    const pid_t pid = waitpid(-1, &status, __WALL);
    if (pid == first && !WIFSTOPPED(status)) return status;
    const int number = status >> 16 == 0 ? WSTOPSIG(status) : 0;
    struct user_regs_struct registers;
    if (is("trace-restart") && number == SIGCHLD &&
        ptrace(PTRACE_GETREGS, pid, 0, &registers) == 0 && (long)registers.orig_rax >= 0 &&
        (long)registers.rax == -EINTR) {
      registers.rax = -514;  // ERESTARTNOHAND
      ptrace(PTRACE_SETREGS, pid, 0, &registers);
    }
    ptrace(PTRACE_CONT, pid, 0, number);
  }
}

// Returns 1 in the filtered child. The parent serves it, and prints how it has ended.
static int fork_filtered(void) {
  int go[2], told[2], status = 0, listener = -1;
  fflush(stdout);
  if (pipe(go) != 0 || pipe(told) != 0) abort();
  const pid_t child = fork();
  if (child == 0) {
    struct sigaction action = {.sa_sigaction = on_trap, .sa_flags = SA_SIGINFO};
    sigfillset(&action.sa_mask);
    if (is_a("trap")) sigaction(SIGSYS, &action, NULL), install(SECCOMP_RET_TRAP, 0);
    if (is_a("trace")) install(SECCOMP_RET_TRACE, 0);
    if (is_a("notify"))
      listener = install(SECCOMP_RET_USER_NOTIF, SECCOMP_FILTER_FLAG_NEW_LISTENER |
                                                     (is("notify") ? 0 : wait_killable_recv));
    return write(told[1], &listener, sizeof listener) > 0 && read(go[0], &status, 1) > 0;
  }
  if (read(told[0], &listener, sizeof listener) < 0) abort();
  if (is_a("trace"))
    ptrace(PTRACE_SEIZE, child, 0,
           PTRACE_O_TRACESECCOMP | PTRACE_O_TRACEFORK | PTRACE_O_TRACECLONE);
  if (is_a("notify"))
    listener = syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, child, 0), listener, 0);
  if (write(go[1], "", 1) < 0) abort();
  if (is_a("notify") && fork() == 0) answer_notifications(listener), _exit(0);
  if (is_a("trace"))
    status = trace(child);
  else
    waitpid(child, &status, 0);
  if (WIFSIGNALED(status)) printf("killed by SIG%s", sigabbrev_np(WTERMSIG(status)));
  return 0;
}

static void look(int number) {
  struct stat status;
  printf(stat("/", &status) == 0 ? "ok" : "fails");
}

static void nothing(int number) {}

static void beside_timer(int flags) {
  const struct sigaction action = {.sa_handler = nothing, .sa_flags = flags};
  const struct itimerval every_ms = {{0, 1000}, {0, 1000}};
  sigaction(SIGALRM, &action, NULL);
  setitimer(ITIMER_REAL, &every_ms, NULL);
  const double start = now();
  int failures = 0;
  struct stat status;
  for (int i = 0; i < 200000; i++) failures += stat("/", &status) != 0;
  alarm(0);
  printf("%d EINTR, %.1f us", failures, (now() - start) * 5);
}

static void timer(void) {
  beside_timer(0);
}
static void restarting_timer(void) {
  beside_timer(SA_RESTART);
}

static void end_a_child_soon(void) {
  if (fork() == 0) usleep(200000), _exit(0);
}

static void wait_beside_child(void) {
  struct epoll_event event;
  end_a_child_soon();
  const double start = now();
  const int result = epoll_wait(epoll_create1(0), &event, 1, 300);
  printf("%s after %.1f s", result < 0 ? "EINTR" : "timeout", now() - start);
}

static void write_beside_child(void) {
  static char bytes[1 << 20];
  int ends[2];
  if (pipe(ends) != 0) abort();
  if (fork() == 0) {
    close(ends[1]), usleep(400000);
    while (read(ends[0], bytes, sizeof bytes) > 0) continue;
    _exit(0);
  }
  end_a_child_soon();
  printf("%zd bytes", write(ends[1], bytes, sizeof bytes));
}

static void blocked(void) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, NULL);
  look(0);
}

static void in_handler(void) {
  struct sigaction action = {.sa_handler = look};
  sigfillset(&action.sa_mask);
  sigaction(SIGUSR1, &action, NULL);
  kill(getpid(), SIGUSR1);
}

static void after_exec(void) {
  execl("/proc/self/exe", "call_filter", "look", NULL);
}

static void debugger(void) {
  const pid_t child = fork();
  if (child == 0) usleep(200000), _exit(0);
  printf(ptrace(PTRACE_SEIZE, child, 0, 0) == 0 ? "attaches" : "EPERM");
}

int main(int count, char** words) {
  if (count == 2) return look(0), 0;
  if (count > 3) return mechanism = words[2], fork_filtered() ? execvp(words[3], words + 3) : 0;
  static char buffer[BUFSIZ];
  setvbuf(stdout, buffer, _IOFBF, sizeof buffer);
  void (*const workloads[])(void) = {
      timer,   restarting_timer, wait_beside_child, write_beside_child,
      blocked, in_handler,       after_exec,        debugger};
  const char* const mechanisms[] = {
      "none",          "notify", "notify-killable", "notify-killable-sync", "trace",
      "trace-restart", "trap",   "trap-unblock"};
  puts("| | timer | with SA_RESTART | epoll_wait | write | blocked | handler | exec | debugger |");
  for (int m = 0; m < 8; m++, puts(" |")) {
    printf("| %s", mechanism = mechanisms[m]);
    for (int w = 0; w < 8; w++) {
      printf(" | ");
      if (fork_filtered()) workloads[w](), exit(0);
    }
  }
}

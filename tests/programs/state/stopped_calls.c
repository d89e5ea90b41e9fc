// Each blocking call waits on each kind of descriptor, untouched and partly done, while the process
// is stopped. Each must then give all that it would have given, and nothing else.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "state.h"

enum { parts = 600, part_bytes = 1000, bytes = parts * part_bytes, messages = 3, small = 600 };
enum Kind { plain_pipe = 1, stream = 2, low_water = 4, datagrams = 8, packets = 16 };
enum { streams = stream | low_water, records = datagrams | packets, sockets = streams | records };
enum { any = plain_pipe | sockets };

static const struct Call {
  long number;
  bool sends;
  int kinds;
} calls[] = {
    {SYS_write, true, any},         {SYS_writev, true, any},        {SYS_pwritev2, true, any},
    {SYS_sendto, true, sockets},    {SYS_sendmsg, true, sockets},   {SYS_sendmmsg, true, sockets},
    {SYS_sendfile, true, stream},   {SYS_read, false, any},         {SYS_readv, false, any},
    {SYS_preadv2, false, any},      {SYS_recvfrom, false, sockets}, {SYS_recvmsg, false, sockets},
    {SYS_recvmmsg, false, sockets},
};
static const long waits_with_mask[] = {SYS_ppoll, SYS_pselect6, SYS_epoll_pwait, SYS_epoll_pwait2,
                                       SYS_rt_sigsuspend};

static struct Case {
  struct Call call;
  enum Kind kind;
  bool is_second_form;  // a transfer is partly done, or a wait has a timeout
  int own, other;
  long asked, due, fed, filler;  // in bytes
  atomic_int id;
  pthread_t thread;
} cases[200];
static int case_count;
static char data[bytes];
static _Thread_local int signals;

#define EXPECT(test, condition) expect(test, condition, #condition)
static void expect(const struct Case* test, bool holds, const char* condition) {
  if (holds) return;
  fprintf(stderr, "call %ld, kind %d, form %d: failed: %s\n", test->call.number, test->kind,
          test->is_second_form, condition);
  _exit(1);
}

// Checks that the call keeps its registers. A transfer must also leave the stack alone, but for
// 176 bytes below the red zone: twice three pointers, and a second red zone between them.
static long make_call(struct Case* test, long a, const void* b, long c, long d, long e, long f) {
  test->id = gettid();
  long result = test->call.number, rdi = a, rsi = (long)b, rdx = c, rbx = 77;
  long changed, changed_in_red_zone;
  register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
  __asm__ volatile(
      "mov $-4096, %%rcx; 1: movb $90, -304(%%rsp,%%rcx); inc %%rcx; jnz 1b\n"
      "mov $-128, %%rcx; 4: movb $90, (%%rsp,%%rcx); inc %%rcx; jnz 4b\n"
      "syscall\n"
      "mov $-128, %%rcx; 5: cmpb $90, (%%rsp,%%rcx); jne 6f; inc %%rcx; jnz 5b\n"
      "6: mov %%rcx, %[in_red_zone]\n"
      "mov $-4096, %%rcx; 2: cmpb $90, -304(%%rsp,%%rcx); jne 3f; inc %%rcx; jnz 2b; 3:"
      : "+a"(result), "+D"(rdi), "+S"(rsi), "+d"(rdx), "+b"(rbx), "+r"(r10), "+r"(r8), "+r"(r9),
        "=&c"(changed), [in_red_zone] "=&r"(changed_in_red_zone)::"r11", "memory");
  EXPECT(test,
         rdi == a && rsi == (long)b && rdx == c && r10 == d && r8 == e && r9 == f && rbx == 77);
  EXPECT(test, changed_in_red_zone == 0);
  EXPECT(test, changed == 0 || signals > 0);
  return result;
}

static bool takes_many(const struct Case* test) {
  return test->call.number == SYS_sendmmsg || test->call.number == SYS_recvmmsg;
}

static long transfer(struct Case* test, char* buffer) {
  struct iovec list[parts];
  const long size = test->asked / parts;
  for (int i = 0; i < parts; i++) list[i] = (struct iovec){buffer + i * size, size};
  const int flags = test->call.sends || test->kind == low_water ? 0 : MSG_WAITALL;
  struct msghdr message = {.msg_iov = list, .msg_iovlen = parts};
  struct mmsghdr many[messages];
  for (int i = 0; i < messages; i++)
    many[i] = (struct mmsghdr){
        {.msg_iov = list + i * parts / messages, .msg_iovlen = parts / messages}, 0};
  const int file = test->call.number == SYS_sendfile ? memfd_create("data", 0) : -1;
  switch (test->call.number) {
    case SYS_write:
    case SYS_read:
    case SYS_sendto:
    case SYS_recvfrom:
      return make_call(test, test->own, buffer, test->asked, flags, 0, 0);
    case SYS_sendmsg:
    case SYS_recvmsg:
      return make_call(test, test->own, &message, flags, 0, 0, 0);
    case SYS_sendmmsg:
    case SYS_recvmmsg:
      EXPECT(test, make_call(test, test->own, many, messages, flags, 0, 0) == messages);
      return many[0].msg_len + many[1].msg_len + many[2].msg_len;
    case SYS_sendfile:
      CHECK(pwrite(file, data, bytes, 0) == bytes);
      return make_call(test, test->own, (void*)(long)file, 0, test->asked, 0, 0);
    default:
      return make_call(test, test->own, list, parts, -1, 0, 0);
  }
}

static void* run_transfer(void* argument) {
  struct Case* test = argument;
  char received[small] = "";
  EXPECT(test, transfer(test, test->call.sends ? data : received) == test->due);
  EXPECT(test, test->call.sends || is_filled(received, test->due, 1));
  return NULL;
}

static void feed(struct Case* test, long up_to) {
  for (; test->fed < up_to; test->fed += small / messages)
    CHECK(write(test->other, data + test->fed, small / messages) == small / messages);
}

static void prepare_send(struct Case* test) {
  test->asked = test->due = (test->kind & records) == 0 || takes_many(test) ? bytes : small;
  if (test->is_second_form && test->asked == bytes) return;
  CHECK(fcntl(test->own, F_SETFL, O_NONBLOCK) == 0);
  while (write(test->own, data, page) == page) test->filler += page;
  CHECK(fcntl(test->own, F_SETFL, 0) == 0);
}

static void prepare_receive(struct Case* test) {
  const bool waits_for_all = test->kind == stream && test->call.kinds == sockets;
  test->asked = small;
  test->due =
      waits_for_all || test->kind == low_water || takes_many(test) ? small : small / messages;
  if (test->kind == low_water)
    CHECK(setsockopt(test->own, SOL_SOCKET, SO_RCVLOWAT, &(int){small}, sizeof(int)) == 0);
  if (!test->is_second_form || test->due < small) return;
  if (test->kind & streams) CHECK((test->fed = write(test->other, data, 7)) == 7);
  feed(test, 8);
}

static void finish_transfer(struct Case* test) {
  static char received[bytes];
  if (!test->call.sends) feed(test, test->due);
  for (long left = test->filler; left > 0; left -= page)
    CHECK(read(test->other, received, page) == page);
  for (long got = 0, count; test->call.sends && got < test->due; got += count) {
    EXPECT(test, poll(&(struct pollfd){test->other, POLLIN, 0}, 1, timeout_seconds * 1000) == 1);
    EXPECT(test, (count = read(test->other, received + got, bytes - got)) > 0);
  }
  EXPECT(test, !test->call.sends || is_filled(received, test->due, 1));
  join(test->thread);
  EXPECT(test, poll(&(struct pollfd){test->other, POLLIN, 0}, 1, 0) == 0);
}

static void count_signal(int number) {
  signals += number == SIGUSR1 ? 1 : 10;
}

// The call blocks SIGUSR1, which is pending, and ends for SIGUSR2, which only it lets through.
static void* run_wait(void* argument) {
  struct Case* test = argument;
  block_signal(SIGUSR2);
  const long set = 1L << (SIGUSR1 - 1), mask = (long)&set, number = test->call.number;
  const long sized_mask[] = {mask, sizeof set};
  struct timespec hour = {3600, 0};
  const long timeout = test->is_second_form ? (long)&hour : 0;
  struct epoll_event event;
  long result = 0;
  if (number == SYS_ppoll) result = make_call(test, 0, NULL, timeout, mask, sizeof set, 0);
  if (number == SYS_pselect6) result = make_call(test, 0, NULL, 0, 0, timeout, (long)sized_mask);
  if (number == SYS_epoll_pwait)
    result = make_call(test, epoll_create1(0), &event, 1, timeout ? 3600000 : -1, mask, sizeof set);
  if (number == SYS_epoll_pwait2)
    result = make_call(test, epoll_create1(0), &event, 1, timeout, mask, sizeof set);
  if (number == SYS_rt_sigsuspend) result = make_call(test, mask, (void*)sizeof set, 0, 0, 0, 0);
  sigset_t after;
  pthread_sigmask(SIG_BLOCK, NULL, &after);
  EXPECT(test, result == -EINTR && signals == 11 && sigismember(&after, SIGUSR2));
  return NULL;
}

static bool sleeps_in_call(const struct Case* test) {
  char path[64], number[16];
  snprintf(path, sizeof path, "/proc/self/task/%d/syscall", test->id);
  snprintf(number, sizeof number, "%ld ", test->call.number);
  const int file = open(path, O_RDONLY);
  const bool sleeps = reads(file, number);
  close(file);
  return sleeps;
}

static void start_transfer(struct Call call, enum Kind kind, bool is_partly_done) {
  int ends[2];
  const int type = kind == datagrams ? SOCK_DGRAM : kind == packets ? SOCK_SEQPACKET : SOCK_STREAM;
  CHECK((kind == plain_pipe ? pipe(ends) : socketpair(AF_UNIX, type, 0, ends)) == 0);
  struct Case* test = &cases[case_count++];
  *test = (struct Case){call, kind, is_partly_done, .own = ends[call.sends],
                        .other = ends[!call.sends]};
  (call.sends ? prepare_send : prepare_receive)(test);
  test->thread = start_thread(run_transfer, test);
  AWAIT(sleeps_in_call(test));
}

static void start_wait(long number, bool has_timeout) {
  struct Case* test = &cases[case_count++];
  *test = (struct Case){.call.number = number, .is_second_form = has_timeout};
  test->thread = start_thread(run_wait, test);
  AWAIT(sleeps_in_call(test));
  pthread_kill(test->thread, SIGUSR1);
}

int main(void) {
  begin();
  fill(data, bytes, 1);
  signal(SIGUSR1, count_signal);
  signal(SIGUSR2, count_signal);
  for (int form = 0; form < 2; form++) {
    for (int i = 0; i < COUNT(calls); i++) {
      for (int kind = 1; kind < any; kind *= 2) {
        if (calls[i].kinds & kind) start_transfer(calls[i], kind, form);
      }
    }
    for (int i = 0; i < COUNT(waits_with_mask); i++) start_wait(waits_with_mask[i], form);
  }
  if (getenv("LOCK_FILE")) CHECK(flock(create_file(getenv("LOCK_FILE"), ""), LOCK_EX) == 0);
  be_moved();

  for (struct Case* test = cases; test < cases + case_count; test++) {
    if (test->kind != 0) {
      finish_transfer(test);
    } else {
      pthread_kill(test->thread, SIGUSR2);
      join(test->thread);
    }
  }
  return pass();
}

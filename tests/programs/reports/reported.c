// reported NAME: does what a user of a checkpointing tool has reported trouble with, is moved, and
// checks the outcome. journal/public-reports.md has each report's address.
#include <mqueue.h>
#include <netinet/in.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include "../state/state.h"

static atomic_int events;
static atomic_bool stop;

static void count_signal(int number) {
  events += number > 0;
}

static void count_expiry(union sigval value) {
  events += value.sival_int;
}

static pid_t start_idle_child(void) {
  const pid_t child = fork();
  CHECK(child >= 0);
  while (child == 0) pause();
  return child;
}

static void kill_child(pid_t child) {
  int status;
  CHECK(kill(child, SIGKILL) == 0 && waitpid(child, &status, 0) == child && status == SIGKILL);
}

// The C library keeps its helper thread's id from the first timer.
static void timer_with_thread(void) {
  struct sigevent event = {.sigev_notify = SIGEV_THREAD,
                           .sigev_value.sival_int = 1,
                           .sigev_notify_function = count_expiry};
  for (int round = 1; round <= 2; round++) {
    if (round == 2) be_moved();
    timer_t timer;
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL) == 0);
    AWAIT(events == round);
  }
}

static void pending_alarm(void) {
  alarm(10000);
  be_moved();
  const unsigned left = alarm(0);
  CHECK(left > 9000 && left <= 10000);
}

static void fast_timerfd(void) {
  const int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
  CHECK(timerfd_settime(timer, 0, &(struct itimerspec){{0, 10000}, {0, 10000}}, NULL) == 0);
  be_moved();
  uint64_t expiries;
  for (int round = 0; round < 5; round++) AWAIT(read(timer, &expiries, sizeof expiries) > 0);
}

static void scratch_unit_and_sigusr2(void) {
  signal(SIGUSR2, count_signal);
  const int unit = create_file("fort.scratch", "before ");
  CHECK(unlink("fort.scratch") == 0);
  be_moved();
  CHECK(events == 0 && raise(SIGUSR2) == 0 && events == 1);
  CHECK(writes(unit, "after") && lseek(unit, 0, SEEK_SET) == 0 && reads(unit, "before after"));
}

static void check_datagram_arrives(int sender) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  struct sockaddr* const name = (struct sockaddr*)&address;
  socklen_t size = sizeof address;
  const int receiver = socket(AF_INET, SOCK_DGRAM, 0);
  CHECK(bind(receiver, name, size) == 0 && getsockname(receiver, name, &size) == 0);
  CHECK(sendto(sender, "log", 3, 0, name, size) == 3 && reads(receiver, "log"));
  close(receiver);
}

static void unused_datagram_socket(void) {
  const int sender = socket(AF_INET, SOCK_DGRAM, 0);
  be_moved();
  check_datagram_arrives(sender);
}

static void datagram_sender(void) {
  const int sender = socket(AF_INET, SOCK_DGRAM, 0);
  check_datagram_arrives(sender);
  be_moved();
  check_datagram_arrives(sender);
}

static void distant_break(void) {
  const size_t bytes = 3UL << 30;
  char* const start = sbrk(bytes);
  CHECK(start != (char*)-1);
  fill(start + bytes - page, page, 1);
  be_moved();
  char* const more = sbrk(page);
  CHECK(more != (char*)-1 && more >= start + bytes && is_filled(start + bytes - page, page, 1));
  fill(more, page, 2);
}

static void file_in_place_of_socket(void) {
  int ends[2];
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && writes(ends[0], "last"));
  CHECK(dup2(create_file("trace", "one "), ends[0]) == ends[0]);
  be_moved();
  char more;
  CHECK(reads(ends[1], "last") && read(ends[1], &more, 1) == 0);
  CHECK(writes(ends[0], "two") && file_holds("trace", "one two"));
}

static void* count_and_end(void* unused) {
  events++;
  return unused;
}

static void* start_detached_threads(void* unused) {
  for (int started = 1; !stop; started++) {
    CHECK(pthread_detach(start_thread(count_and_end, NULL)) == 0);
    AWAIT(events == started);
  }
  return unused;
}

static void detached_threads(void) {
  const pthread_t starter = start_thread(start_detached_threads, NULL);
  be_moved();
  const int so_far = events;
  AWAIT(events > so_far + 3);
  stop = true;
  join(starter);
}

static void child_on_pipe(void) {
  FILE* const child = popen("seq 100000", "r");
  for (int wanted = 1, found; wanted <= 100000; wanted++) {
    CHECK(fscanf(child, "%d", &found) == 1 && found == wanted);
    if (wanted == 1) be_moved();
  }
  CHECK(pclose(child) == 0);
}

static void pidfd_of_child(void) {
  const pid_t child = start_idle_child();
  struct pollfd end = {syscall(SYS_pidfd_open, child, 0), POLLIN, 0};
  be_moved();
  CHECK(poll(&end, 1, 0) == 0 && syscall(SYS_pidfd_send_signal, end.fd, SIGKILL, NULL, 0) == 0);
  CHECK(poll(&end, 1, -1) == 1 && waitpid(child, NULL, 0) == child);
}

static void* sleep_long(void* unused) {
  sleep(10000);
  return unused;
}

static void long_sleep(void) {
  const pthread_t sleeper = start_thread(sleep_long, NULL);
  be_moved();
  CHECK(pthread_cancel(sleeper) == 0 && join(sleeper) == PTHREAD_CANCELED);
}

static void* receive_word(void* end) {
  char word[5] = "";
  CHECK(recv(*(int*)end, word, 4, 0) == 4 && strcmp(word, "wake") == 0);
  return NULL;
}

static void blocked_recv(void) {
  int ends[2];
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
  const pthread_t receiver = start_thread(receive_word, &ends[0]);
  be_moved();
  CHECK(writes(ends[1], "wake"));
  join(receiver);
}

static void stopped_child(void) {
  const pid_t child = start_idle_child();
  int status;
  CHECK(kill(child, SIGSTOP) == 0 && waitpid(child, &status, WUNTRACED) == child);
  be_moved();
  CHECK(kill(child, SIGCONT) == 0 && waitpid(child, &status, WCONTINUED) == child);
  kill_child(child);
}

static void named_semaphore(void) {
  sem_t* const first = sem_open("/tide", O_CREAT | O_EXCL, 0600, 3);
  be_moved();
  sem_t* const second = sem_open("/tide", 0);
  int value;
  CHECK(second != SEM_FAILED && sem_post(second) == 0);
  CHECK(sem_getvalue(first, &value) == 0 && value == 4 && sem_unlink("/tide") == 0);
}

static void message_queue(void) {
  const mqd_t queue =
      mq_open("/tide", O_CREAT | O_RDWR, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 8});
  CHECK(mq_unlink("/tide") == 0 && mq_send(queue, "ebb", 4, 0) == 0);
  be_moved();
  char text[8];
  CHECK(mq_receive(queue, text, sizeof text, NULL) == 4 && strcmp(text, "ebb") == 0);
}

static void own_proc_file(void) {
  const int status = open("/proc/self/status", O_RDONLY);
  CHECK(reads(status, "Name:"));
  be_moved();
  CHECK(reads(status, "\treported\n"));
}

static void passed_descriptor(void) {
  int ends[2], file = create_file("passed", "one ");
  CHECK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) == 0);
  union {
    struct cmsghdr header;
    char bytes[CMSG_SPACE(sizeof file)];
  } control = {{CMSG_LEN(sizeof file), SOL_SOCKET, SCM_RIGHTS}};
  memcpy(CMSG_DATA(&control.header), &file, sizeof file);
  struct msghdr message = {.msg_control = &control, .msg_controllen = sizeof control};
  CHECK(sendmsg(ends[0], &message, 0) == 0 && recvmsg(ends[1], &message, 0) == 0);
  int received;
  memcpy(&received, CMSG_DATA(&control.header), sizeof received);
  be_moved();
  CHECK(writes(received, "two ") && writes(file, "three") && file_holds("passed", "one two three"));
}

static void system_v_memory(void) {
  const int segment = shmget(IPC_PRIVATE, page, 0600);
  char* const memory = shmat(segment, NULL, 0);
  CHECK(shmctl(segment, IPC_RMID, NULL) == 0);
  fill(memory, page, 1);
  be_moved();
  CHECK(is_filled(memory, page, 1) && shmdt(memory) == 0);
}

static void removed_file_shared_with_child(void) {
  const int file = create_file("board", "");
  CHECK(ftruncate(file, page) == 0 && unlink("board") == 0);
  atomic_int* const turn = (atomic_int*)map(page, MAP_SHARED, file);
  const pid_t child = fork();
  if (child == 0) {
    AWAIT(*turn == 1);
    *turn = 2;
    _exit(0);
  }
  be_moved();
  *turn = 1;
  CHECK(waitpid(child, NULL, 0) == child && *turn == 2);
}

static void cartesian_grid_and_mremap(void) {
  MPI_Comm grid;
  MPI_Cart_create(MPI_COMM_WORLD, 2, (int[]){1, 1}, (int[]){true, false}, true, &grid);
  char* field = map(page, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  fill(field, page, 1);
  field = mremap(field, page, 300 * page, MREMAP_MAYMOVE);
  be_moved();
  CHECK(is_filled(mremap(field, 300 * page, 600 * page, MREMAP_MAYMOVE), page, 1));
  int west, east, south, north;
  MPI_Cart_shift(grid, 0, 1, &west, &east);
  MPI_Cart_shift(grid, 1, 1, &south, &north);
  CHECK(west == 0 && east == 0 && south == MPI_PROC_NULL && north == MPI_PROC_NULL);
}

static void subarray_view(void) {
  close(create_file("field", "........"));
  MPI_Datatype tile;
  MPI_Type_create_subarray(2, (int[]){2, 4}, (int[]){2, 2}, (int[]){0, 1}, MPI_ORDER_C, MPI_CHAR,
                           &tile);
  MPI_Type_commit(&tile);
  MPI_File file;
  CHECK(MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_RDWR, MPI_INFO_NULL, &file) == MPI_SUCCESS);
  MPI_File_set_view(file, 0, MPI_CHAR, tile, "native", MPI_INFO_NULL);
  MPI_File_write_all(file, "ab", 2, MPI_CHAR, MPI_STATUS_IGNORE);
  be_moved();
  MPI_File_write_all(file, "cd", 2, MPI_CHAR, MPI_STATUS_IGNORE);
  CHECK(MPI_File_close(&file) == MPI_SUCCESS && file_holds("field", ".ab..cd."));
}

#define NAMED(function) {#function, function}

int main(int count, char** arguments) {
  static const struct {
    const char* name;
    void (*run)(void);
  } reports[] = {NAMED(timer_with_thread),
                 NAMED(pending_alarm),
                 NAMED(fast_timerfd),
                 NAMED(scratch_unit_and_sigusr2),
                 NAMED(unused_datagram_socket),
                 NAMED(datagram_sender),
                 NAMED(distant_break),
                 NAMED(file_in_place_of_socket),
                 NAMED(detached_threads),
                 NAMED(child_on_pipe),
                 NAMED(pidfd_of_child),
                 NAMED(long_sleep),
                 NAMED(blocked_recv),
                 NAMED(stopped_child),
                 NAMED(named_semaphore),
                 NAMED(message_queue),
                 NAMED(own_proc_file),
                 NAMED(passed_descriptor),
                 NAMED(system_v_memory),
                 NAMED(removed_file_shared_with_child),
                 NAMED(cartesian_grid_and_mremap),
                 NAMED(subarray_view)};
  for (int i = 0; i < COUNT(reports); i++) {
    if (strcmp(reports[i].name, arguments[count - 1]) != 0) continue;
    begin();
    reports[i].run();
    return pass();
  }
  return 2;
}

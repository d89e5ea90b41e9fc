// Has a child that waits in splice() during the drain, and an earlier child that reads what it
// passes on. The argument says what is spliced: "pipe-to-pipe", "socket-to-pipe", or
// "socket-to-own-pipe" and from there to the reader's, as the cat of recent coreutils does.
#include <fcntl.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "job.h"

static void await_call(pid_t process, const char* number) {
  char path[64], call[8] = "";
  snprintf(path, sizeof path, "/proc/%d/syscall", process);
  while (strcmp(call, number) != 0) {
    usleep(1000);
    FILE* file = fopen(path, "r");
    if (file == NULL || fscanf(file, "%7s", call) != 1) exit(1);
    fclose(file);
  }
}

int main(int argc, char** argv) {
  begin();
  int input[2], middle[2];
  if (argc != 2 || pipe(middle) != 0 ||
      (strstr(argv[1], "socket-") ? socketpair(AF_UNIX, SOCK_STREAM, 0, input) : pipe(input)) != 0)
    return 1;
  char line[32];
  const pid_t reader = fork();
  if (reader == 0) {
    close(input[1]);
    close(middle[1]);
    for (ssize_t count; (count = read(middle[0], line, sizeof line)) > 0;) {
      if (write(STDOUT_FILENO, line, count) != count) _exit(1);
    }
    _exit(0);
  }
  await_call(reader, "0");
  const pid_t splicer = fork();
  if (splicer == 0) {
    close(input[1]);
    int own[2];
    if (pipe(own) != 0) _exit(1);
    const int first = strstr(argv[1], "-own-") ? own[1] : middle[1];
    ssize_t count = 0;
    while ((count = splice(input[0], NULL, first, NULL, sizeof line, 0)) > 0) {
      if (first == own[1] && splice(own[0], NULL, middle[1], NULL, count, 0) != count) _exit(1);
    }
    _exit(count != 0);
  }
  close(middle[1]);
  dprintf(input[1], "rank %d begins\n", rank);
  await_call(splicer, "275");
  ready();
  idle();
  dprintf(input[1], "rank %d ends\n", rank);
  close(input[1]);
  int first = 0, second = 0;
  if (waitpid(reader, &first, 0) < 0 || waitpid(splicer, &second, 0) < 0) return 1;
  return MPI_Finalize() || first || second;
}

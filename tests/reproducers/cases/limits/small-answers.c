// Rank 1 asks one question before the drain and after it. The argument chooses the question.
#include <sys/socket.h>
#include <sys/un.h>

#include "job.h"

static int file;

static void prepare(char question) {
  if (question == 'f') file = open("disk/data", O_RDWR | O_CREAT | O_NOFOLLOW, 0644);
  if (question == 'l') file = open("disk", O_RDWR | O_TMPFILE | O_EXCL, 0644);
  if (question != 'n') return;
  struct sockaddr_un name = {AF_UNIX};
  snprintf(name.sun_path, sizeof name.sun_path, "%s/socket", getenv("TMPDIR"));
  const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  file = socket(AF_UNIX, SOCK_STREAM, 0);
  if (bind(listener, (void*)&name, sizeof name) != 0 || listen(listener, 1) != 0 ||
      connect(file, (void*)&name, sizeof name) != 0 || accept(listener, NULL, NULL) < 0)
    abort();
}

static long ask(char question) {
  struct sockaddr_un name;
  socklen_t bytes = sizeof name;
  char path[32];
  snprintf(path, sizeof path, "/proc/self/fd/%d", file);
  if (question == 'f') return fcntl(file, F_GETFL);
  if (question == 'l') return linkat(AT_FDCWD, path, AT_FDCWD, "disk/named", AT_SYMLINK_FOLLOW);
  return getpeername(file, (void*)&name, &bytes) == 0 ? (long)bytes : -1;
}

int main(int count, char** arguments) {
  begin();
  if (rank == 1) prepare(*arguments[1]);
  const long before = rank == 1 ? ask(*arguments[1]) : 0;
  ready();
  idle();
  if (rank == 1) puts(ask(*arguments[1]) == before ? "the same" : "different");
  return MPI_Finalize();
}

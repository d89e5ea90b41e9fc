// Rank 1 opens descriptors of many kinds, and says of each whether its flags, its names or the
// result of linkat are as they should be after the drains.
#include <sys/socket.h>
#include <sys/un.h>

#include "job.h"

static int files[32], flags[32], count;

static int keep(int file) {
  if (file < 0) abort();
  flags[count] = fcntl(file, F_GETFL);
  return files[count++] = file;
}

static int can_be_named(int file) {
  char path[32], name[32];
  snprintf(path, sizeof path, "/proc/self/fd/%d", file);
  snprintf(name, sizeof name, "named%d", file);
  return linkat(AT_FDCWD, path, AT_FDCWD, name, AT_SYMLINK_FOLLOW) == 0;
}

// The connecting end, and the accepted one.
static void make_connection(struct sockaddr_un* name, int ends[2]) {
  const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  ends[0] = socket(AF_UNIX, SOCK_STREAM, 0);
  if (bind(listener, (void*)name, sizeof *name) != 0 || listen(listener, 1) != 0 ||
      connect(ends[0], (void*)name, sizeof *name) != 0 || write(ends[0], "x", 1) != 1)
    abort();
  ends[1] = accept(listener, NULL, NULL);
  close(listener);
}

static int is_whole(const struct sockaddr_un* name, const int ends[2]) {
  struct sockaddr_un peer = {0}, own = {0};
  char byte = 0;
  getpeername(ends[0], (void*)&peer, &(socklen_t){sizeof peer});
  getsockname(ends[1], (void*)&own, &(socklen_t){sizeof own});
  return strcmp(peer.sun_path, name->sun_path) == 0 && strcmp(own.sun_path, name->sun_path) == 0 &&
         read(ends[1], &byte, 1) == 1 && byte == 'x';
}

static void hold_and_ask(void) {
  if (chdir(getenv("TMPDIR")) != 0) abort();
  keep(open("data", O_RDWR | O_CREAT | O_NOFOLLOW | O_APPEND, 0644));
  keep(open(getenv("OWN_DISK"), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
  keep(openat(files[1], "travels", O_WRONLY | O_CREAT | O_NOFOLLOW, 0644));
  keep(open("/dev/zero", O_RDONLY | O_NOFOLLOW));
  const int nameless = keep(open(".", O_WRONLY | O_TMPFILE | O_NOFOLLOW, 0644));
  const int exclusive = keep(open(".", O_RDWR | O_TMPFILE | O_EXCL, 0644));
  const int temporary = keep(fileno(tmpfile()));
  const int deleted = keep(open("deleted", O_RDWR | O_CREAT, 0644));
  struct sockaddr_un name = {AF_UNIX};
  char directory[64];
  snprintf(directory, sizeof directory, "%s/gone", getenv("FERRY_SCRATCH") ?: ".");
  snprintf(name.sun_path, sizeof name.sun_path, "%s/socket", directory);
  int ends[2];
  mkdir(directory, 0755);
  make_connection(&name, ends);
  if (unlink("deleted") != 0 || unlink(name.sun_path) != 0 || rmdir(directory) != 0) abort();
  ready();
  idle();
  for (int i = 0; i < count; i++)
    if (fcntl(files[i], F_GETFL) != flags[i]) printf("the flags of file %d differ\n", i);
  printf("named: %d %d %d %d\n", can_be_named(nameless), can_be_named(exclusive),
         can_be_named(temporary), can_be_named(deleted));
  printf("connection: %d, directory: %d\n", is_whole(&name, ends), access(directory, F_OK) == 0);
}

int main(void) {
  begin();
  if (rank == 1) hold_and_ask();
  if (rank == 0) ready(), idle();
  return MPI_Finalize();
}

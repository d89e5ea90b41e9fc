#ifdef SERVER
// A file system that uploads a file when it is closed, and gives that up when the kernel says that
// the caller was interrupted, as gcsfuse does. An upload lasts until there is a file `stop`.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <unistd.h>

static int get_status(const char* path, struct stat* status, struct fuse_file_info* file) {
  *status = (struct stat){.st_mode = path[1] ? S_IFREG | 0644 : S_IFDIR | 0755, .st_nlink = 1};
  return 0;
}

static int upload(const char* path, struct fuse_file_info* file) {
  if (close(open(HERE "/uploading", O_WRONLY | O_CREAT | O_EXCL, 0644)) != 0) return 0;
  for (; access(HERE "/stop", F_OK) != 0; usleep(5000))
    if (fuse_interrupted()) return -EINTR;
  return 0;
}

int main(int count, char** arguments) {
  const struct fuse_operations operations = {.getattr = get_status, .flush = upload};
  return fuse_main(count, arguments, &operations, NULL);
}
#else
#include <errno.h>

#include "job.h"

int main(void) {
  begin();
  ready();
  const int error = rank == 1 && close(open("bucket/forcing.nc", O_RDONLY)) != 0 ? errno : 0;
  idle();
  if (rank == 1) printf("close: %s\n", strerror(error));
  return MPI_Finalize();
}
#endif

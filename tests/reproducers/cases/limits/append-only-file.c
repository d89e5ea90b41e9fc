// Rank 1 makes its log append-only, or with an argument gives it a label. It looks again after the
// drain.
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/xattr.h>

#include "job.h"

int main(int count, char** arguments) {
  begin();
  const int log = rank == 1 ? open("disk/log", O_WRONLY | O_CREAT | O_APPEND, 0644) : -1;
  int flags = FS_APPEND_FL;
  if (rank == 1 &&
      (count > 1 ? fsetxattr(log, "security.selinux", arguments[1], strlen(arguments[1]) + 1, 0)
                 : ioctl(log, FS_IOC_SETFLAGS, &flags)) != 0)
    MPI_Abort(MPI_COMM_WORLD, 77);
  ready();
  idle();
  char label[99] = "no label";
  fgetxattr(log, "security.selinux", label, sizeof label);
  if (rank == 1) puts(count > 1 ? label : ftruncate(log, 0) == 0 ? "emptied" : "protected");
  return MPI_Finalize();
}

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static ino_t listed(void) {
  static long entries[512];
  ino_t found = 0;
  const int directory = open("disk", O_RDONLY);
  const long size = syscall(SYS_getdents64, directory, entries, sizeof entries);
  for (char* at = (char*)entries; at < (char*)entries + size; at += ((struct dirent*)at)->d_reclen)
    if (strcmp(((struct dirent*)at)->d_name, "made") == 0) found = ((struct dirent*)at)->d_ino;
  close(directory);
  return found;
}

static void compare_with(const struct stat* first) {
  struct stat found[5] = {0};
  struct statx extended = {0};
  const int file = open("disk/made", O_RDONLY);
  stat("disk/made", &found[0]);
  syscall(SYS_stat, "disk/made", &found[1]);
  syscall(SYS_lstat, "disk/made", &found[2]);
  syscall(SYS_fstat, file, &found[3]);
  syscall(SYS_newfstatat, AT_FDCWD, "disk/made", &found[4], 0);
  syscall(SYS_statx, file, "", AT_EMPTY_PATH, STATX_INO, &extended);
  close(file);
  int others = (extended.stx_ino != first->st_ino) + (listed() != first->st_ino);
  for (int i = 0; i < 5; i++)
    others += found[i].st_dev != first->st_dev || found[i].st_ino != first->st_ino;
  others += syscall(SYS_stat, 8L, found) == 0 || errno != EFAULT;
  printf("%d differ\n", others);
}

int main(void) {
  struct stat first;
  stat("disk/made", &first);
  compare_with(&first);
  close(creat("ready", 0600));
  while (access("stop", F_OK) != 0) usleep(10000);
  compare_with(&first);
}

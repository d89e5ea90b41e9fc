#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "file_ops.h"

static void print_entry(const char* path, const struct stat* status) {
  char target[64] = "", mark[64] = "";
  uint64_t contents = 0;
  if (S_ISLNK(status->st_mode) && readlink(path, target, sizeof target - 1) < 0) abort();
  lgetxattr(path, "user.mark", mark, sizeof mark - 1);
  if (S_ISREG(status->st_mode)) {
    const int file = open(path, O_RDONLY);
    contents = digest_of_file(file);
    close(file);
  }
  const bool has_set_time = status->st_mtime < 1000000000;
  printf("%s: mode %o, owner %u:%u, %lu names, %lx, to '%s', marked '%s', time %ld.%ld\n", path,
         status->st_mode, status->st_uid, status->st_gid,
         S_ISDIR(status->st_mode) ? 0 : status->st_nlink, contents, target, mark,
         has_set_time ? status->st_mtime : 0, has_set_time ? status->st_mtim.tv_nsec : 0);
}

static int is_child(const struct dirent* entry) {
  return strcmp(entry->d_name, ".") != 0 && strcmp(entry->d_name, "..") != 0;
}

static uint64_t digest_of_order(const char* path) {
  uint64_t digest = 0;
  DIR* directory = opendir(path);
  if (!directory) return 0;
  for (const struct dirent* entry; (entry = readdir(directory));) {
    if (is_child(entry)) digest = mix(digest, entry->d_name, strlen(entry->d_name));
  }
  closedir(directory);
  return digest;
}

// Only a raw listing shows a store.
struct Top describe_top(void) {
  struct stat status;
  static char names[1 << 16];
  const int top = open(".", O_RDONLY | O_DIRECTORY);
  const long size = syscall(SYS_getdents64, top, names, sizeof names);
  if (size < 0 || fstat(top, &status) != 0 || close(top) != 0) abort();
  return (struct Top){status.st_mtime * 1000000000 + status.st_mtim.tv_nsec,
                      memmem(names, size, ".ferry-store-", strlen(".ferry-store-")) != NULL};
}

uint64_t describe_tree(const char* path, bool prints) {
  struct stat status;
  if (lstat(path, &status) != 0) return 0;
  if (prints && strcmp(path, ".") != 0) print_entry(path, &status);
  if (strcmp(path, ".") == 0) status.st_mtim = (struct timespec){0};  // see describe_top()
  const uint64_t identity[] = {status.st_dev, status.st_ino, status.st_mtime,
                               status.st_mtim.tv_nsec,
                               S_ISDIR(status.st_mode) ? digest_of_order(path) : 0};
  uint64_t digest = mix(0, identity, sizeof identity);
  struct dirent** entries = NULL;
  const int count = S_ISDIR(status.st_mode) ? scandir(path, &entries, is_child, alphasort) : 0;
  for (int i = 0; i < count; ++i) {
    char child[PATH_MAX];
    snprintf(child, sizeof child, "%s/%s", path, entries[i]->d_name);
    const uint64_t below = describe_tree(child, prints);
    digest = mix(digest, &below, sizeof below);
    free(entries[i]);
  }
  free(entries);
  return digest;
}

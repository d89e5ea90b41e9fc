// What a program can see of its directories.
//
// Times of access and of status change are not logged: other programs, such as a backup, change
// them too. Nor are the sizes and link counts of directories, which POSIX leaves unspecified.
#include <dirent.h>
#include <sys/xattr.h>

#include "interpreter.h"

// Programs set only times before this one.
enum { recent_seconds = 1600000000 };

static const char* const roots[] = {"WORK", "LOCAL", "SHARED", "FERRY_SCRATCH"};

typedef void (*Visitor)(const char* name, const struct stat* status);

void say_status(const struct stat* status) {
  say(" mode=%o owner=%d:%d", status->st_mode, status->st_uid, status->st_gid);
  if (!S_ISDIR(status->st_mode)) say(" size=%ld links=%ld", status->st_size, status->st_nlink);
  if (status->st_mtime < recent_seconds) {
    say(" mtime=%ld.%09ld", status->st_mtime, status->st_mtim.tv_nsec);
  }
  say_slots_of(status);
}

static void say_contents(const char* name) {
  static char block[1 << 16];
  const int file = open(name, O_RDONLY);
  if (say_failure(file < 0)) return;
  uint64_t sum = 0;
  for (ssize_t bytes; (bytes = read(file, block, sizeof block)) > 0;)
    sum = digest(sum, block, bytes);
  close(file);
  say(" contents=%lx", sum);
}

static void say_entry(const char* name, const struct stat* status) {
  char text[PATH_MAX] = "";
  say("\n  %.150s:", name);
  say_status(status);
  if (S_ISREG(status->st_mode)) say_contents(name);
  if (readlink(name, text, sizeof text - 1) > 0) say(" target=%s", text);
  if (lgetxattr(name, "user.origin", text, sizeof text - 1) > 0) say(" xattr=%s", text);
}

static bool is_listed(const char* name) {
  return strcmp(name, ".") != 0 && strcmp(name, "..") != 0;
}

static void walk(const char* directory, Visitor visit) {
  struct dirent** entries = NULL;
  const int count = scandir(directory, &entries, NULL, alphasort);
  say_failure(count < 0);
  for (int i = 0; i < count; free(entries[i++])) {
    char name[PATH_MAX];
    struct stat status;
    snprintf(name, sizeof name, "%s/%s", directory, entries[i]->d_name);
    if (!is_listed(entries[i]->d_name) || say_failure(lstat(name, &status) != 0)) continue;
    visit(name, &status);
    if (entries[i]->d_ino != status.st_ino) say(" d_ino-differs");
    if (S_ISDIR(status.st_mode)) walk(name, visit);
  }
  free(entries);
}

void say_trees(void) {
  for (int i = 0; i < COUNT(roots); i++) walk(getenv(roots[i]), say_entry);
}

OPERATION(walk) {
  walk(path(0), say_entry);
}

static struct {
  char* name;
  struct stat status;
} snapshot[1024];
static int snapshot_count;

static void record(const char* name, const struct stat* status) {
  if (snapshot_count == COUNT(snapshot)) return;
  snapshot[snapshot_count].name = strdup(name);
  snapshot[snapshot_count++].status = *status;
}

void take_snapshot(void) {
  for (int i = 0; i < COUNT(roots); i++) walk(getenv(roots[i]), record);
}

// Nothing has written since the snapshot, so even recent times and inode numbers must be equal.
void compare_with_snapshot(void) {
  for (int i = 0; i < snapshot_count; free(snapshot[i++].name)) {
    const struct stat* then = &snapshot[i].status;
    struct stat now;
    if (lstat(snapshot[i].name, &now) != 0) {
      say("\n  %.150s: lost", snapshot[i].name);
      continue;
    }
    if (!is_same_file(then, &now)) say("\n  %.150s: identity changed", snapshot[i].name);
    if (memcmp(&then->st_mtim, &now.st_mtim, sizeof now.st_mtim) != 0) {
      say("\n  %.150s: mtime changed", snapshot[i].name);
    }
  }
  snapshot_count = 0;
}

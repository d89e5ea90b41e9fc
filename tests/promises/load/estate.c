// Files that the job's script has staged on each first node, under the same names and with other
// contents on each. A rank reads, changes, renames and removes them late, and by raw system calls.
#include "load.h"

enum { inputs = 64 };

static const char* own(const char* name, long number) {
  return path("estate/%ld/%s.%ld", rank % options.group, name, number);
}

static void append_raw(const char* name) {
  int file = SYS(syscall(SYS_openat, AT_FDCWD, name, O_WRONLY | O_CREAT | O_APPEND, 0644));
  SYS(syscall(SYS_write, file, &digest, 8));
  SYS(syscall(SYS_close, file));
}

void tend_estate(void) {
  u64 roll = dice(150, rank, 0);
  long one = (roll >> 8) % inputs, other = (roll >> 24) % inputs;
  u64 found = hash_of_file(own("input", one));
  value("estate", found);
  digest = mix(digest, found);
  int result = 0;
  if (roll % 16 == 0) result = syscall(SYS_unlink, own("input", one));
  if (roll % 16 == 1) result = syscall(SYS_rename, own("input", one), own("input", other));
  if (roll % 16 == 2) result = syscall(SYS_link, own("input", one), own("input", other));
  if (roll % 16 == 3) append_raw(own("input", one));
  value("estate", result ? errno : 0);
  append_raw(own("result", 0));
  value("estate-foreign", hash_of_file(own("decoy", 0)));
  static bool has_seen;
  if (!has_seen && (has_seen = access("halt", F_OK) == 0)) note("W\n");
}

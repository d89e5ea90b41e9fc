// The working directory, the umask, and directory streams that are half read and fully read.
#include <dirent.h>

#include "state.h"

// More than one buffer of readdir().
enum { file_count = 3000 };

static int times_seen[file_count];

static void read_entries(DIR* stream, int most) {
  for (struct dirent* entry; most-- > 0 && (entry = readdir(stream));) {
    if (entry->d_name[0] != '.') times_seen[atoi(entry->d_name)]++;
  }
}

int main(void) {
  begin();
  char name[16];
  const int parent = open(".", O_RDONLY | O_DIRECTORY);
  CHECK(mkdir("with space", 0700) == 0 && chdir("with space") == 0);
  for (int i = 0; i < file_count; i++) {
    snprintf(name, sizeof name, "%d", i);
    close(create_file(name, ""));
  }
  const char* before = get_current_dir_name();
  DIR* stream = opendir(".");
  read_entries(stream, 10);
  DIR* finished = opendir("..");
  CHECK(readdir(finished));
  umask(0057);
  be_moved();

  CHECK(strcmp(get_current_dir_name(), before) == 0 && umask(0) == 0057);
  CHECK(access("0", F_OK) == 0 && faccessat(parent, "with space/0", F_OK, 0) == 0);
  read_entries(stream, 2 * file_count);
  for (int i = 0; i < file_count; i++) CHECK(times_seen[i] == 1);
  while (readdir(finished)) continue;
  rewinddir(finished);
  CHECK(readdir(finished));
  return pass();
}

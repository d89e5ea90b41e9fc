// The working directory is half listed, by a stream that has more than one buffer to go.
#include <dirent.h>

#include "state.h"

enum { file_count = 1500 };

int main(void) {
  begin();
  char name[64];
  for (int i = 0; i < file_count; i++) {
    snprintf(name, sizeof name, "one_of_many_files_with_a_long_name_%d", i);
    close(create_file(name, ""));
  }
  DIR* stream = opendir(".");
  int seen = 0;
  for (struct dirent* entry; (entry = readdir(stream));) {
    if (strncmp(entry->d_name, "one_of_many", 11) == 0 && ++seen == 10) be_moved();
  }
  CHECK(seen == file_count);
  return pass();
}

// Files without a name keep their contents, offsets and mappings, and get no name back.
#include "state.h"

int main(void) {
  begin();
  const int opened = create_file("opened", "one two");
  const int again = open("opened", O_RDONLY);
  const int only_mapped = create_file("mapped", "three");
  char* view = map(page, MAP_SHARED, opened);
  char* orphan = map(page, MAP_SHARED, only_mapped);
  FILE* temporary = tmpfile();
  CHECK(temporary && fputs("four", temporary) >= 0 && reads(again, "one"));
  CHECK(close(only_mapped) == 0 && unlink("opened") == 0 && unlink("mapped") == 0);
  close(create_file("opened", "a successor"));
  be_moved();

  CHECK(writes(opened, "!") && reads(again, " two!") && strcmp(view, "one two!") == 0);
  CHECK(strcmp(orphan, "three") == 0 && access("mapped", F_OK) != 0);
  CHECK(access("opened", F_OK) != 0 || file_holds("opened", "a successor"));
  rewind(temporary);
  CHECK(reads(fileno(temporary), "four"));
  return pass();
}

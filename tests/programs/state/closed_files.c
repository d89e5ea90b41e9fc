// Files that are closed at every move are found again, however they were made, and none comes back
// that was removed or renamed.
#include "state.h"

enum { rounds = 4 };

static void append(const char* path, const char* text) {
  FILE* stream = fopen(path, "a");
  CHECK(stream && fputs(text, stream) >= 0 && fclose(stream) == 0);
}

static const char* numbered(const char* stem, int round) {
  static char name[64];
  snprintf(name, sizeof name, "%s%d", stem, round);
  return name;
}

static void write_files(int round, char* unique) {
  append("log", "x");
  CHECK(close(create_file("restart.new", numbered("step ", round))) == 0);
  CHECK(rename("restart.new", "restart") == 0);
  CHECK(mkdir("draft", 0700) == 0 && close(create_file("draft/part", "part")) == 0);
  CHECK(rename("draft", numbered("set", round)) == 0);
  CHECK(mkdir(numbered("set", round), 0700) != 0 && rmdir(numbered("set", round)) != 0);
  CHECK(mkdir(numbered("empty", round), 0700) == 0);
  CHECK(close(creat(numbered("marker", round), 0600)) == 0);
  CHECK(round == 0 || unlink(numbered("marker", round - 1)) == 0);
  CHECK(system("printf y >>from_child") == 0);
  CHECK(close(mkstemp(unique)) == 0);
}

static void exchange_directories(void) {
  CHECK(mkdir("old", 0700) == 0 && close(create_file("old/first", "1")) == 0);
  CHECK(mkdir("new", 0700) == 0 && close(create_file("new/second", "2")) == 0);
  CHECK(renameat2(AT_FDCWD, "old", AT_FDCWD, "new", RENAME_EXCHANGE) == 0);
}

static void check_files(int round, const char* unique) {
  CHECK(file_holds("log", &"xxxx"[rounds - 1 - round]));
  CHECK(file_holds("from_child", &"yyyy"[rounds - 1 - round]));
  CHECK(file_holds("restart", numbered("step ", round)));
  CHECK(file_holds("new/first", "1") && file_holds("old/second", "2"));
  CHECK(access(unique, F_OK) == 0 && access("draft", F_OK) != 0);
  for (int earlier = 0; earlier <= round; earlier++) {
    CHECK(chdir(numbered("set", earlier)) == 0 && file_holds("part", "part") && chdir("..") == 0);
    CHECK(access(numbered("empty", earlier), W_OK) == 0);
    CHECK((access(numbered("marker", earlier), F_OK) == 0) == (earlier == round));
  }
}

int main(void) {
  begin();
  exchange_directories();
  CHECK(mkdir(getenv("FERRY_SCRATCH"), 0700) !=
        0);  // as `mkdir -p` does; it exists only for this rank
  for (int round = 0; round < rounds; round++) {
    char unique[] = "uniqueXXXXXX";
    write_files(round, unique);
    be_moved();
    check_files(round, unique);
  }
  return pass();
}

// All that a process can ask about who and where it is gets the same answer.
#include <sys/utsname.h>

#include "state.h"

typedef struct {
  long ids[6];
  struct utsname host;
  char executable[page];
  char files[4][8 * page];
  char capabilities[256];
} Identity;

static void read_capabilities(char* line, int size) {
  FILE* status = fopen("/proc/self/status", "r");
  while (fgets(line, size, status) && strncmp(line, "CapEff", 6) != 0) memset(line, 0, size);
  fclose(status);
}

static void ask(Identity* identity) {
  static const char* const paths[] = {"/proc/self/cmdline", "/proc/self/environ", "/proc/self/comm",
                                      "/proc/self/auxv"};
  *identity = (Identity){{getpid(), getppid(), getpgrp(), gettid(), getuid(), getgid()}};
  CHECK(uname(&identity->host) == 0);
  CHECK(readlink("/proc/self/exe", identity->executable, page) > 0);
  for (int i = 0; i < COUNT(paths); i++) {
    const int descriptor = open(paths[i], O_RDONLY);
    CHECK(read(descriptor, identity->files[i], sizeof identity->files[i]) > 0);
    close(descriptor);
  }
  read_capabilities(identity->capabilities, sizeof identity->capabilities);
}

int main(void) {
  static Identity before, after;
  begin();
  ask(&before);
  be_moved();

  ask(&after);
  CHECK(memcmp(before.ids, after.ids, sizeof after.ids) == 0);
  CHECK(strcmp(before.host.nodename, after.host.nodename) == 0);
  CHECK(strcmp(before.executable, after.executable) == 0);
  for (int i = 0; i < COUNT(after.files); i++) {
    CHECK(memcmp(before.files[i], after.files[i], sizeof after.files[i]) == 0);
  }
  CHECK(strcmp(before.capabilities, after.capabilities) == 0);
  return pass();
}

// Walks before the program starts.
#include <ftw.h>
#include <sys/stat.h>

#include <cstdio>
#include <initializer_list>

namespace {

int visits = 0;
int exceptions = 0;

int give_up(const char*, const struct stat*, int, FTW*) {
  throw 1;
}

int visit(const char*, const struct stat*, int, FTW*) {
  ++visits;
  try {
    nftw("/dev/null", give_up, 8, 0);
  } catch (int) {
    ++exceptions;
  }
  return 0;
}

[[gnu::constructor]] void walk() {
  for (const char* name : {"tree", "tree/a", "tree/b"}) mkdir(name, S_IRWXU);
  nftw("tree", visit, 8, 0);
  std::printf("%d visits, %d exceptions\n", visits, exceptions);
}

}  // namespace

#include "image/guest/static_program.h"

#include <fcntl.h>

#include <cstring>

#include "image/guest/kept_errno.h"
#include "image/guest/lookups.h"
#include "image/guest/note_text.h"
#include "image/runs_static.h"

namespace ferry::image {
namespace {

void note_argument(const char* name) {
  note_lookup(AT_FDCWD, name);
  if (struct stat status{}; syscall(SYS_stat, name, &status) == 0 && S_ISDIR(status.st_mode))
    note_listing(AT_FDCWD, name);
}

}  // namespace

void note_if_static(const char* path, char* const* words) {
  const KeptErrno kept;
  if (!runs_static(path)) return;
  write_note(ShortPath().append("{}/{}", notes_directory, static_program_note),
             Path().append("{}", path));
  note_listing(AT_FDCWD, ".");  // it may use any name there
  if (words == nullptr || *words == nullptr) return;
  while (*++words != nullptr) {
    if (**words != '-') note_argument(*words);
    if (const char* const equals = std::strchr(*words, '=')) note_argument(equals + 1);
  }
}

}  // namespace ferry::image

#include "image/keeper/set_group_programs.h"

#include <cstdlib>
#include <string>

namespace ferry::image::keeper {

void take_group_of(const char* path) {
  struct stat status{};
  const gid_t real = getgid();
  if (is_executable_file(path, status) && changes_roots_group(path, status) &&
      setresgid(status.st_gid, status.st_gid, status.st_gid) == 0)
    setenv(real_group_variable, std::to_string(real).c_str(), 1);
}

}  // namespace ferry::image::keeper

// libferry-script.so, which each program of a script of `ferry sbatch` loads. Slurm's sbcast and
// ssh would miss a node that has left the script's allocation, and PATH does not catch every way to
// start them. So they begin as `ferry keep`. No function of the program is replaced.
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <tuple>

#include "cli/script/hook/names.h"

namespace ferry::cli {
namespace {

bool is_program(const char* name) {
  return std::strcmp(program_invocation_short_name, name) == 0;
}

// A container may lack this file, and its loader would say so for every program.
void leave_environment() {
  char* const list = std::getenv("LD_PRELOAD");
  char* const name = list != nullptr ? std::strstr(list, hook_library) : nullptr;
  if (name == nullptr) return;
  char* start = name;
  while (start != list && start[-1] != ':' && start[-1] != ' ') --start;
  std::fill(start, name + std::strlen(hook_library), ' ');
}

void become_ferry(const char* option, int count, char** words) {
  const char* const stand_ins = std::getenv(stand_ins_variable);
  std::array<char, PATH_MAX> real{};
  if (stand_ins == nullptr || std::getenv("SLURM_JOB_ID") == nullptr ||
      readlink("/proc/self/exe", real.data(), real.size() - 1) < 0)
    return;
  std::array<char, PATH_MAX> ferry{};
  std::ignore = std::snprintf(ferry.data(), ferry.size(), "%.*s/../../../bin/ferry",
                              static_cast<int>(std::strcspn(stand_ins, ":")), stand_ins);
  const std::array<const char*, 4> start{ferry.data(), "keep", option, real.data()};
  auto** const line = static_cast<const char**>(alloca((start.size() + count) * sizeof(char*)));
  std::copy_n(words + 1, count, std::ranges::copy(start, line).out);
  execv(ferry.data(), const_cast<char**>(line));
  std::perror(ferry.data());
  _exit(EXIT_FAILURE);
}

[[gnu::constructor]] void look_at_program(int count, char** words) {
  if (is_program("sbcast")) become_ferry(broadcast_option, count, words);
  if (is_program("ssh")) become_ferry(login_option, count, words);
  if (is_program("apptainer") || is_program("singularity")) leave_environment();
}

}  // namespace
}  // namespace ferry::cli

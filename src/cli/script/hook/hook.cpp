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
#include <string_view>

#include "cli/script/hook/names.h"

// A program with musl loads this too, so nothing else here may be glibc's alone.
extern "C" [[gnu::weak, gnu::visibility("default")]] const char* gnu_get_libc_version() noexcept;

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
  constexpr std::string_view rest = "/../../../bin/ferry";
  std::array<char, PATH_MAX + rest.size() + 1> ferry{};
  const std::size_t length = std::min<std::size_t>(std::strcspn(stand_ins, ":"), PATH_MAX);
  std::ranges::copy(rest, std::copy_n(stand_ins, length, ferry.begin()));
  const std::array<const char*, 4> start{ferry.data(), "keep", option, real.data()};
  auto** const line = static_cast<const char**>(alloca((start.size() + count + 1) * sizeof(char*)));
  std::copy_n(words, count + 1, std::ranges::copy(start, line).out);
  execv(ferry.data(), const_cast<char**>(line));
  std::perror(ferry.data());
  _exit(EXIT_FAILURE);
}

// Only glibc gives a constructor the arguments.
[[gnu::constructor]] void look_at_program(int count, char** words) {
  if (gnu_get_libc_version == nullptr) return;
  if (is_program("sbcast")) become_ferry(broadcast_option, count - 1, words + 1);
  if (is_program("ssh")) become_ferry(login_option, count, words);
  if (is_program("apptainer") || is_program("singularity")) leave_environment();
}

}  // namespace
}  // namespace ferry::cli

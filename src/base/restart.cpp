// This uses nothing else of src/base, since libferry-cpuid.so has only this file of it. It makes
// its own system calls, which libferry.so does not wrap.
#include "base/restart.h"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace ferry {
namespace {

constexpr const char* own_program = "/proc/self/exe";

std::vector<std::string> read_words(const char* path) {
  std::vector<std::string> words(1);
  const long file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
  std::array<char, 4096> block{};
  for (long size = 0; (size = syscall(SYS_read, file, block.data(), block.size())) > 0;) {
    for (const char letter : std::string_view(block.data(), size)) {
      if (letter == '\0') words.emplace_back();
      if (letter != '\0') words.back() += letter;
    }
  }
  syscall(SYS_close, file);
  words.pop_back();
  return words;
}

bool is_own_program(const char* path) {
  struct stat named{}, own{};
  return syscall(SYS_stat, path, &named) == 0 && syscall(SYS_stat, own_program, &own) == 0 &&
         named.st_dev == own.st_dev && named.st_ino == own.st_ino;
}

}  // namespace

std::vector<std::string> own_arguments() {
  return read_words("/proc/self/cmdline");
}

std::vector<std::string> own_environment() {
  std::vector<std::string> settings;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry)
    settings.emplace_back(*entry);
  return settings;
}

void execute(const std::string& path, std::vector<std::string> arguments,
             std::vector<std::string> environment) {
  std::vector<char*> words;
  for (auto* list : {&arguments, &environment}) {
    for (std::string& word : *list) words.push_back(word.data());
    words.push_back(nullptr);
  }
  syscall(SYS_execve, path.c_str(), words.data(), &words[arguments.size() + 1]);
}

// For a script, the kernel has put the interpreter before the script's path.
void restart_with(const std::vector<std::string>& environment) {
  std::vector<std::string> arguments = own_arguments();
  if (arguments.empty()) return;
  const auto* const path = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  if (is_own_program(path)) execute(path, arguments, environment);
  std::vector<std::string> of_script(std::find(arguments.begin() + 1, arguments.end(), path),
                                     arguments.end());
  const bool was_given_to_loader = getauxval(AT_BASE) == 0;
  if (!of_script.empty() && !was_given_to_loader) execute(path, of_script, environment);
  execute(own_program, arguments, environment);
}

}  // namespace ferry

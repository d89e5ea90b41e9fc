// Preloaded into wrapper scripts too: the C library's ways to start a program, each of which keeps
// this library preloaded. Behind `env -i` nothing else could tell that a program uses MPI.
#include <alloca.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <string_view>

#include "base/shell_quoting.h"
#include "image/guest/before_child.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/real_group.h"
#include "image/guest/search_path.h"

extern "C" pid_t pidfd_getpid(int) noexcept;

namespace {

using ferry::quoted_for_shell;
using Words = char* const*;

constexpr std::string_view preload = "LD_PRELOAD=";

const char* find_own_path() {
  Dl_info library{};
  return dladdr(reinterpret_cast<void*>(&find_own_path), &library) != 0 ? library.dli_fname : "";
}
const char* const own_path = find_own_path();

// A child of vfork is first seen at its exec, and one of system() or popen() after that. The rank's
// first process, which is the keeper's child, has a pid in no range.
[[gnu::constructor]] void check_own_pid() {
  if (syscall(SYS_getppid) > 1) ferry::image::check_child(getpid());
}

void check_child_of(int pidfd) {
  const ferry::image::KeptErrno kept;
  const auto find_pid = FERRY_NEXT(pidfd_getpid);
  if (const pid_t pid = find_pid != nullptr ? find_pid(pidfd) : 0; pid > 0)
    ferry::image::check_child(pid);
}

const char* search_path() {
  const char* const directories = std::getenv("PATH");
  return directories != nullptr ? directories : "/bin:/usr/bin";
}

// All on the stack, as the caller may be a child of vfork.
template <class Start>
int preloaded(const char* path, const char* directories, Words environment, Start start) {
  check_own_pid();
  ferry::image::before_search(path, directories, environment);
  std::size_t count = 0;
  const char* libraries = "";
  for (; environment != nullptr && environment[count] != nullptr; ++count) {
    if (std::string_view(environment[count]).starts_with(preload))
      libraries = environment[count] + preload.size();
  }
  if (own_path == nullptr || std::strstr(libraries, own_path) != nullptr) return start(environment);
  auto* setting = static_cast<char*>(
      alloca(preload.size() + std::strlen(own_path) + std::strlen(libraries) + 2));
  stpcpy(stpcpy(stpcpy(std::ranges::copy(preload, setting).out, own_path),
                *libraries != '\0' ? ":" : ""),
         libraries);
  auto** mended = static_cast<char**>(alloca((count + 2) * sizeof(char*)));
  char** end =
      std::remove_copy_if(environment, environment + count, mended,
                          [](std::string_view entry) { return entry.starts_with(preload); });
  end[0] = setting;
  end[1] = nullptr;
  return start(mended);
}

// `start` gets a program, its words and its environment.
template <class Start>
int starting(const char* path, const char* directories, Words words, Words environment,
             Start start) {
  return ferry::image::by_way_of_keeper(
      path, directories, words, [&](const char* program, Words all) {
        return preloaded(program, directories, environment,
                         [&](Words mended) { return start(program, all, mended); });
      });
}

// system() and popen() take no environment, and other threads may be using the process's own. So
// if that lacks this library, the shell replaces itself by one that has it.
template <class Start>
auto in_preloaded_shell(const char* command, Start start) {
  ferry::image::before_child();
  const char* const libraries = std::getenv("LD_PRELOAD");
  const std::string others = libraries != nullptr ? libraries : "";
  if (command == nullptr || own_path == nullptr || others.find(own_path) != others.npos)
    return start(command);
  const std::string all = own_path + (others.empty() ? "" : ":" + others);
  return start(("export LD_PRELOAD=" + quoted_for_shell(all) + "; exec /bin/sh -c -- " +
                quoted_for_shell(command) + " sh")
                   .c_str());
}

// Leaves `rest` just after the null pointer that ends them.
template <class Start>
int with_arguments(const char* first, va_list rest, Start start) {
  std::size_t count = 1;
  va_list counted;
  va_copy(counted, rest);
  for (const char* word = first; word != nullptr; word = va_arg(counted, char*)) ++count;
  va_end(counted);
  auto** words = static_cast<char**>(alloca(count * sizeof(char*)));
  words[0] = const_cast<char*>(first);
  for (std::size_t i = 1; i < count; ++i) words[i] = va_arg(rest, char*);
  return start(words);
}

}  // namespace

#define FERRY_EXEC_LIST(name, start, environment)                                                  \
  int name(const char* path, const char* first, ...) noexcept {                                    \
    va_list rest;                                                                                  \
    va_start(rest, first);                                                                         \
    const int result =                                                                             \
        with_arguments(first, rest, [&](Words words) { return start(path, words, environment); }); \
    va_end(rest);                                                                                  \
    return result;                                                                                 \
  }

#define FERRY_SPAWN(name, directories)                                                       \
  int name(pid_t* pid, const char* path, const posix_spawn_file_actions_t* actions,          \
           const posix_spawnattr_t* attributes, Words words, Words environment) {            \
    ferry::image::before_child();                                                            \
    return starting(path, directories, words, environment,                                   \
                    [&](auto file, Words all, Words mended) {                                \
                      pid_t own = 0;                                                         \
                      pid_t* const child = pid != nullptr ? pid : &own;                      \
                      const auto next = FERRY_NEXT_VERSION(name, "GLIBC_2.15");              \
                      const int error = next(child, file, actions, attributes, all, mended); \
                      if (error == 0) ferry::image::check_child(*child);                     \
                      return error;                                                          \
                    });                                                                      \
  }

// These are of glibc 2.39. Under an older one they are hidden: see rank/mpi/absent_calls.h.
#define FERRY_PIDFD_SPAWN(name, directories)                                                   \
  extern "C" int name(int* pidfd, const char* path, const posix_spawn_file_actions_t* actions, \
                      const posix_spawnattr_t* attributes, Words words, Words environment) {   \
    ferry::image::before_child();                                                              \
    return starting(                                                                           \
        path, directories, words, environment, [&](auto file, Words all, Words mended) {       \
          const int error = FERRY_NEXT(name)(pidfd, file, actions, attributes, all, mended);   \
          if (error == 0 && pidfd != nullptr) check_child_of(*pidfd);                          \
          return error;                                                                        \
        });                                                                                    \
  }

#pragma GCC visibility push(default)

int execve(const char* path, Words words, Words environment) noexcept {
  return starting(path, nullptr, words, environment, FERRY_NEXT(execve));
}

int execvpe(const char* path, Words words, Words environment) noexcept {
  return starting(path, search_path(), words, environment, FERRY_NEXT(execvpe));
}

int execv(const char* path, Words words) noexcept {
  return execve(path, words, environ);
}

int execvp(const char* path, Words words) noexcept {
  return execvpe(path, words, environ);
}

FERRY_EXEC_LIST(execl, execve, environ)
FERRY_EXEC_LIST(execlp, execvpe, environ)
FERRY_EXEC_LIST(execle, execve, va_arg(rest, Words))
FERRY_SPAWN(posix_spawn, nullptr)
FERRY_SPAWN(posix_spawnp, search_path())
FERRY_PIDFD_SPAWN(pidfd_spawn, nullptr)
FERRY_PIDFD_SPAWN(pidfd_spawnp, search_path())

int system(const char* command) {
  return in_preloaded_shell(command, [](const char* line) { return FERRY_NEXT(system)(line); });
}

FILE* popen(const char* command, const char* mode) {
  return in_preloaded_shell(command,
                            [&](const char* line) { return FERRY_NEXT(popen)(line, mode); });
}

#pragma GCC visibility pop

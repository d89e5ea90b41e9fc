// The C library's ways to start a child process, each of which waits at the fork gate. Those that
// start a program too are in exec_calls.cpp. A new thread takes a pid too, but passes no gate.
#include <pthread.h>
#include <unistd.h>

#include <cerrno>

#include "image/guest/affinity_calls.h"
#include "image/guest/before_child.h"
#include "image/guest/go_libraries.h"
#include "image/guest/next.h"

namespace {

[[gnu::constructor]] void gate_fork() {
  pthread_atfork(ferry::image::before_child, nullptr, [] { ferry::image::check_child(getpid()); });
}

}  // namespace

extern "C" [[gnu::used]] void* ferry_before_vfork() {
  ferry::image::before_child();
  // NOLINTNEXTLINE(bugprone-unsafe-functions): it is the program that calls it
  return reinterpret_cast<void*>(FERRY_NEXT(vfork));
}

#pragma GCC visibility push(default)

// The child runs on its caller's stack, so no frame of a wrapper may stay there.
[[gnu::naked]] pid_t vfork() noexcept {
  asm("sub $8, %rsp\n"
      "call ferry_before_vfork\n"
      "add $8, %rsp\n"
      "jmp *%rax");
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                   void* argument) noexcept {
  ferry::image::before_new_pid();
  ferry::image::before_new_thread();
  const auto create = [&] {
    return FERRY_NEXT(pthread_create)(thread, attributes, start, argument);
  };
  const int error = create();
  return error == EINVAL && ferry::image::replace_earlier_cpus(attributes) ? create() : error;
}

#pragma GCC visibility pop

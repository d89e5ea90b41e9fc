#include "image/gpu_helper/huge_pages.h"

#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/bytes.h"
#include "base/timeouts/gpu.h"

namespace ferry::image::gpu {
namespace {

constexpr int call_stop = SIGTRAP | 0x80;
constexpr std::uint64_t huge_page_bytes = 2 * mebibyte;

bool begins_large_mapping(const user_regs_struct& call) {
  constexpr std::uint64_t bytes_min = 16 * mebibyte;
  constexpr std::uint64_t kind = MAP_PRIVATE | MAP_ANONYMOUS;
  return call.orig_rax == SYS_mmap && static_cast<long>(call.rax) == -ENOSYS &&
         call.rsi >= bytes_min && (call.rdx & PROT_WRITE) != 0 &&
         (call.r10 & (kind | MAP_SHARED)) == kind;
}

// A stop signal cannot be blocked, so it is sent again for later.
bool run_to_call_stop(int thread) {
  bool has_stop_signal = false;
  int status = 0;
  while (ptrace(PTRACE_SYSCALL, thread, 0, 0) == 0 && waitpid(thread, &status, __WALL) == thread &&
         WIFSTOPPED(status) && WSTOPSIG(status) != call_stop)
    has_stop_signal |= status >> 8 == SIGSTOP;
  if (has_stop_signal) kill(thread, SIGSTOP);
  return WIFSTOPPED(status) && WSTOPSIG(status) == call_stop;
}

// The thread stands at the end of a call, and makes madvise() with the same instruction.
void advise(int thread, const user_regs_struct& after_mapping) {
  constexpr int instruction_bytes = 2;
  user_regs_struct call = after_mapping;
  call.rip -= instruction_bytes;
  call.rdi = std::exchange(call.rax, SYS_madvise);
  call.rdx = MADV_HUGEPAGE;
  ptrace(PTRACE_SETREGS, thread, 0, &call);
  if (run_to_call_stop(thread)) run_to_call_stop(thread);
}

void fault_in(int thread, std::uint64_t start, std::uint64_t bytes) {
  constexpr std::uint64_t workers = 8;
  std::vector<std::jthread> running;
  running.reserve(workers);
  for (std::uint64_t worker = 0; worker < workers; ++worker) {
    running.emplace_back([=] {
      char zero = 0;
      const iovec from{&zero, 1};
      const std::uint64_t end = (worker + 1) * bytes / workers;
      for (std::uint64_t offset = worker * bytes / workers; offset < end;
           offset += huge_page_bytes) {
        const iovec to{reinterpret_cast<void*>(start + offset), 1};
        process_vm_writev(thread, &from, 1, &to, 1, 0);
      }
    });
  }
}

// The kernel would populate the mapping with small pages before anybody could advise it.
void map_with_huge_pages(int thread, user_regs_struct call) {
  std::uint64_t mask = 0;
  std::uint64_t all = UINT64_MAX;
  ptrace(PTRACE_GETSIGMASK, thread, sizeof mask, &mask);
  ptrace(PTRACE_SETSIGMASK, thread, sizeof all, &all);
  const std::uint64_t flags = std::exchange(call.r10, call.r10 & ~MAP_POPULATE);
  ptrace(PTRACE_SETREGS, thread, 0, &call);
  if (!run_to_call_stop(thread)) return;
  ptrace(PTRACE_GETREGS, thread, 0, &call);
  const bool is_mapped = static_cast<long>(call.rax) > 0;
  if (is_mapped) advise(thread, call);
  call.r10 = flags;
  ptrace(PTRACE_SETREGS, thread, 0, &call);
  ptrace(PTRACE_SETSIGMASK, thread, sizeof mask, &mask);
  if (is_mapped && (flags & MAP_POPULATE) != 0) fault_in(thread, call.rax, call.rsi);
}

// Interrupts the thread once the checkpoint is over. Nothing if the thread has ended.
std::optional<int> await_stop(int thread, const std::function<bool()>& is_over) {
  sigset_t news;
  sigemptyset(&news);
  sigaddset(&news, SIGCHLD);
  const timespec pause{0, timeouts::gpu_trace_poll_interval / 1ns};
  int status = 0;
  pid_t found = 0;
  while ((found = waitpid(thread, &status, __WALL | WNOHANG)) == 0) {
    if (is_over()) ptrace(PTRACE_INTERRUPT, thread, 0, 0);
    sigtimedwait(&news, nullptr, &pause);
  }
  return found == thread && WIFSTOPPED(status) ? std::optional(status) : std::nullopt;
}

void follow(int thread, const std::function<bool()>& is_over) {
  while (const std::optional<int> status = await_stop(thread, is_over)) {
    const bool is_event = *status >> 16 != 0;
    const long signal = is_event || WSTOPSIG(*status) == call_stop ? 0 : WSTOPSIG(*status);
    if (is_over() || (is_event && WSTOPSIG(*status) != SIGTRAP)) {
      ptrace(PTRACE_DETACH, thread, 0, signal);
      return;
    }
    user_regs_struct call{};
    if (WSTOPSIG(*status) == call_stop && ptrace(PTRACE_GETREGS, thread, 0, &call) == 0 &&
        begins_large_mapping(call))
      map_with_huge_pages(thread, call);
    ptrace(PTRACE_SYSCALL, thread, 0, signal);
  }
}

}  // namespace

Result<> with_huge_pages(int drivers_thread, const std::function<Result<>()>& checkpoint) {
  if (ptrace(PTRACE_SEIZE, drivers_thread, 0, PTRACE_O_TRACESYSGOOD) != 0) return checkpoint();
  ptrace(PTRACE_INTERRUPT, drivers_thread, 0, 0);
  std::future<Result<>> outcome = std::async(std::launch::async, checkpoint);
  follow(drivers_thread, [&] { return outcome.wait_for(0s) == std::future_status::ready; });
  return outcome.get();
}

}  // namespace ferry::image::gpu

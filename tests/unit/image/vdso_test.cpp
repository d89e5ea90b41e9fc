#include "image/trace/vdso.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <thread>

#include "image/threads/vdso_handlers.h"

namespace ferry::image {
namespace {

std::size_t offset_of(const char* function) {
  void* vdso = dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD);
  return static_cast<const std::byte*>(dlsym(vdso, function)) - host_vdso().data();
}

// A plain copy would fault: it is too far from the kernel's data.
TEST(Vdso, AGatewayElsewhereTellsTheTime) {
  const Bytes gateway = *make_gateway(host_vdso(), reinterpret_cast<Address>(host_vdso().data()));
  auto* code =
      static_cast<std::byte*>(mmap(nullptr, gateway.size(), PROT_READ | PROT_WRITE | PROT_EXEC,
                                   MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::ranges::copy(gateway, code);
  const time_t before = time(nullptr);
  const time_t told =
      reinterpret_cast<time_t (*)(time_t*)>(code + offset_of("__vdso_time"))(nullptr);
  EXPECT_GE(told, before);
  EXPECT_LE(told, time(nullptr));
  munmap(code, gateway.size());
}

// A real frame, in which the code that raised the signal stands for the vDSO.
bool is_found_far_below(const ucontext_t* frame, const SignalActions& actions) {
  const auto start = reinterpret_cast<Address>(frame);
  const Range stack{start - 64 * kibibyte, 64 * kibibyte + sizeof *frame};
  const Thread thread{
      .registers = std::bit_cast<decltype(Thread::registers)>(Registers{.rsp = stack.start})};
  const Range code{static_cast<Address>(frame->uc_mcontext.gregs[REG_RIP]), 1};
  return !check_no_handler_returns_to({code}, *RemoteMemory::open(getpid()), {stack}, {thread},
                                      actions);
}

// Another thread looks, because a handler must not allocate.
TEST(Vdso, ADeepHandlerThatBlocksNothingIsFound) {
  static std::atomic<const ucontext_t*> shown = nullptr;
  struct sigaction action{};
  struct sigaction old{};
  action.sa_flags = SA_SIGINFO | SA_NODEFER;
  action.sa_sigaction = [](int, siginfo_t*, void* frame) {
    std::array<volatile char, 128 * kibibyte> depth;
    for (volatile char& byte : depth) byte = 0;
    shown = static_cast<ucontext_t*>(frame);
    while (shown != nullptr) sched_yield();
  };
  const std::jthread looker([] {
    while (shown == nullptr) sched_yield();
    EXPECT_TRUE(is_found_far_below(shown, {{{2, SA_NODEFER}}}));
    EXPECT_FALSE(is_found_far_below(shown, {}));
    shown = nullptr;
  });
  sigaction(SIGUSR2, &action, &old);
  raise(SIGUSR2);
  sigaction(SIGUSR2, &old, nullptr);
}

TEST(Vdso, AGatewayCanBePointedElsewhere) {
  const Bytes first = *make_gateway(host_vdso(), 0x10'0000);
  EXPECT_NE(first, *make_gateway(host_vdso(), 0x20'0000));
  EXPECT_EQ(*make_gateway(first, 0x20'0000), *make_gateway(host_vdso(), 0x20'0000));
}

}  // namespace
}  // namespace ferry::image

#include "image/cpuid/loader.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <string>

#include "base/restart.h"
#include "image/cpu/known_features.h"
#include "image/trace/stub.h"

namespace ferry::image {
namespace {

// mov $mask, %eax; xor %edx, %edx. These come before each XSAVE and XRSTOR.
struct [[gnu::packed]] MaskLoad {
  static constexpr std::uint32_t vector_components = 0xee;
  static constexpr std::uint32_t later_components = 0xe0000;  // AMX and APX, since glibc 2.39

  std::uint8_t move;
  std::uint32_t mask;
  std::uint16_t clear;

  bool is_one() const {
    return move == 0xb8 && (mask & ~later_components) == vector_components && clear == 0xd231;
  }
};

std::uint32_t enabled_components() {
  std::uint32_t low = 0, high = 0;
  asm volatile("xgetbv" : "=a"(low), "=d"(high) : "c"(0));
  return low;
}

// Only one thread runs, and this library's calls are bound, so the linker's code is not needed.
bool overwrite(const std::byte* place, MaskLoad load) {
  auto* const start = const_cast<std::byte*>(place);
  std::byte* const page = start - reinterpret_cast<Address>(start) % page_bytes;
  const std::size_t bytes = start + sizeof load - page;
  if (mprotect(page, bytes, PROT_READ | PROT_WRITE) != 0) return false;
  std::memcpy(start, &load, sizeof load);
  return mprotect(page, bytes, PROT_READ | PROT_EXEC) == 0;
}

}  // namespace

bool limit_saved_registers(ByteView code) {
  if (!x86_cpu_present(x86_cpu_OSXSAVE)) return true;  // FXSAVE needs the same space everywhere
  bool has_found_one = false;
  for (MaskLoad load{}; code.size() >= sizeof load; code = code.subspan(1)) {
    std::memcpy(&load, code.data(), sizeof load);
    if (!load.is_one()) continue;
    has_found_one = true;
    load.mask &= enabled_components();
    if (!overwrite(code.data(), load)) return false;
  }
  return has_found_one;
}

// The reserve is part of every thread's stack, so it stays close to what is needed.
void make_room_for_thread_locals(std::size_t bytes) {
  static std::size_t needed_bytes = 512;  // the usual reserve, for what dlopen loads later
  needed_bytes += bytes;
  const char* const tunables = std::getenv("GLIBC_TUNABLES");
  const std::size_t reserve = thread_local_reserve_in(tunables != nullptr ? tunables : "");
  if (reserve == 0 || needed_bytes <= reserve) return;
  std::vector<std::string> environment = own_environment();
  for (std::string& setting : environment) {
    if (!setting.starts_with("GLIBC_TUNABLES=")) continue;
    setting.append(":").append(thread_local_reserve_tunable);
    setting += std::to_string(needed_bytes + thread_local_reserve_bytes);
  }
  restart_with(environment);
}

}  // namespace ferry::image

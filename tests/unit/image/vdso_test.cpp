#include "image/trace/vdso.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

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

TEST(Vdso, AGatewayCanBePointedElsewhere) {
  const Bytes first = *make_gateway(host_vdso(), 0x10'0000);
  EXPECT_NE(first, *make_gateway(host_vdso(), 0x20'0000));
  EXPECT_EQ(*make_gateway(first, 0x20'0000), *make_gateway(host_vdso(), 0x20'0000));
}

}  // namespace
}  // namespace ferry::image

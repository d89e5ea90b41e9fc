// The CPU features that compilers and numerical libraries use, by the C library's names.
#pragma once

#include <sys/platform/x86.h>

#include <array>
#include <cstdlib>
#include <string>
#include <string_view>

namespace ferry::image {

// Holds the features of a job with --common-cpu, separated by commas.
constexpr const char* cpu_limit_variable = "FERRY_CPU_FEATURES";

// See cpuid/loader.h. This much is enough for the libraries of a usual MPI program.
constexpr std::string_view thread_local_reserve_tunable = "glibc.rtld.optional_static_tls=";
constexpr std::size_t thread_local_reserve_bytes = 3072;

// The last setting counts. Zero if there is none.
inline std::size_t thread_local_reserve_in(const std::string& tunables) {
  const std::size_t at = tunables.rfind(thread_local_reserve_tunable);
  if (at == tunables.npos) return 0;
  return std::strtoull(&tunables[at + thread_local_reserve_tunable.size()], nullptr, 0);
}

struct KnownFeature {
  std::string_view name;
  unsigned index;  // for x86_cpu_active()
};

// clang-format off
#define FERRY_FEATURE(name) KnownFeature{#name, x86_cpu_##name}
// clang-format on
inline constexpr std::array known_features{
    FERRY_FEATURE(SSE3),        FERRY_FEATURE(SSSE3),         FERRY_FEATURE(SSE4_1),
    FERRY_FEATURE(SSE4_2),      FERRY_FEATURE(SSE4A),         FERRY_FEATURE(POPCNT),
    FERRY_FEATURE(LZCNT),       FERRY_FEATURE(MOVBE),         FERRY_FEATURE(BMI1),
    FERRY_FEATURE(BMI2),        FERRY_FEATURE(ADX),           FERRY_FEATURE(AES),
    FERRY_FEATURE(PCLMULQDQ),   FERRY_FEATURE(SHA),           FERRY_FEATURE(GFNI),
    FERRY_FEATURE(VAES),        FERRY_FEATURE(VPCLMULQDQ),    FERRY_FEATURE(RDRAND),
    FERRY_FEATURE(RDSEED),      FERRY_FEATURE(RDTSCP),        FERRY_FEATURE(RTM),
    FERRY_FEATURE(XSAVEC),      FERRY_FEATURE(F16C),          FERRY_FEATURE(FMA),
    FERRY_FEATURE(FMA4),        FERRY_FEATURE(XOP),           FERRY_FEATURE(AVX),
    FERRY_FEATURE(AVX2),        FERRY_FEATURE(AVX_VNNI),      FERRY_FEATURE(AVX512F),
    FERRY_FEATURE(AVX512CD),    FERRY_FEATURE(AVX512BW),      FERRY_FEATURE(AVX512DQ),
    FERRY_FEATURE(AVX512VL),    FERRY_FEATURE(AVX512ER),      FERRY_FEATURE(AVX512PF),
    FERRY_FEATURE(AVX512_IFMA), FERRY_FEATURE(AVX512_VBMI),   FERRY_FEATURE(AVX512_VBMI2),
    FERRY_FEATURE(AVX512_VNNI), FERRY_FEATURE(AVX512_BITALG), FERRY_FEATURE(AVX512_VPOPCNTDQ),
    FERRY_FEATURE(AVX512_BF16), FERRY_FEATURE(AVX512_FP16),   FERRY_FEATURE(AMX_TILE),
    FERRY_FEATURE(AMX_INT8),    FERRY_FEATURE(AMX_BF16)};

// The features by which numerical code chooses its vector width and its rounding.
inline constexpr std::array arithmetic_features{FERRY_FEATURE(AVX), FERRY_FEATURE(AVX2),
                                                FERRY_FEATURE(AVX512F), FERRY_FEATURE(FMA),
                                                FERRY_FEATURE(FMA4)};
#undef FERRY_FEATURE

}  // namespace ferry::image

// glibc has this header from 2.33. A program that runs on such a one still gets its answers, which
// follow GLIBC_TUNABLES. On an older one the CPU itself is asked.
#pragma once

#include <cpuid.h>

#include <array>

enum {
  CPUID_INDEX_1 = 0,
  CPUID_INDEX_7 = 1,
  CPUID_INDEX_80000001 = 2,
  CPUID_INDEX_D_ECX_1 = 3,
  CPUID_INDEX_7_ECX_1 = 6,
};

// A feature's number has 128 for each leaf, 32 for each of EAX to EDX, and then its bit.
enum {
  x86_cpu_SSE3 = 64,
  x86_cpu_PCLMULQDQ = 65,
  x86_cpu_SSSE3 = 73,
  x86_cpu_FMA = 76,
  x86_cpu_SSE4_1 = 83,
  x86_cpu_SSE4_2 = 84,
  x86_cpu_MOVBE = 86,
  x86_cpu_POPCNT = 87,
  x86_cpu_AES = 89,
  x86_cpu_OSXSAVE = 91,
  x86_cpu_AVX = 92,
  x86_cpu_F16C = 93,
  x86_cpu_RDRAND = 94,
  x86_cpu_BMI1 = 163,
  x86_cpu_AVX2 = 165,
  x86_cpu_BMI2 = 168,
  x86_cpu_RTM = 171,
  x86_cpu_AVX512F = 176,
  x86_cpu_AVX512DQ = 177,
  x86_cpu_RDSEED = 178,
  x86_cpu_ADX = 179,
  x86_cpu_AVX512_IFMA = 181,
  x86_cpu_AVX512PF = 186,
  x86_cpu_AVX512ER = 187,
  x86_cpu_AVX512CD = 188,
  x86_cpu_SHA = 189,
  x86_cpu_AVX512BW = 190,
  x86_cpu_AVX512VL = 191,
  x86_cpu_AVX512_VBMI = 193,
  x86_cpu_AVX512_VBMI2 = 198,
  x86_cpu_GFNI = 200,
  x86_cpu_VAES = 201,
  x86_cpu_VPCLMULQDQ = 202,
  x86_cpu_AVX512_VNNI = 203,
  x86_cpu_AVX512_BITALG = 204,
  x86_cpu_AVX512_VPOPCNTDQ = 206,
  x86_cpu_AMX_BF16 = 246,
  x86_cpu_AVX512_FP16 = 247,
  x86_cpu_AMX_TILE = 248,
  x86_cpu_AMX_INT8 = 249,
  x86_cpu_LZCNT = 325,
  x86_cpu_SSE4A = 326,
  x86_cpu_XOP = 331,
  x86_cpu_FMA4 = 336,
  x86_cpu_RDTSCP = 379,
  x86_cpu_XSAVEC = 385,
  x86_cpu_AVX_VNNI = 772,
  x86_cpu_AVX512_BF16 = 773,
};

struct cpuid_feature {
  std::array<unsigned, 4> present, active;
};

extern "C" [[gnu::weak, gnu::visibility("default")]] const cpuid_feature*
__x86_get_cpu_feature_leaf(unsigned position);

inline bool x86_cpu_present(unsigned index) {
  constexpr std::array<std::array<unsigned, 2>, 7> leaves{
      {{1, 0}, {7, 0}, {0x8000'0001, 0}, {0xd, 1}, {}, {}, {7, 1}}};
  std::array<unsigned, 4> words{};
  if (__x86_get_cpu_feature_leaf != nullptr) {
    words = __x86_get_cpu_feature_leaf(index / 128)->present;
  } else {
    const auto [leaf, subleaf] = leaves[index / 128];
    __get_cpuid_count(leaf, subleaf, &words[0], &words[1], &words[2], &words[3]);
  }
  return (words[index % 128 / 32] >> index % 32 & 1) != 0;
}

inline bool x86_cpu_active(unsigned index) {
  if (__x86_get_cpu_feature_leaf == nullptr) return x86_cpu_present(index);
  return (__x86_get_cpu_feature_leaf(index / 128)->active[index % 128 / 32] >> index % 32 & 1) != 0;
}

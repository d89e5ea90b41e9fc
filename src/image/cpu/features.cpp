#include "image/cpu/features.h"

#include <fmt/format.h>
#include <sys/platform/x86.h>

#include <algorithm>

#include "base/text.h"

namespace ferry::image {
namespace {

constexpr std::string_view limit_variable = "FERRY_CPU_FEATURES";

struct Feature {
  std::string name;
  bool active = false;
};

// Those that compilers and numerical libraries use.
std::vector<Feature> known_features() {
#define FERRY_FEATURE(name) {#name, x86_cpu_active(x86_cpu_##name)}
  return {FERRY_FEATURE(SSE3),        FERRY_FEATURE(SSSE3),         FERRY_FEATURE(SSE4_1),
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
#undef FERRY_FEATURE
}

bool has(const CpuFeatures& features, std::string_view name) {
  return std::ranges::find(features, name) != features.end();
}

auto find_variable(auto& environment, std::string_view name) {
  const std::string prefix = fmt::format("{}=", name);
  return std::ranges::find_if(environment,
                              [&](const auto& entry) { return entry.starts_with(prefix); });
}

// The user's own setting stands.
void suggest(std::vector<std::string>& environment, std::string_view name, std::string_view value) {
  if (find_variable(environment, name) != environment.end()) return;
  environment.push_back(fmt::format("{}={}", name, value));
}

void limit_c_library(std::vector<std::string>& environment, const CpuFeatures& features) {
  // Without RTM, the string functions would otherwise fall back to SSE2.
  std::string masks = "glibc.cpu.hwcaps=-Prefer_No_VZEROUPPER";
  for (const Feature& feature : known_features()) {
    if (!has(features, feature.name)) masks += ",-" + feature.name;
  }
  const auto tunables = find_variable(environment, "GLIBC_TUNABLES");
  if (tunables != environment.end()) *tunables += ":" + masks;
  suggest(environment, "GLIBC_TUNABLES", masks);
  // Lazy binding saves registers in a space that was sized for the first CPU.
  suggest(environment, "LD_BIND_NOW", "1");
}

void limit_numerical_libraries(std::vector<std::string>& environment, const CpuFeatures& features) {
  struct Level {
    std::string_view feature, openblas, intel, numpy;
  };
  constexpr std::array<Level, 4> levels{
      {{"AVX512VL", "SkylakeX", "AVX512", "AVX512_CLX AVX512_CNL AVX512_ICL"},
       {"AVX2", "Haswell", "AVX2", "AVX512F AVX512CD AVX512_SKX AVX512_CLX AVX512_CNL AVX512_ICL"},
       {"AVX", "Sandybridge", "SSE4_2",
        "AVX2 FMA3 AVX512F AVX512CD AVX512_SKX AVX512_CLX AVX512_CNL AVX512_ICL"},
       {"", "Nehalem", "SSE4_2",
        "AVX F16C AVX2 FMA3 AVX512F AVX512CD AVX512_SKX AVX512_CLX AVX512_CNL AVX512_ICL"}}};
  const Level& level = *std::ranges::find_if(levels, [&](const Level& candidate) {
    return candidate.feature.empty() || has(features, candidate.feature);
  });
  suggest(environment, "OPENBLAS_CORETYPE", level.openblas);
  suggest(environment, "MKL_ENABLE_INSTRUCTIONS", level.intel);
  suggest(environment, "NPY_DISABLE_CPU_FEATURES", level.numpy);
}

}  // namespace

CpuFeatures host_cpu_features() {
  CpuFeatures features;
  for (const auto& [name, active] : known_features()) {
    if (active) features.push_back(name);
  }
  std::ranges::sort(features);
  return features;
}

CpuFeatures common_features(const CpuFeatures& first, const CpuFeatures& second) {
  CpuFeatures common;
  std::ranges::set_intersection(first, second, std::back_inserter(common));
  return common;
}

CpuFeatures combined_features(const CpuFeatures& first, const CpuFeatures& second) {
  CpuFeatures combined;
  std::ranges::set_union(first, second, std::back_inserter(combined));
  return combined;
}

Result<> check_cpu(const CpuFeatures& needed) {
  CpuFeatures missing;
  std::ranges::set_difference(needed, host_cpu_features(), std::back_inserter(missing));
  if (missing.empty()) return {};
  return fail(
      "the destination's CPU lacks {}, which it may use; start jobs on mixed CPUs with "
      "--common-cpu",
      fmt::join(missing, ", "));
}

void limit_cpu_features(std::vector<std::string>& environment, const CpuFeatures& features) {
  limit_c_library(environment, features);
  limit_numerical_libraries(environment, features);
  suggest(environment, limit_variable, fmt::format("{}", fmt::join(features, ",")));
}

std::optional<CpuFeatures> cpu_limit_in(const std::vector<std::string>& environment) {
  const auto entry = find_variable(environment, limit_variable);
  if (entry == environment.end()) return std::nullopt;
  const auto names = split(std::string_view(*entry).substr(limit_variable.size() + 1), ",");
  CpuFeatures features(names.begin(), names.end());
  std::ranges::sort(features);
  return features;
}

}  // namespace ferry::image

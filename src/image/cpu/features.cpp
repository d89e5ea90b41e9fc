#include "image/cpu/features.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/installation.h"
#include "base/text.h"
#include "image/cpu/known_features.h"

namespace ferry::image {
namespace {

bool has(const CpuFeatures& features, std::string_view name) {
  return std::ranges::find(features, name) != features.end();
}

auto find_variable(auto& environment, std::string_view name) {
  const std::string prefix = fmt::format("{}=", name);
  return std::ranges::find_if(environment,
                              [&](const auto& entry) { return entry.starts_with(prefix); });
}

// Sets a variable, unless the user has set it.
void suggest(std::vector<std::string>& environment, std::string_view name, std::string_view value) {
  if (find_variable(environment, name) != environment.end()) return;
  environment.push_back(fmt::format("{}={}", name, value));
}

// Appends an item to a variable that is a list with colons.
void append(std::vector<std::string>& environment, std::string_view name, std::string_view item) {
  const auto list = find_variable(environment, name);
  if (list != environment.end()) *list += fmt::format(":{}", item);
  suggest(environment, name, item);
}

void limit_c_library(std::vector<std::string>& environment, const CpuFeatures& features) {
  // Without RTM, the string functions would otherwise fall back to SSE2.
  std::string masks = "glibc.cpu.hwcaps=-Prefer_No_VZEROUPPER";
  for (const KnownFeature& feature : known_features) {
    if (!has(features, feature.name)) masks += fmt::format(",-{}", feature.name);
  }
  // memcpy goes by this preference, which glibc derives from AVX2 before it reads the masks.
  if (!has(features, "AVX")) masks += ",-AVX_Fast_Unaligned_Load";
  append(environment, "GLIBC_TUNABLES", masks);
  const std::size_t reserve =
      thread_local_reserve_in(*find_variable(environment, "GLIBC_TUNABLES"));
  append(environment, "GLIBC_TUNABLES",
         fmt::format("{}{}", thread_local_reserve_tunable, reserve + thread_local_reserve_bytes));
}

// OpenBLAS chooses its kernels by the CPU's model, and would round differently on each kind of
// node.
void choose_openblas_kernels(std::vector<std::string>& environment, const CpuFeatures& features) {
  suggest(environment, "OPENBLAS_CORETYPE",
          has(features, "AVX512VL") ? "SkylakeX"
          : has(features, "AVX2")   ? "Haswell"
          : has(features, "AVX")    ? "Sandybridge"
                                    : "Nehalem");
}

}  // namespace

CpuFeatures host_cpu_features() {
  CpuFeatures features;
  for (const auto& [name, index] : known_features) {
    if (x86_cpu_active(index)) features.emplace_back(name);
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

void limit_cpu_features(std::vector<std::string>& environment, const CpuFeatures& features) {
  limit_c_library(environment, features);
  choose_openblas_kernels(environment, features);
  append(environment, "LD_AUDIT", installed_file("libferry-cpuid.so"));
  suggest(environment, cpu_limit_variable, fmt::format("{}", fmt::join(features, ",")));
}

std::optional<CpuFeatures> cpu_limit_in(const std::vector<std::string>& environment) {
  const auto entry = find_variable(environment, cpu_limit_variable);
  if (entry == environment.end()) return std::nullopt;
  const auto names = split(std::string_view(*entry).substr(entry->find('=') + 1), ",");
  CpuFeatures features(names.begin(), names.end());
  std::ranges::sort(features);
  return features;
}

}  // namespace ferry::image

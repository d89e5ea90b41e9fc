#include "image/cpu/needs.h"

#include <cpuid.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "image/cpu/cpuid_report.h"
#include "image/cpu/known_features.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {
namespace {

constexpr std::string_view cpu_advice = "start jobs on mixed CPUs with --common-cpu";

std::string host_cpu_vendor() {
  unsigned last_leaf = 0;
  std::array<unsigned, 3> letters{};
  __get_cpuid(0, &last_leaf, letters.data(), &letters[2], &letters[1]);
  return {reinterpret_cast<const char*>(letters.data()), sizeof letters};
}

Result<CpuidReport> read_report(int pid) {
  return FERRY_TRY(RemoteMemory::open(pid)).load<CpuidReport>(cpuid_report_address);
}

CpuFeatures find_built_in(const Result<CpuidReport>& report, const CpuFeatures& limit) {
  CpuFeatures features;
  for (std::size_t i = 0; report && i < known_features.size(); ++i) {
    const std::string_view name = known_features[i].name;
    if ((report->program_features >> i & 1) != 0 && std::ranges::count(limit, name) == 0)
      features.emplace_back(name);
  }
  std::ranges::sort(features);
  return features;
}

std::string find_limit_gap(const Result<CpuidReport>& report) {
  if (!report || report->mark != CpuidReport::valid)
    return "it was started without LD_AUDIT or another variable that --common-cpu sets";
  const auto& name = report->unmasked_file;
  if (name[0] == '\0') return "";
  return fmt::format("--common-cpu could not hide features from {}",
                     std::string_view(name.data(), strnlen(name.data(), name.size())));
}

std::string missing_here(const CpuFeatures& needed) {
  CpuFeatures missing;
  std::ranges::set_difference(needed, host_cpu_features(), std::back_inserter(missing));
  return fmt::format("{}", fmt::join(missing, ", "));
}

std::string arithmetic_added_here(const CpuFeatures& known) {
  std::vector<std::string_view> added;
  for (const auto& [name, index] : arithmetic_features) {
    if (x86_cpu_active(index) && std::ranges::count(known, name) == 0) added.push_back(name);
  }
  return fmt::format("{}", fmt::join(added, ", "));
}

// For a process that can see the real CPU.
Result<> check_same_features(const CpuNeeds& needs, const AcceptedLosses& accepted) {
  const std::string_view cause = needs.limit ? needs.limit_gap : cpu_advice;
  if (const std::string missing = missing_here(needs.features); !missing.empty()) {
    return accepted.check(Loss::cpu,
                          "the destination's CPU lacks {}, and using that would end the job; {}",
                          missing, cause);
  }
  const std::string added = arithmetic_added_here(needs.features);
  if (added.empty()) return {};
  return accepted.check(Loss::cpu,
                        "the destination's CPU adds {}, with which a library that first asks for "
                        "it after the move would round otherwise; {}",
                        added, cause);
}

}  // namespace

CpuNeeds first_cpu_needs(const std::vector<std::string>& environment) {
  return {host_cpu_vendor(), host_cpu_features(), cpu_limit_in(environment)};
}

CpuNeeds needs_after_running_here(CpuNeeds needs) {
  needs.vendor = host_cpu_vendor();
  needs.features = combined_features(needs.features, host_cpu_features());
  return needs;
}

CpuNeeds current_cpu_needs(std::span<const int> pids, CpuNeeds needs) {
  needs.limit_gap.clear();
  needs.built_in.clear();
  if (!needs.limit) return needs;
  for (const int pid : pids) {
    const Result<CpuidReport> report = read_report(pid);
    if (needs.limit_gap.empty()) needs.limit_gap = find_limit_gap(report);
    needs.built_in = combined_features(needs.built_in, find_built_in(report, *needs.limit));
  }
  return needs;
}

Result<> check_cpu(const CpuNeeds& needs, const AcceptedLosses& accepted) {
  // The C library uses these features, so the user cannot accept their loss.
  if (const auto missing = missing_here(needs.limit.value_or(needs.features)); !missing.empty())
    return fail("the destination's CPU lacks {}, which it may use; {}", missing, cpu_advice);
  if (!needs.limit || !needs.limit_gap.empty()) FERRY_TRY(check_same_features(needs, accepted));
  if (const std::string missing = missing_here(needs.built_in); !missing.empty()) {
    FERRY_TRY(accepted.check(
        Loss::cpu,
        "its program or a library was compiled for {}, which the destination's CPU lacks; "
        "compile it for the oldest CPU",
        missing));
  }
  if (needs.vendor == host_cpu_vendor()) return {};
  return accepted.check(Loss::cpu,
                        "its CPU is {} and the destination's is {}, whose approximate reciprocals "
                        "and x87 functions differ in the last bits",
                        needs.vendor, host_cpu_vendor());
}

}  // namespace ferry::image

#include "image/properties/limits.h"

#include <sys/resource.h>

#include <algorithm>

#include "base/bytes.h"

namespace ferry::image {
namespace {

// Some limits follow the size of a host's memory or the way in which its agent was started, so they
// differ between the nodes of any cluster. From `large_enough` upwards, all values count as equal.
struct Resource {
  const char* name;
  char ulimit_option;
  std::uint64_t large_enough = RLIM_INFINITY;
};

constexpr std::array<Resource, std::tuple_size_v<Limits>> resources = {{
    {"CPU time", 't'},
    {"file size", 'f'},
    {"data size", 'd'},
    {"stack size", 's'},
    {"core file size", 'c', 0},     // applies only after a crash
    {"resident set size", 'm', 0},  // Linux ignores it
    {"processes", 'u', 2048},
    {"open files", 'n', 65536},
    {"locked memory", 'l', 64 * mebibyte},
    {"virtual memory", 'v'},
    {"file locks", 'x', 0},  // Linux ignores it
    {"pending signals", 'i', 2048},
    {"message queue size", 'q'},
    {"nice value", 'e', 0},  // these two change only speed
    {"real-time priority", 'r', 0},
    {"real-time CPU time", 'R'},
}};

bool set_limit(int pid, std::size_t resource, Limit limit) {
  const rlimit setting{limit.soft, limit.hard};
  return prlimit(pid, static_cast<__rlimit_resource>(resource), &setting, nullptr) == 0;
}

std::string to_text(std::uint64_t limit) {
  return limit == RLIM_INFINITY ? "unlimited" : std::to_string(limit);
}

}  // namespace

Result<Limits> read_limits(int pid) {
  Limits limits;
  for (std::size_t resource = 0; resource < limits.size(); ++resource) {
    rlimit limit{};
    if (prlimit(pid, static_cast<__rlimit_resource>(resource), nullptr, &limit) != 0)
      return fail_errno("cannot read its limit on {}", resources[resource].name);
    limits[resource] = {limit.rlim_cur, limit.rlim_max};
  }
  return limits;
}

Result<> raise_limits(int pid, const Limits& needed, const AcceptedLosses& accepted) {
  const Limits found = FERRY_TRY(read_limits(pid));
  for (std::size_t resource = 0; resource < found.size(); ++resource) {
    const auto& [name, option, large_enough] = resources[resource];
    const std::uint64_t hard = found[resource].hard;
    const std::uint64_t wanted = std::max(hard, needed[resource].hard);
    if (found[resource].soft == wanted || set_limit(pid, resource, {wanted, wanted})) continue;
    if (!set_limit(pid, resource, {hard, hard})) return fail_errno("cannot set the {} limit", name);
    if (hard >= std::min(needed[resource].hard, large_enough)) continue;
    FERRY_TRY(accepted.check(Loss::limits,
                             "its hard limit on {} is {}, and the destination allows {}; raise "
                             "`ulimit -H -{}` for the agent there",
                             name, to_text(wanted), hard, option));
  }
  return {};
}

Result<> restore_limits(int pid, const Limits& limits) {
  const Limits allowed = FERRY_TRY(read_limits(pid));
  for (std::size_t resource = 0; resource < limits.size(); ++resource) {
    const std::uint64_t hard = std::min(limits[resource].hard, allowed[resource].hard);
    const std::uint64_t soft = std::min(limits[resource].soft, hard);
    if (soft == allowed[resource].soft && hard == allowed[resource].hard) continue;
    if (!set_limit(pid, resource, {soft, hard}))
      return fail_errno("cannot set the {} limit", resources[resource].name);
  }
  return {};
}

}  // namespace ferry::image

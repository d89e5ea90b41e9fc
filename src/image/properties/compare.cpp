#include "image/properties/compare.h"

#include <fmt/format.h>

#include <algorithm>

#include "image/proc.h"
#include "image/properties/prctl_settings.h"

namespace ferry::image {
namespace {

using Names = std::initializer_list<std::string_view>;

// The one list of properties that may differ after a move, and why.
const Names ignored = {
    // The host's view: the process sees the ids in NStgid and NSpid.
    "State", "Tgid", "Ngid", "Pid", "PPid", "TracerPid",
    // It includes the workers of io_uring. The threads part counts the others.
    "Threads",
    // Counters.
    "FDSize", "SigQ", "voluntary_ctxt_switches", "nonvoluntary_ctxt_switches",
    // Restored with the registers. Pending signals may grow at any time.
    "SigBlk", "SigPnd", "ShdPnd",
    // The new host binds the process to its own CPUs and memory.
    "Cpus_allowed", "Cpus_allowed_list", "Mems_allowed", "Mems_allowed_list"};

// A difference in these is a warning.
const Names affecting_only_speed = {"scheduling policy", "nice value", "I/O priority",
                                    "oom_score_adj", "THP_enabled"};

// A thread may change these, because the destination sets them.
const Names restored = {"Name",   "Umask",  "NStgid",     "NSpid",       "NSpgid",         "NSsid",
                        "SigIgn", "SigCgt", "NoNewPrivs", "personality", "coredump_filter"};

bool is_among(std::string_view name, Names names) {
  return std::ranges::count(names, name) > 0;
}

Loss loss_of(std::string_view name) {
  if (is_among(name, {"Uid", "Gid", "Groups"})) return Loss::credentials;
  if (name.ends_with(" namespace") || name == "root directory") return Loss::namespaces;
  const bool confines = name.starts_with("Cap") || name.starts_with("Seccomp") ||
                        is_among(name, {"security label", "Landlock rules", "NoNewPrivs"});
  return confines ? Loss::confinement : Loss::attributes;
}

std::string describe(std::string_view name, std::string_view value) {
  if (name == "mnt namespace") return "a mount namespace of its own, as in a container";
  if (name.starts_with("Seccomp")) return "a seccomp filter";
  if (name.starts_with("Cap")) return fmt::format("other capabilities ({} is {})", name, value);
  if (value.ends_with(" own")) return fmt::format("{} {}", value, name);
  return fmt::format("changed its {} to '{}'", name, value);
}

// The names of both threads, because one kernel may show a property that the other does not.
std::set<std::string_view> names_in(const Properties& first, const Properties& second) {
  std::set<std::string_view> names;
  for (const Properties* properties : {&first, &second}) {
    for (const Property& property : *properties) names.insert(property.name);
  }
  return names;
}

}  // namespace

Result<> check_restorable(const ThreadOnHost& thread, const AcceptedLosses& accepted) {
  for (const auto& [name, value] : thread.properties) {
    if (thread.has_inherited(name) || is_prctl_setting(name) || is_among(name, ignored) ||
        is_among(name, restored) || is_among(name, affecting_only_speed))
      continue;
    if (name == "Uid" || name == "Gid") return fail("it has changed its {} to '{}'", name, value);
    FERRY_TRY(accepted.check(loss_of(name), "it has {}, which a move cannot keep",
                             describe(name, value)));
  }
  return {};
}

Result<> check_credentials(const Properties& at_source, const Properties& at_destination,
                           const AcceptedLosses& accepted) {
  const auto groups = words_of(value_of(at_destination, "Groups"));
  const auto is_kept = [&](std::string_view group) {
    return std::ranges::count(groups, group) > 0;
  };
  for (const std::string_view name : {"Uid", "Gid", "Groups"}) {
    const std::string_view needed = value_of(at_source, name);
    const std::string_view found = value_of(at_destination, name);
    if (needed == found || (name == "Groups" && std::ranges::all_of(words_of(needed), is_kept)))
      continue;
    FERRY_TRY(accepted.check(Loss::credentials,
                             "it runs with {} '{}', and the destination's agent with '{}'", name,
                             needed, found));
  }
  return {};
}

// A property that the thread has only inherited on both hosts may differ. It describes the hosts,
// as their names and kernels do.
Result<> compare_threads(const ThreadOnHost& frozen, const ThreadOnHost& rebuilt,
                         const AcceptedLosses& accepted, std::set<std::string>& warnings) {
  for (const std::string_view name : names_in(frozen.properties, rebuilt.properties)) {
    const std::string_view before = value_of(frozen.properties, name);
    const std::string_view after = value_of(rebuilt.properties, name);
    if (before == after || is_among(name, ignored)) continue;
    const std::string change = fmt::format("its {} changes from '{}' to '{}'", name, before, after);
    if (is_among(name, affecting_only_speed)) {
      warnings.insert(change);
    } else if (name == "NoNewPrivs" && after == "1" && frozen.has_inherited(name) &&
               rebuilt.has_inherited(name)) {
      warnings.emplace("set-user-ID and set-group-ID programs that it starts now gain no rights");
    } else if (!frozen.has_inherited(name) || !rebuilt.has_inherited(name)) {
      FERRY_TRY(accepted.check(loss_of(name), "at the destination {}", change));
    }
  }
  return {};
}

}  // namespace ferry::image

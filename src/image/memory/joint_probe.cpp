#include "image/memory/joint_probe.h"

#include <sys/mman.h>

#include <set>

#include "image/memory/joinable.h"
#include "image/proc.h"
#include "image/trace/calls.h"

namespace ferry::image {
namespace {

struct Probe {
  Mapping* upper = nullptr;
  Address page = 0;
  int own_protection = 0;
  int other_protection = 0;
};

std::vector<std::string_view> flags_but_protection(const Mapping& mapping) {
  std::vector<std::string_view> flags = words_of(mapping.vm_flags);
  std::erase_if(flags, [](auto flag) { return flag == "rd" || flag == "wr" || flag == "ex"; });
  return flags;
}

bool differ_only_in_protection(const Mapping& lower, const Mapping& upper) {
  return lower.protection != upper.protection && lower.numa_policy == upper.numa_policy &&
         flags_but_protection(lower) == flags_but_protection(upper);
}

// No page loses the right to write, since the kernel may then stop counting it as committed.
Probe probe_between(const Mapping& lower, Mapping& upper) {
  if ((lower.protection & PROT_WRITE) != 0)
    return {&upper, upper.range.start, upper.protection, lower.protection};
  return {&upper, upper.range.start - page_bytes, lower.protection, upper.protection};
}

Result<> run(Tracee& tracee, const std::vector<Probe>& probes) {
  if (probes.empty()) return {};
  Calls change(tracee);
  for (const Probe& probe : probes)
    change.attempt(SYS_mprotect, probe.page, page_bytes, probe.other_protection);
  FERRY_TRY(change.run());
  const Result<std::string> maps = read_proc(tracee.pid(), "maps");
  Calls undo(tracee);
  for (const Probe& probe : probes)
    undo.attempt(SYS_mprotect, probe.page, page_bytes, probe.own_protection);
  FERRY_TRY(undo.run());
  if (!maps) return tl::unexpected(maps.error());
  std::set<Address> starts;
  for (const std::string_view line : lines_of(*maps)) starts.insert(leading_number(line, 16));
  for (std::size_t i = 0; i < probes.size(); ++i) {
    if (change.result(i) != 0) continue;  // as for sealed memory
    Mapping& upper = *probes[i].upper;
    upper.joint = starts.contains(upper.range.start) ? Joint::apart : Joint::joins;
  }
  return {};
}

}  // namespace

// A mapping of one page can take part in only one probe at a time, so there are two rounds.
Result<> probe_joints(Tracee& tracee, std::vector<Mapping>& mappings) {
  std::array<std::vector<Probe>, 2> rounds;
  for (std::size_t i = 1; i < mappings.size(); ++i) {
    if (may_join_lower(mappings, i) && differ_only_in_protection(mappings[i - 1], mappings[i]))
      rounds[i % 2].push_back(probe_between(mappings[i - 1], mappings[i]));
  }
  for (const std::vector<Probe>& probes : rounds) FERRY_TRY(run(tracee, probes));
  return {};
}

}  // namespace ferry::image

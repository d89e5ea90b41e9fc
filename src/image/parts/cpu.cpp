// The CPU features by which a rank may have chosen its code.
#include <algorithm>

#include "image/arriving_rank.h"
#include "image/file_ids/guest_memory.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"

namespace ferry::image {
namespace {

// One that is still being loaded does not yet show which features it may use.
std::vector<int> loaded_processes(const Inspection& found) {
  std::vector<int> pids;
  for (const auto& [member, resources] : found.processes) {
    const auto memory = RemoteMemory::open(member.host_pid);
    if (member.is_main ||
        (memory && !is_loading_guest(*memory) && has_own_program(member.host_pid)))
      pids.push_back(member.host_pid);
  }
  return pids;
}

class CpuSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Needs> needs(const Inspection& found) override {
    CpuNeeds& cpu = rank().process.cpu;
    cpu = current_cpu_needs(loaded_processes(found), cpu);
    return Needs{encode(cpu)};
  }

  Result<> capture(const Inspection& found) override {
    const CpuNeeds& checked = rank().process.cpu;
    const CpuNeeds cpu = current_cpu_needs(rank().freezer.tree().host_pids(), checked);
    if ((!cpu.limit_gap.empty() && checked.limit_gap.empty()) ||
        (found.is_frozen() && !std::ranges::includes(checked.built_in, cpu.built_in)))
      return fail_transient("it has loaded new code since the destination checked its CPU");
    return {};
  }
};

class CpuDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> fit(ByteView section) override {
    const auto needs = FERRY_TRY(decode<CpuNeeds>(section));
    FERRY_TRY(check_cpu(needs, rank().process->accepted));
    rank().process->cpu = needs_after_running_here(needs);
    return {};
  }

  // Nothing is built, and the source refuses a rank whose needs have grown since fit().
  Result<> verify() override { return {}; }
};

}  // namespace

StatePart cpu_part() {
  return make_part<CpuSource, CpuDestination>("cpu");
}

}  // namespace ferry::image

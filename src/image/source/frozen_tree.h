// All of a rank's processes, stopped by the source. Only for use on a Tracer's thread.
#pragma once

#include <map>

#include "image/source/frozen.h"
#include "image/source/inspection.h"
#include "image/source/late_threads.h"

namespace ferry::image {

class FrozenTree {
 public:
  explicit FrozenTree(const Process::State& rank) : rank_(rank) {}

  // thaw() must follow a failure too.
  Result<> stop(const SleepWatch& sleepers);
  // The others run on.
  Result<Frozen*> stop_one(int pid, const SleepWatch& sleepers);
  LateThreads thaw();  // only once

  // These follow stop().
  const TreeMembers& members() const { return members_; }
  std::vector<int> host_pids() const;
  Frozen& main() { return processes_.at(live_members(members_).front().host_pid); }
  Frozen& process(const Image& image) { return processes_.at(host_pids_.at(image.pid)); }
  Result<bool> map_all_shared_memory(const Inspection& found);  // as in Frozen
  Result<> capture(const Inspection& found, TreeImage& image);  // without memory and descriptors

  // These follow capture(), and pass over a process that has been killed.
  std::vector<LateSignals> late_signals(const TreeImage& image);
  bool downgrade_visible_locks(const TreeImage& image);  // false if none has become shared
  bool release_visible_locks(const TreeImage& image);    // false if there were none

 private:
  Result<bool> stop_listed(const SleepWatch& sleepers, bool may_wait);
  Result<bool> stop_member(const TreeMember& member, const SleepWatch& sleepers, bool may_wait);
  Result<Image> capture_process(const InspectedProcess& process, const Inspection& found);
  Result<> capture_ties_to_parents(TreeImage& image);
  Result<> capture_usage_of_children(TreeImage& image);

  const Process::State& rank_;
  TreeMembers members_;                    // after stop(), each but the zombies is in processes_
  std::map<int, Frozen> processes_;        // by the host's pids
  std::map<std::int32_t, int> host_pids_;  // by those that the rank sees; filled by capture()
};

}  // namespace ferry::image

#include "image/source/frozen_tree.h"

#include <sys/mman.h>

#include <ranges>
#include <thread>

#include "base/timeouts/image.h"
#include "image/descriptors/locks.h"
#include "image/file_ids/guest_memory.h"

namespace ferry::image {
namespace {

using UsageByPid = std::map<std::int32_t, ResourceUsage>;

// `children` has each present child's usage on this host.
void renew_moved_children(CpuHistory& times, UsageByPid children) {
  for (const CpuTimes::OfChild& child : std::exchange(times.moved_children, {})) {
    const bool is_present = child.reaped_pid != child.pid && children.contains(child.pid);
    (is_present ? children[child.pid] : times.children) += child.used;
  }
  static_assert(std::tuple_size_v<decltype(CpuTimes::moved_children)> >= tree_processes_max);
  for (const auto& [pid, used] : children)
    times.moved_children.push_back({.pid = pid, .used = used});
}

// The kernel confirms a signal to a process that is ending, and drops it. Most of that time goes
// into freeing the memory.
void free_private_memory(Tracee& tracee, const Layout& layout) {
  Calls calls(tracee);
  for (const Mapping& mapping : layout.mappings) {
    if ((mapping.flags & MAP_PRIVATE) != 0 && mapping.used_bytes >= mebibyte)
      calls.attempt(SYS_madvise, mapping.range.start, mapping.range.size, MADV_DONTNEED);
  }
  std::ignore = calls.run();
}

}  // namespace

// A process that still runs may start another, or end and leave orphans. So the tree is listed
// again until all of it stands still.
Result<> FrozenTree::stop(const SleepWatch& sleepers) {
  const Instant began = Clock::now();
  for (;;) {
    const Duration waited = Clock::now() - began;
    const bool may_wait = waited < timeouts::process_tree_stop;
    const std::size_t stopped = processes_.size();
    members_ = FERRY_TRY(rank_.list_tree());
    if (members_.size() > tree_processes_max) return check_shape(members_);
    const bool all_stand_still = FERRY_TRY(stop_listed(sleepers, may_wait));
    if (processes_.size() > stopped) continue;
    if (all_stand_still && FERRY_TRY(is_complete(rank_.kept->keeper_pid(), members_))) return {};
    if (!may_wait)
      return fail_transient(
          "a process has entered its pid namespace from outside, as nsenter does");
    std::this_thread::sleep_for(std::clamp<Duration>(waited / 8, timeouts::stop_poll_interval_min,
                                                     timeouts::stop_poll_interval_max));
  }
}

// Parents first, and no child of one that still runs: a parent in vfork cannot stop until its child
// has executed a program.
Result<bool> FrozenTree::stop_listed(const SleepWatch& sleepers, bool may_wait) {
  for (const TreeMember& member : members_) {
    if (member.node.wait_status || processes_.contains(member.host_pid)) continue;
    if (!FERRY_TRY(member.explain(stop_member(member, sleepers, may_wait)))) return false;
  }
  return true;
}

// False if it is ending or starting, and should get on with that first.
Result<bool> FrozenTree::stop_member(const TreeMember& member, const SleepWatch& sleepers,
                                     bool may_wait) {
  const int pid = member.host_pid;
  const Result<Frozen*> stopped = stop_one(pid, sleepers);
  const bool passing = stopped ? is_loading_guest((*stopped)->memory()) : !has_own_program(pid);
  if ((member.is_main && !stopped) || !may_wait || !passing)
    return stopped.map([](Frozen*) { return true; });
  if (auto entry = processes_.extract(pid)) entry.mapped().thaw();
  return false;
}

Result<Frozen*> FrozenTree::stop_one(int pid, const SleepWatch& sleepers) {
  Frozen& process = processes_.emplace(pid, FERRY_TRY(Frozen::open(rank_, pid))).first->second;
  FERRY_TRY(process.stop(sleepers));
  return &process;
}

LateThreads FrozenTree::thaw() {
  LateThreads late;
  for (auto& [pid, process] : processes_) {
    process.thaw();
    for (const int thread : process.tracee().late_threads()) late[thread] = pid;
  }
  return late;
}

std::vector<int> FrozenTree::host_pids() const {
  const auto pids = std::views::keys(processes_);
  return {pids.begin(), pids.end()};
}

Result<bool> FrozenTree::map_all_shared_memory(const Inspection& found) {
  bool any = false;
  for (const auto& [member, resources] : found.processes) {
    Frozen& frozen = processes_.at(member.host_pid);
    any |= FERRY_TRY(member.explain(frozen.map_all_shared_memory(resources.layout, found.files)));
  }
  return any;
}

Result<> FrozenTree::capture(const Inspection& found, TreeImage& image) {
  image.nodes = FERRY_TRY(read_mmap_bases(members_));
  for (const InspectedProcess& process : found.processes) {
    host_pids_[process.member.node.pid] = process.member.host_pid;
    image.processes.push_back(FERRY_TRY(process.member.explain(capture_process(process, found))));
  }
  FERRY_TRY(capture_usage_of_children(image));
  FERRY_TRY(capture_ties_to_parents(image));
  image.last_pid = FERRY_TRY(rank_.kept->pid_counter()).last_pid;
  return {};
}

Result<> FrozenTree::capture_ties_to_parents(TreeImage& image) {
  const auto ends_with_parent = [](const Thread& thread) {
    return !value_of(thread.properties, "PR_SET_PDEATHSIG").empty();
  };
  for (const Image& child : image.processes) {
    TreeNode& node = *std::ranges::find(image.nodes, child.pid, &TreeNode::pid);
    if (node.parent == TreeNode::keeper) continue;
    Frozen& parent = processes_.at(host_pids_.at(node.parent));
    node.has_continued = FERRY_TRY(parent.has_unreported_continuation(node.pid));
    if (std::ranges::any_of(child.threads, ends_with_parent))
      node.parent_thread = other_thread_with_child(parent.tracee().pid(), host_pids_.at(node.pid));
  }
  return {};
}

// Children before their parents, since a child's usage includes its descendants'.
Result<> FrozenTree::capture_usage_of_children(TreeImage& image) {
  std::map<std::int32_t, UsageByPid> children_of;
  std::map<std::int32_t, Duration> own_times;
  const auto frozen = [&](std::int32_t pid) -> Frozen& {
    return processes_.at(host_pids_.at(pid));
  };
  for (const TreeNode& node : std::views::reverse(image.nodes)) {
    if (node.is_reaped()) continue;
    ResourceUsage& used = children_of[node.parent][node.pid];
    used = node.wait_status ? FERRY_TRY(frozen(node.parent).read_usage_of_zombie(node.pid))
                            : frozen(node.pid).used_here().with_children;
    if (!node.wait_status) own_times[node.pid] = frozen(node.pid).used_here().own_time;
    for (const auto& [pid, by_child] : children_of[node.pid]) used += by_child;
  }
  for (Image& each : image.processes) {
    renew_moved_children(each.cpu_times, children_of[each.pid]);
    renew_process_clocks(each.cpu_times, own_times);
  }
  return {};
}

Result<Image> FrozenTree::capture_process(const InspectedProcess& process,
                                          const Inspection& found) {
  Frozen& frozen = processes_.at(process.member.host_pid);
  Image image = FERRY_TRY(frozen.capture(found.table));
  image.resources.working_directory = process.resources.working_directory;
  return image;
}

std::vector<LateSignals> FrozenTree::late_signals(const TreeImage& image) {
  for (const Image& each : image.processes)
    free_private_memory(process(each).tracee(), each.resources.layout);
  std::vector<LateSignals> all;
  for (const Image& each : image.processes) {
    Result<PendingSignals> late = process(each).late_signals(each);
    if (late && !late->empty()) all.push_back({each.pid, std::move(*late)});
  }
  return all;
}

bool FrozenTree::downgrade_visible_locks(const TreeImage& image) {
  bool any = false;
  for (const Image& each : image.processes) {
    any |= image::downgrade_visible_locks(process(each).tracee(), each.resources.descriptors)
               .value_or(false);
  }
  return any;
}

bool FrozenTree::release_visible_locks(const TreeImage& image) {
  bool any = false;
  bool all = true;
  for (const Image& each : image.processes) {
    const Result<bool> released =
        image::release_visible_locks(process(each).tracee(), each.resources.descriptors);
    any |= released.value_or(false);
    all &= released.has_value();
  }
  return any && all;
}

}  // namespace ferry::image

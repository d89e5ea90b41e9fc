#include "image/precopy/pin_probe.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/catching.h"
#include "image/hidden_children.h"
#include "image/io_uring/ring.h"
#include "image/memory/changed_pages.h"
#include "image/precopy/dirty_tracker.h"
#include "image/proc.h"
#include "image/threads/signals.h"
#include "image/trace/calls.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

// A child gets this many blocks of a huge page's size. That bounds its page tables and its copies
// of pinned pages, and lets one child end while the next is made.
constexpr std::size_t blocks_per_child = 64;

// To keep a smaller mapping from the child takes longer than to share it.
constexpr std::uint64_t withheld_bytes_min = 256 * kibibyte;

// To ignore SIGCHLD would discard one that is pending.
Result<> check_no_pending_child_signal(Tracee& stopped) {
  if (FERRY_TRY(is_signal_pending(stopped, SIGCHLD))) return fail("it has a pending SIGCHLD");
  return {};
}

// Advice that fails at the limit can leave a mapping split.
Result<> check_room_for_splits(std::size_t mapping_count) {
  const std::uint64_t limit = leading_number(FERRY_TRY(read_file("/proc/sys/vm/max_map_count")));
  if (3 * mapping_count + 2 * blocks_per_child < limit) return {};
  return fail("it has {} mappings, and vm.max_map_count is {}", mapping_count, limit);
}

// The large, private, anonymous mappings, each without its first and last page.
Result<std::vector<Range>> interiors_of_mappings(int pid) {
  const std::string maps = FERRY_TRY(read_proc(pid, "maps"));
  const std::vector<SmapsEntry> entries = parse_smaps(maps);
  FERRY_TRY(check_room_for_splits(entries.size()));
  std::vector<Range> interiors;
  for (const SmapsEntry& entry : entries) {
    if (entry.inode == 0 && !entry.shared() && !entry.belongs_to_host() &&
        entry.range.size >= withheld_bytes_min)
      interiors.push_back({entry.range.start + page_bytes, entry.range.size - 2 * page_bytes});
  }
  return interiors;
}

// Advice for a part of a huge page would split it.
Ranges blocks_around(const Ranges& pages) {
  Ranges blocks;
  for (const Ranges& piece : pieces_of(pages)) append(blocks, block_of(piece.front().start));
  return blocks;
}

// Returns at once if the tracer has already been told of that end.
void await_end_of(int child) {
  for (int status = W_STOPCODE(0); WIFSTOPPED(status);) {
    if (TEMP_FAILURE_RETRY(waitpid(child, &status, __WALL)) < 0) return;
  }
}

void allow_all_cpus(int thread) {
  if (cpu_set_t cpus{}; sched_getaffinity(getpid(), sizeof cpus, &cpus) == 0)
    sched_setaffinity(thread, sizeof cpus, &cpus);
}

void advise(Calls& calls, const Ranges& ranges, int advice) {
  for (const auto [start, size] : ranges) calls.attempt(SYS_madvise, start, size, advice);
}

class PinProbe {
 public:
  PinProbe(Tracee& stopped, const Kept& kept) : stopped_(stopped), kept_(kept) {}

  Result<Ranges> run(const Ranges& pages) {
    pagemap_ = FERRY_TRY(open_file(proc_path(stopped_.pid(), "pagemap"), O_RDONLY));
    last_pid_ = FERRY_TRY(kept_.pid_counter()).last_pid;
    FERRY_TRY(ignore_children());
    FERRY_TRY(withhold_memory());
    Ranges unpinned;
    for (const Ranges& batch :
         cut_into_batches(blocks_around(pages), blocks_per_child * huge_page_bytes)) {
      for (const Range& run : FERRY_TRY(probe(batch, intersection(batch, pages))))
        append(unpinned, run);
    }
    return unpinned;
  }

  // Must follow run(), whatever its outcome.
  Result<> undo() {
    if (ending_child_) await_end_of(*ending_child_);
    Calls calls(stopped_);
    advise(calls, withheld_, MADV_DOFORK);
    if (own_action_) {
      calls.add("set a signal's action", SYS_rt_sigaction, SIGCHLD, calls.place(*own_action_), 0,
                sizeof(std::uint64_t));
    }
    FERRY_TRY(calls.run());
    return {};
  }

 private:
  using Action = SignalActions::value_type;

  // While SIGCHLD is ignored, the kernel reaps a child and adds nothing to its parent's usage.
  Result<> ignore_children() {
    Calls calls(stopped_);
    const Address ignoring = calls.place(Action{reinterpret_cast<std::uint64_t>(SIG_IGN)});
    const Address own = calls.place(Action{});
    calls.add("set a signal's action", SYS_rt_sigaction, SIGCHLD, ignoring, own,
              sizeof(std::uint64_t));
    FERRY_TRY(calls.run());
    own_action_ = calls.fetch<Action>(own);
    return {};
  }

  // Each page that a child gets costs time now, and a fault at the program's next write. A mapping
  // that the program keeps from its children anyway is not split by the advice, and must keep it.
  Result<> withhold_memory() {
    std::vector<Range> interiors = FERRY_TRY(interiors_of_mappings(stopped_.pid()));
    const Fd maps = FERRY_TRY(open_file(proc_path(stopped_.pid(), "maps"), O_RDONLY));
    Calls calls(stopped_);
    advise(calls, interiors, MADV_DONTFORK);
    FERRY_TRY(calls.run());
    const std::string text = FERRY_TRY(read_to_end(maps.get()));
    std::set<Address> starts;
    for (const SmapsEntry& entry : parse_smaps(text)) starts.insert(entry.range.start);
    std::erase_if(interiors, [&](Range interior) { return !starts.contains(interior.start); });
    withheld_ = std::move(interiors);
    return {};
  }

  // The child shares the descriptors, so its end closes no file.
  Result<int> fork_with(const Ranges& blocks) {
    const Ranges given = intersection(withheld_, blocks);
    Calls calls(stopped_);
    advise(calls, given, MADV_DOFORK);
    calls.add("start a child to find its pinned pages", SYS_clone, CLONE_FILES | CLONE_FS | SIGCHLD,
              0, 0, 0, 0);
    advise(calls, given, MADV_DONTFORK);
    FERRY_TRY(calls.run());
    const int child = stopped_.take_new_threads().at(0);
    stopped_.threads().erase(child);
    return child;
  }

  // To end a child takes as long as to make one, so it may use a CPU to which the rank is not
  // bound.
  Result<Ranges> probe(const Ranges& blocks, const Ranges& pages) {
    const int child = FERRY_TRY(fork_with(blocks));
    Result<Ranges> shared = catching([&] { return shared_anonymous_pages(pagemap_.get(), pages); });
    allow_all_cpus(child);
    kill(child, SIGKILL);
    if (const auto earlier = std::exchange(ending_child_, child)) await_end_of(*earlier);
    FERRY_TRY(kept_.set_last_pid(last_pid_));
    return shared;
  }

  Tracee& stopped_;
  const Kept& kept_;
  Fd pagemap_;
  std::int32_t last_pid_ = 0;
  std::optional<int> ending_child_;
  std::optional<Action> own_action_;  // the program's, for SIGCHLD
  Ranges withheld_;                   // from children, by this probe
};

}  // namespace

Result<Ranges> find_unpinned(Tracee& stopped, const Kept& kept, const Ranges& pages) {
  FERRY_TRY(check_no_seccomp_filter(stopped));
  FERRY_TRY(check_no_registered_rings(stopped));
  FERRY_TRY(check_no_pending_child_signal(stopped));
  allow_all_cpus(gettid());  // the rank does not need its own now
  const HiddenChildren hidden(stopped.pid());
  PinProbe probe(stopped, kept);
  Result<Ranges> unpinned = catching([&] { return probe.run(pages); });
  FERRY_TRY(probe.undo());
  return unpinned;
}

}  // namespace ferry::image

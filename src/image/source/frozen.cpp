#include "image/source/frozen.h"

#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>

#include "image/borrow.h"
#include "image/memory/file_ends.h"
#include "image/memory/future_locking.h"
#include "image/memory/joint_probe.h"
#include "image/memory/shared_holes.h"
#include "image/memory/shared_memory_views.h"
#include "image/proc.h"
#include "image/properties/compare.h"
#include "image/source/robust_mutexes.h"
#include "image/threads/interrupted_call.h"
#include "image/threads/timer_signals.h"

namespace ferry::image {

Result<Frozen> Frozen::open(const Process::State& rank, int pid) {
  Fd pidfd = FERRY_TRY(open_pidfd(pid));
  return Frozen(rank, Tracee(pid, FERRY_TRY(RemoteMemory::open(pid))), std::move(pidfd));
}

// Each thread that has stopped is suspended, whatever becomes of the others.
Result<> Frozen::stop(const SleepWatch& sleepers) {
  tracee_.inherit_filters_from(process_.kept->keeper_pid());
  Trampolines trampolines(tracee_);
  Result<> outcome = tracee_.stop([&](int thread) {
    return suspend(thread, trampolines, {now().monotonic, sleepers.slept(thread)}).map([this] {
      resume_timeouts();
    });
  });
  std::map<int, Stop> stops;
  for (const auto& [thread, context] : tracee_.threads()) {
    const Duration slept = sleepers.slept(thread);  // before it makes calls for ferry
    stops[thread] = {now().monotonic, slept};
  }
  for (const auto& [thread, stop] : stops) {
    Result<> suspended = suspend(thread, trampolines, stop);
    if (outcome) outcome = std::move(suspended);
  }
  return outcome.and_then([this] { return tracee_.plant_stub(); });
}

Result<> Frozen::suspend(int thread, Trampolines& trampolines, const Stop& stop) {
  auto& [registers, blocked_signals] = tracee_.threads().at(thread);
  const auto deadline = FERRY_TRY(
      suspend_call({memory(), pidfd(), registers, trampolines}, thread, blocked_signals, stop));
  if (deadline) call_deadlines_[thread] = *deadline;
  return abort_restartable_sequence(memory(), thread, registers);
}

void Frozen::resume_timeouts() {
  for (const auto& [thread, deadline] : std::exchange(call_deadlines_, {})) {
    std::ignore =
        set_time_left(memory(), tracee_.threads().at(thread).registers, deadline - now().monotonic);
  }
}

// These fail only if the process has been killed.
void Frozen::thaw() {
  std::ignore = unmap_views(tracee_, std::exchange(views_, {}));
  resume_timeouts();
  std::ignore = tracee_.let_go();
}

Result<bool> Frozen::map_all_shared_memory(const Layout& layout, const FileList& files) {
  FERRY_TRY(map_views(tracee_, layout, files.files, process_.accepted, views_));
  return !views_.empty();
}

std::vector<int> Frozen::host_ids() {
  std::vector<int> ids{tracee_.pid()};
  for (const auto& [thread, context] : tracee_.threads()) {
    if (thread != tracee_.pid()) ids.push_back(thread);
  }
  return ids;
}

Result<std::vector<Thread>> Frozen::capture_threads(const Properties& inherited) {
  std::vector<Thread> threads;
  for (const int id : host_ids()) {
    Thread& thread = threads.emplace_back(FERRY_TRY(capture_thread(tracee_, id, process_.cpus)));
    if (call_deadlines_.contains(id)) thread.call_deadline = call_deadlines_[id];
    thread.properties = FERRY_TRY(capture_properties(tracee_, id, process_.kept->keeper_pid()));
    FERRY_TRY(check_restorable({thread.properties, inherited}, process_.accepted));
    FERRY_TRY(check_no_own_keys(tracee_, id, process_.first_keys, process_.accepted));
  }
  return threads;
}

// One for each thread, and last the queue that they share.
Result<std::vector<PendingSignals>> Frozen::read_signal_queues() {
  std::vector<PendingSignals> queues;
  for (const int id : host_ids()) queues.push_back(FERRY_TRY(capture_pending_signals(id, false)));
  queues.push_back(FERRY_TRY(capture_pending_signals(tracee_.pid(), true)));
  return queues;
}

Result<PendingSignals> Frozen::late_signals(const Image& image) {
  const auto queues = FERRY_TRY(read_signal_queues());
  PendingSignals late = sent_since(image.pending_signals, queues.back());
  for (std::size_t i = 0; i < image.threads.size(); ++i) {
    std::ranges::copy(sent_since(image.threads[i].pending_signals, queues.at(i)),
                      std::back_inserter(late));
  }
  return late;
}

// Timers keep running. A timer that expires between the two reads would be seen twice or not at
// all. So the result counts only if the same signals are pending before and after. Those that
// processes send do not matter, since late_signals() passes them on.
Result<> Frozen::capture_timers_and_signals(Image& image) {
  constexpr int attempts_max = 100;
  const auto count_unsent = [](const PendingSignals& queue) {
    return queue.size() - sent_since({}, queue).size();
  };
  for (int attempt = 0; attempt < attempts_max; ++attempt) {
    const auto queues = FERRY_TRY(read_signal_queues());
    const FirstExpiries expired = FERRY_TRY(find_first_expiries(tracee_, host_ids(), queues));
    image.timers = FERRY_TRY(capture_timers(tracee_, expired));
    image.frozen_at = now();
    const auto later = FERRY_TRY(read_signal_queues());
    if (!std::ranges::equal(queues, later, {}, count_unsent, count_unsent)) continue;
    for (std::size_t i = 0; i < image.threads.size(); ++i)
      image.threads[i].pending_signals = without_signals_of(expired, queues[i]);
    image.pending_signals = without_signals_of(expired, queues.back());
    return name_counted_threads(tracee_, image.timers, timers_with_signals(queues));
  }
  return fail("signals keep coming in for it");
}

Result<ResourceUsage> Frozen::read_usage_of_zombie(std::int32_t child) {
  Calls calls(tracee_);
  const Address usage = calls.place(rusage{});
  calls.add("read a child's CPU time", SYS_waitid, P_PID, child, 0, WEXITED | WNOHANG | WNOWAIT,
            usage);
  FERRY_TRY(calls.run());
  return ResourceUsage::from(calls.fetch<rusage>(usage));
}

Result<bool> Frozen::has_unreported_continuation(std::int32_t child) {
  Calls calls(tracee_);
  const Address report = calls.place(siginfo_t{});
  calls.attempt(SYS_waitid, P_PID, child, report, WCONTINUED | WNOHANG | WNOWAIT, 0);
  FERRY_TRY(calls.run());
  return calls.fetch<siginfo_t>(report).si_code == CLD_CONTINUED;
}

Result<Image> Frozen::capture(const FileTable& files) {
  Image image;
  image.inherited = FERRY_TRY(read_inherited_properties(process_.kept->keeper_pid()));
  image.threads = FERRY_TRY(capture_threads(image.inherited));
  image.mm_fields = FERRY_TRY(capture_mm_fields(tracee_, files));
  image.signal_actions = FERRY_TRY(capture_signal_actions(tracee_));
  image.attributes = FERRY_TRY(capture_attributes(tracee_));
  used_here_ = FERRY_TRY(capture_cpu_times(tracee_, image));
  image.pid = image.threads.front().id;
  FERRY_TRY(capture_timers_and_signals(image));
  return image;
}

Result<> Frozen::finish_layout(Image& image, const FileList& files) {
  Layout& layout = image.resources.layout;
  FERRY_TRY(check_robust_mutexes(memory(), image.threads, layout, files.files, process_.accepted));
  layout.views = views_;
  capture_file_ends(memory(), layout, files.files);
  layout.locks_future_mappings = FERRY_TRY(locks_future_mappings(tracee_));
  const auto policies = FERRY_TRY(read_policies(tracee_, starts_of(layout)));
  for (std::size_t i = 0; i < policies.size(); ++i) layout.mappings[i].numa_policy = policies[i];
  FERRY_TRY(probe_joints(tracee_, layout.mappings));
  return find_holes(tracee_, layout);
}

}  // namespace ferry::image

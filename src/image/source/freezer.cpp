#include "image/source/freezer.h"

#include <thread>

#include "base/check.h"
#include "base/timeouts/image.h"
#include "image/descriptors/sockets.h"
#include "image/proc.h"
#include "image/replay/remote_control.h"
#include "image/trace/call_gate.h"
#include "image/trace/calls.h"

namespace ferry::image {
namespace {

// The pid of a process that has ended may be another's.
bool is_in_tree(const Process::State& rank, int pid) {
  return std::ranges::count(with_descendants(rank.kept->keeper_pid()), pid) > 0;
}

}  // namespace
namespace {

Result<> unmap(Range& range, Tracee& tracee) {
  if (range.size == 0) return {};
  Calls calls(tracee);
  calls.attempt(SYS_munmap, range.start, range.size);
  FERRY_TRY(calls.run());
  range = {};
  return {};
}

}  // namespace

Result<> unmap_replay_buffers(ReplayBuffers& buffers, Tracee& tracee) {
  if (buffers.is_empty()) return {};
  // A process that has executed another program has none of them.
  const auto control = RemoteControl(tracee.memory(), buffers.control).read();
  if (!control || tracee.pid() != buffers.pid) buffers = {};
  return control && control->recorders == 0 ? unmap(buffers.log, tracee) : Result<>();
}

Freezer::~Freezer() {
  if (!tracer_) return;
  tracer_.reset();
  gate_->take_tracer(nullptr);
}

void Freezer::observe(std::span<const int> pids) {
  const std::scoped_lock lock(mutex_);
  sleepers_.observe(pids);
}

Result<> Freezer::begin_stop() {
  if (is_abandoned_) return fail("the move has been given up");
  FERRY_CHECK(!tracer_);
  if (rank_.kept->wait_status() && !rank_.kept->status_of_exit())
    return fail("the process has ended");
  tracer_ = FERRY_TRY(gate_->lend_tracer());
  tree_.emplace(rank_);
  return {};
}

// Between calls to the owner service, if it can.
Result<> Freezer::stop() {
  constexpr int stops_max = 100;
  const std::scoped_lock lock(mutex_);
  for (int stops = 1;; ++stops) {
    FERRY_TRY(begin_stop());
    Result<> stopped = trace([this] { return tree_->stop(sleepers_); });
    if (stopped &&
        (stops == stops_max || std::ranges::none_of(tree_->host_pids(), is_calling_owner_service)))
      return {};
    thaw();
    FERRY_TRY(stopped);
    std::this_thread::sleep_for(timeouts::lock_stop_pause_min);
  }
}

Result<Frozen*> Freezer::stop_one(int pid) {
  const std::scoped_lock lock(mutex_);
  if (!is_in_tree(rank_, pid)) return fail_transient("its MPI program has ended");
  FERRY_TRY(begin_stop());
  Result<Frozen*> stopped = trace([&] { return tree_->stop_one(pid, sleepers_); });
  if (!stopped) thaw();
  return stopped;
}

void Freezer::end_tracing() {
  if (!tracer_) return;
  const LateThreads late = tracer_->run([this] {
    LateThreads threads = tree_->thaw();
    if (const auto& gate = CallGate::of_this_thread()) {
      for (const auto& [thread, pid] : std::exchange(threads, {}))
        gate->admit_interrupted(pid, thread);
    }
    return threads;
  });
  if (!late.empty())
    tracer_->leave_to_finish(std::bind_front(release_late_threads, late, rank_.identity->clocks));
  gate_->take_tracer(std::move(tracer_));
}

void Freezer::thaw() {
  const std::scoped_lock lock(mutex_);
  end_tracing();
  tree_.reset();
}

// What stays is unmapped at the rank's next stop.
void Freezer::remove_replay_buffers() {
  constexpr int attempts_max = 5;
  const std::scoped_lock lock(mutex_);
  ReplayBuffers& buffers = rank_.replay_buffers;
  if (buffers.control == 0 || !is_in_tree(rank_, buffers.pid)) return;
  if (const Result<RemoteMemory> memory = RemoteMemory::open(buffers.pid)) {
    const RemoteControl control(*memory, buffers.control);
    if (control.read()) std::ignore = control.write(&replay::ControlCopy::requests, 0);
  }
  for (int attempt = 0; attempt < attempts_max && !buffers.is_empty(); ++attempt) {
    std::this_thread::sleep_for(attempt * timeouts::log_forward_interval);
    const Result<Frozen*> main = stop_one(buffers.pid);
    if (!main) return;
    std::ignore = trace([&] { return unmap_replay_buffers(buffers, (*main)->tracee()); });
    thaw();
  }
}

void Freezer::abandon() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_abandoned_, true)) return;
  end_tracing();
  Freezer other(rank_);
  other.sleepers_ = sleepers_;
  other.remove_replay_buffers();
}

}  // namespace ferry::image

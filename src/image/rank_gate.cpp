#include "image/rank_gate.h"

#include <thread>

#include "base/timeouts/image.h"
#include "image/seccomp_filters.h"
#include "image/source/freezer.h"
#include "image/trace/call_gate.h"

namespace ferry::image {
namespace {

Result<> while_stopped(Process& rank,
                       const std::function<Result<>(const std::vector<int>&)>& work) {
  FERRY_TRY(rank.state().identity);
  Freezer freezer(rank.state());
  FERRY_TRY(freezer.stop());
  Result<> done = freezer.trace([&] { return work(freezer.tree().host_pids()); });
  freezer.thaw();
  return done;
}

// A filter sees each held call as one with the number -1, and may fail it or kill the process.
Result<> check_unfiltered(const std::vector<int>& pids) {
  for (const int pid : pids) {
    for (const int thread : FERRY_TRY(list_proc(pid, "task"))) {
      if (count_foreign_filters(thread, FERRY_TRY(read_proc(thread, "status"))) != 0)
        return fail("a rank has a seccomp filter, under which the gate cannot hold a call");
    }
  }
  return {};
}

}  // namespace

Gate& gate_of(Process& rank) {
  return *rank.state().gate;
}

Result<> close_gate(Process& rank, const GatePlaces& places, bool may_be_slow) {
  // The gate would hold the driver's thread in the middle of a checkpoint.
  if (rank.state().gpu->has_cuda) return fail("a rank uses a GPU");
  return while_stopped(rank, [&](const std::vector<int>& pids) -> Result<> {
    FERRY_TRY(check_unfiltered(pids));
    if (!may_be_slow && !CallGate::can_exempt(pids.front()))
      return fail(
          "before Linux 6.4 the gate slows every message; --method waves uses it all the same");
    gate_of(rank).close(places, rank.state().identity->clocks);
    return {};
  });
}

// A rank that waits for a slower one loses nothing by its yields. So the rank with the fewest
// counts.
Result<> check_gates_keep_up(std::span<const Gate* const> group, std::uint64_t yields_max) {
  std::vector<std::uint64_t> before;
  for (const Gate* gate : group) before.push_back(gate->yields());
  std::this_thread::sleep_for(timeouts::gate_trial);
  for (std::size_t index = 0; index < group.size(); ++index) {
    if (group[index]->yields() - before[index] <= yields_max) return {};
  }
  return fail(
      "all ranks keep calling sched_yield, which the gate slows; --method waves uses it all the "
      "same");
}

// After a stop, the gate looks again at each call that it has held.
Result<> ease_gate(Process& rank) {
  gate_of(rank).ease();
  return while_stopped(rank, [](const auto&) { return Result<>(); });
}

Result<> open_gate(Process& rank) {
  Gate& gate = gate_of(rank);
  if (!gate.is_closed()) return {};
  Result<> opened = while_stopped(rank, [&](const auto&) -> Result<> {
    gate.open();
    return {};
  });
  if (opened) return {};
  std::unique_ptr<Tracer> tracer = FERRY_TRY(gate.lend_tracer());
  tracer->run([] {
    if (const auto& calls = CallGate::of_this_thread()) calls->let_all_pass();
  });
  gate.take_tracer(std::move(tracer));
  return opened;
}

}  // namespace ferry::image

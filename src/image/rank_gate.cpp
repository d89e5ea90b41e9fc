#include "image/rank_gate.h"

#include "image/source/freezer.h"
#include "image/trace/call_gate.h"

namespace ferry::image {
namespace {

Result<> while_stopped(Process& rank, const std::function<Result<>(int)>& work) {
  FERRY_TRY(rank.state().identity);
  Freezer freezer(rank.state());
  FERRY_TRY(freezer.stop());
  Result<> done = freezer.trace([&] { return work(freezer.tree().host_pids().front()); });
  freezer.thaw();
  return done;
}

}  // namespace

Gate& gate_of(Process& rank) {
  return *rank.state().gate;
}

Result<> close_gate(Process& rank, const GatePlaces& places, bool may_be_slow) {
  // The gate would hold the driver's thread in the middle of a checkpoint.
  if (rank.state().gpu->has_cuda) return fail("a rank uses a GPU");
  return while_stopped(rank, [&](int pid) -> Result<> {
    if (!may_be_slow && !CallGate::can_exempt(pid))
      return fail(
          "before Linux 6.4 the gate slows every message; --method waves uses it all the same");
    gate_of(rank).close(places, rank.state().identity->clocks);
    return {};
  });
}

Result<> open_gate(Process& rank) {
  Gate& gate = gate_of(rank);
  if (!gate.is_closed()) return {};
  Result<> opened = while_stopped(rank, [&](int) -> Result<> {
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

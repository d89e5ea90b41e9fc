#include "image/rank_gate.h"

#include "image/source/freezer.h"
#include "image/trace/call_gate.h"

namespace ferry::image {
namespace {

Result<> while_stopped(Process& rank, const std::function<void()>& work) {
  FERRY_TRY(rank.state().identity);
  Freezer freezer(rank.state());
  FERRY_TRY(freezer.stop());
  Result<> done = freezer.trace([&]() -> Result<> {
    work();
    return {};
  });
  freezer.thaw();
  return done;
}

}  // namespace

Gate& gate_of(Process& rank) {
  return *rank.state().gate;
}

Result<> close_gate(Process& rank, const GatePlaces& places) {
  // The gate would hold the driver's thread in the middle of a checkpoint.
  if (rank.state().gpu->has_cuda) return fail("a rank uses a GPU");
  return while_stopped(rank, [&] { gate_of(rank).close(places, rank.state().identity->clocks); });
}

Result<> open_gate(Process& rank) {
  Gate& gate = gate_of(rank);
  if (!gate.is_closed()) return {};
  Result<> opened = while_stopped(rank, [&] { gate.open(); });
  if (opened) return {};
  std::unique_ptr<Tracer> tracer = FERRY_TRY(gate.lend_tracer());
  tracer->run([] {
    if (const auto& calls = CallGate::of_this_thread()) calls->let_all_pass();
  });
  gate.take_tracer(std::move(tracer));
  return opened;
}

}  // namespace ferry::image

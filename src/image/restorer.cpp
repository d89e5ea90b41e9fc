// Takes the state parts of a rank through the steps of a move at its destination.
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/catching.h"
#include "base/check.h"
#include "base/refusal.h"
#include "image/arriving_rank.h"
#include "image/local/way_back.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// On one machine the clocks continue exactly. Between two machines they lose the time that the
// manifest spent on the network.
std::shared_ptr<const ClockOffsets> clocks_here(const Requirements& requirements, Instant made_at) {
  const ClockOffsets at_source = requirements.identity.clocks;
  if (requirements.boot_id == boot_id()) return std::make_shared<ClockOffsets>(at_source);
  const Duration age = Clock::now() - made_at;
  const ClockOffsets offsets = offsets_to_continue(requirements.clocks);
  return share_offsets(requirements.boot_id, at_source,
                       {offsets.monotonic + age, offsets.boottime + age});
}

}  // namespace

struct Restorer::State : ArrivingRank {
  using ArrivingRank::ArrivingRank;

  std::shared_ptr<const ClockOffsets> clocks;
  std::vector<int> pids;     // of all its processes, once they are rebuilt
  std::string last_warning;  // once they have been released

  // Takes in whatever comes ahead of the image.
  Result<Sections> await_image(Streams streams) {
    for (;;) {
      Stage stage = FERRY_TRY(receive_message<Stage>(*streams.front()));
      if (auto* sections = std::get_if<Sections>(&stage)) return std::move(*sections);
      const Section& ahead = std::get<Section>(stage);
      DestinationPart* const part = FERRY_TRY(part_named(ahead.part));
      FERRY_TRY(part->receive_ahead(ahead.bytes, streams));
    }
  }

  Result<> receive(Streams streams) {
    const Sections sections = FERRY_TRY(await_image(streams));
    FERRY_TRY(hand_out(sections, &DestinationPart::load));
    for (const auto& part : parts) FERRY_TRY(part->receive(streams));
    FERRY_TRY(receive_message<bool>(*streams.front()));
    return on_side(Side::destination, rebuild());
  }

  Result<> rebuild() {
    for (const auto& part : parts) FERRY_TRY(part->restore());
    for (const auto& part : parts) FERRY_TRY(part->verify());
    for (const auto& part : std::views::reverse(parts)) FERRY_TRY(part->seal());
    pids = tree.host_pids();
    return {};
  }

  Result<> activate(const LockNews& news) {
    for (const auto& part : parts) FERRY_TRY(on_side(Side::destination, part->activate(news)));
    return {};
  }
};

Restorer::Restorer(std::unique_ptr<State> state) : state_(std::move(state)) {}

Restorer::~Restorer() = default;

Result<std::unique_ptr<Restorer>> Restorer::prepare(const Manifest& manifest,
                                                    HostResources host_resources) {
  const auto requirements = FERRY_TRY(decode<Requirements>(manifest.requirements));
  auto state = std::make_unique<State>(std::move(host_resources));
  state->clocks = clocks_here(requirements, manifest.made_at);
  state->process->identity = requirements.identity;
  state->process->identity->clocks = *state->clocks;
  state->process->accepted = requirements.accepted;
  FERRY_TRY(
      on_side(Side::destination, state->hand_out(requirements.sections, &DestinationPart::fit)));
  return std::make_unique<Restorer>(std::move(state));
}

Bytes Restorer::disks() const {
  return state_->disks;
}

bool Restorer::lacks_software() const {
  return state_->lacks_software;
}

int Restorer::pid() const {
  return state_->process->main_host_pid;
}

std::uint64_t Restorer::file_memory_bytes() const {
  return state_->file_memory_bytes;
}

std::string Restorer::warning() const {
  if (!state_->process) return state_->last_warning;
  return fmt::format("{}", fmt::join(state_->process->warnings, "; "));
}

Result<> Restorer::receive(Streams streams, std::uint64_t room_for_files) {
  FERRY_CHECK(!streams.empty());
  state_->room_for_files = room_for_files;
  for (const auto& part : state_->parts) part->begin_receiving();
  Result<> outcome = catching([&] { return state_->receive(streams); });
  for (const auto& part : state_->parts) part->end_receiving(outcome);
  return outcome;
}

Result<> Restorer::block_lock_calls(const std::set<std::uint64_t>& inodes) {
  Process::State& process = *state_->process;
  return process.lock_gate.block(process.kept->keeper_pid(), inodes);
}

// Nothing but SIGKILL ends a stop by ptrace.
bool Restorer::is_whole() const {
  return std::ranges::all_of(state_->pids, [](int pid) {
    const Result<std::string> status = read_proc(pid, "status");
    return status && value_after(*status, "State").starts_with('t');
  });
}

bool Restorer::needs_source_locks() const {
  return std::ranges::any_of(state_->parts, &DestinationPart::waits_for_source);
}

Result<> Restorer::share_locks(const LockNews& news) {
  for (const auto& part : state_->parts) FERRY_TRY(part->share(news));
  return {};
}

bool Restorer::may_have_run() const {
  return state_->may_have_run;
}

Result<> Restorer::publish() {
  FERRY_CHECK(!state_->pids.empty() && state_->process);
  // The files of all ranks that come back lack their names meanwhile, so no part may look yet.
  if (const auto& rejoined = state_->group.rejoined)
    FERRY_TRY(on_side(Side::destination, rejoined->view->way_back->write_changes()));
  for (const auto& part : std::views::reverse(state_->parts))
    FERRY_TRY(on_side(Side::destination, part->publish()));
  return {};
}

void Restorer::keep_files() {
  state_->keep();
}

Result<std::unique_ptr<Process>> Restorer::release(const LockNews& news) {
  State& state = *state_;
  FERRY_CHECK(!state.pids.empty() && state.process);
  const Result<> activated = state.activate(news);
  if (activated && !is_whole()) return fail("the rank's new process was killed");
  if (activated) state.may_have_run = true;
  if (state.may_have_run) state.keep();
  FERRY_TRY(activated);
  FERRY_TRY(state.tracer.run([&] { return state.tree.let_go(); }));
  if (Gate& gate = *state.process->gate; gate.is_closed())
    gate.take_tracer(std::move(state.own_tracer));
  state.last_warning = warning();
  return std::make_unique<Process>(std::move(state.process));
}

}  // namespace ferry::image

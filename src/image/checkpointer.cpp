// Takes the state parts of a rank through the steps of a move at its source.
#include <algorithm>
#include <ranges>
#include <thread>

#include "base/check.h"
#include "base/refusal.h"
#include "base/timeouts/image.h"
#include "image/copy_marks.h"
#include "image/files/nameless_sharing.h"
#include "image/leaving_rank.h"
#include "image/parts/memory_source.h"
#include "image/proc.h"
#include "image/sections.h"

namespace ferry::image {
namespace {

// An inspection is repeated, because a running process may be in a state that soon passes.
constexpr int looks_max = 3;

// Hosts send the requirements in one message.
constexpr std::size_t requirements_bytes_max = 8 * mebibyte;

}  // namespace

struct Checkpointer::State : LeavingRank {
  using LeavingRank::LeavingRank;

  std::map<std::string, std::string> nameless;  // as of Checkpointer::inspect()
  std::uint64_t children_marks_bytes = 0;       // as of the last capture

  // The host chooses among its strategies.
  MemorySource& memory() {
    const auto part = std::ranges::find(state_parts(), memory_part_name, &StatePart::name);
    return static_cast<MemorySource&>(*parts.at(part - state_parts().begin()));
  }

  Result<Inspection> inspect_running() {
    const TreeMembers members = FERRY_TRY(process.list_tree());
    main_pid = live_members(members).front().host_pid;
    return inspect(members, request(Purpose::forecast));
  }

  Result<Manifest> make_manifest(const Inspection& found) {
    Manifest manifest;
    Requirements requirements{*process.identity, boot_id(), {}, process.accepted};
    for (std::size_t i = 0; i < parts.size(); ++i) {
      Needs needs = FERRY_TRY(parts[i]->needs(found));
      manifest.memory_bytes += needs.memory_bytes;
      manifest.bytes_for_disk += needs.bytes_for_disk;
      requirements.sections.push_back(
          {std::string(state_parts()[i].name), std::move(needs.section)});
    }
    observe();
    requirements.clocks = read_clocks(process.identity->clocks);
    manifest.made_at = Clock::now();
    manifest.requirements = encode(requirements);
    if (manifest.requirements.size() <= requirements_bytes_max) return manifest;
    return fail("the list of its open and mapped files has {} bytes, and may have {}",
                manifest.requirements.size(), requirements_bytes_max);
  }

  void observe() {
    const std::vector<int> pids = host_pids();
    for (const auto& part : parts) part->observe(pids);
    freezer.observe(pids);
  }

  Result<bool> may_stop_here() {
    for (const auto& part : parts) {
      if (!FERRY_TRY(part->may_stop_here())) return false;
    }
    return true;
  }

  Result<> stop() {
    FERRY_TRY(process.identity);
    for (const auto& part : parts) FERRY_TRY(part->quiesce());
    for (;;) {
      const Instant began = Clock::now();
      FERRY_TRY(freezer.stop());
      const Duration stopping_time = Clock::now() - began;
      if (FERRY_TRY(may_stop_here())) return {};
      freezer.thaw();
      std::this_thread::sleep_for(std::clamp<Duration>(stopping_time, timeouts::lock_stop_pause_min,
                                                       timeouts::lock_stop_pause_max));
    }
  }

  Result<> capture(Purpose purpose) {
    const TreeMembers& members = freezer.tree().members();
    const int pid = live_members(members).front().host_pid;
    if (main_pid != 0 && pid != main_pid)
      return fail_transient("its MPI program has started or ended");
    main_pid = pid;
    Inspection found = FERRY_TRY(inspect(members, request(purpose)));
    bool shows_more = false;
    for (const auto& part : parts) shows_more |= FERRY_TRY(part->reveal(found));
    if (shows_more) found = FERRY_TRY(inspect(members, request(purpose)));
    image.emplace();
    for (const auto& part : parts) FERRY_TRY(part->capture(found));
    files = std::move(found.table);
    children_marks_bytes = 0;
    for (const Image& each : image->processes)
      children_marks_bytes += each.cpu_times.children.peak_resident_kibibytes * kibibyte;
    memory().on_captured();
    return {};
  }

  Result<Sections> save(Streams streams) {
    TreeImage unsent = *image;
    Sections sections(parts.size());
    for (std::size_t i = parts.size(); i-- > 0;) {
      sections[i].part = state_parts()[i].name;
      sections[i].bytes = FERRY_TRY(parts[i]->save(streams, unsent));
    }
    return sections;
  }

  void resume() {
    memory().end_check();
    freezer.thaw();
    for (const auto& part : std::views::reverse(parts)) part->resume();
    image.reset();
  }

  Result<> resume_if_refused(Result<> outcome) {
    if (!outcome) resume();
    return on_side(Side::source, std::move(outcome));
  }
};

Checkpointer::Checkpointer(Process& process, AcceptedLosses accepted, FreeMemory free_memory,
                           std::shared_ptr<const LocalFiles> local_files)
    : state_(std::make_unique<State>(process.state(), std::move(local_files))) {
  process.state().free_memory = std::move(free_memory);
  process.state().accepted = std::move(accepted);
}

Checkpointer::~Checkpointer() {
  state_->memory().end_check();
}

void Checkpointer::set_survey(const std::shared_ptr<HostSurvey>& survey) {
  state_->process.shared_survey = survey;
}

void Checkpointer::leave_with(std::shared_ptr<GroupMemoryDeparture> group_memory) {
  state_->group_memory = std::move(group_memory);
}

Result<Manifest> Checkpointer::inspect(bool is_dry_run) {
  state_->is_dry_run = is_dry_run;
  FERRY_TRY(on_side(Side::source, state_->process.identity));
  Result<Inspection> outcome = state_->inspect_running();
  for (int looks = 1; !outcome && looks < looks_max; ++looks) {
    std::this_thread::sleep_for(timeouts::inspection_retry);
    outcome = state_->inspect_running();
  }
  const Inspection found = FERRY_TRY(std::move(outcome));
  state_->nameless = nameless_network_files(found.files.files);
  return on_side(Side::source, state_->make_manifest(found));
}

Result<> Checkpointer::try_capture() {
  Result<> outcome = state_->stop().and_then([this] { return state_->capture(Purpose::trial); });
  thaw();
  return on_side(Side::source, std::move(outcome));
}

Result<> Checkpointer::try_dirty_tracking() {
  state_->main_pid = live_members(FERRY_TRY(state_->process.list_tree())).front().host_pid;
  return state_->memory().try_dirty_tracking();
}

Result<> Checkpointer::send_first(Streams streams) {
  for (const auto& part : state_->parts) FERRY_TRY(part->send_first(streams));
  return {};
}

Result<> Checkpointer::send_ahead(Streams streams, PrecopyProgress& precopy_progress,
                                  Tracking tracking) {
  FERRY_CHECK(!state_->freezer.is_stopped() && !streams.empty());
  for (const auto& part : std::views::reverse(state_->parts))
    FERRY_TRY(part->send_ahead(streams, precopy_progress, tracking));
  if (precopy_progress.started) state_->observe();
  return {};
}

// Memory goes last, since its chase lasts until the freeze.
Result<> Checkpointer::chase(Streams streams, PrecopyProgress& precopy_progress) {
  FERRY_CHECK(!state_->freezer.is_stopped() && !streams.empty());
  for (const auto& part : std::views::reverse(state_->parts)) {
    if (part.get() != &state_->memory())
      FERRY_TRY(part->send_ahead(streams, precopy_progress, Tracking::inexact));
  }
  FERRY_TRY(state_->memory().chase(streams, precopy_progress));
  if (precopy_progress.started) state_->observe();
  return {};
}

Result<> Checkpointer::start_twin(Streams streams, const TwinOptions& options,
                                  ReplayProgress& progress) {
  return state_->memory().start_twin(streams, options, progress);
}

Result<> Checkpointer::forward_log() {
  if (FERRY_TRY(state_->memory().forward_log())) state_->observe();
  return {};
}

Result<> Checkpointer::stop() {
  FERRY_CHECK(!state_->freezer.is_stopped());
  return state_->resume_if_refused(state_->stop());
}

Result<> Checkpointer::freeze() {
  FERRY_CHECK(!state_->image);
  if (!state_->freezer.is_stopped()) FERRY_TRY(stop());
  return state_->resume_if_refused(state_->capture(Purpose::freeze));
}

std::uint64_t Checkpointer::children_marks_bytes() const {
  return state_->children_marks_bytes;
}

SharedFiles Checkpointer::shared_files(NfsWriters& writers) const {
  const Process::State& process = state_->process;
  SharedFiles files{.unlocked_nfs_writes = writers.unlocked_shared_files(
                        process.kept->keeper_pid(), process.identity->started)};
  if (!process.accepted.has(Loss::fuse)) {
    std::optional<MountPoints> unused;
    if (state_->image) unused = process.kept->unused_fuse_mounts().value_or(MountPoints());
    files.fuse_uses = list_fuse_uses(process.kept->keeper_pid(), unused);
  }
  files.has_forgotten_writes = writers.may_have_forgotten(process.kept->keeper_pid());
  files.nameless =
      state_->image ? nameless_network_files(state_->image->files.files) : state_->nameless;
  if (!state_->image) return files;
  for (const Descriptor& descriptor : all_descriptors(*state_->image)) {
    for (const Lock& lock : descriptor.locks) {
      if (lock.needs_fence()) files.locked[lock.path] = lock.inode;
    }
  }
  return files;
}

Result<> Checkpointer::send(Streams streams) {
  FERRY_CHECK(state_->image && !streams.empty());
  const Stage image = FERRY_TRY(state_->save(streams));
  FERRY_TRY(send_message(*streams.front(), image));
  for (const auto& part : state_->parts) FERRY_TRY(part->send(streams));
  for (const auto& part : state_->parts) FERRY_TRY(part->confirm());
  return send_message(*streams.front(), true);
}

bool Checkpointer::unlock(const std::function<void()>& await_sharing) {
  FERRY_CHECK(state_->image);
  bool any = false;
  for (const auto& part : state_->parts) any |= part->retire(await_sharing);
  return any;
}

Bytes Checkpointer::late_signals() {
  FERRY_CHECK(state_->image);
  mark_retired(state_->process.kept->keeper_pid());
  const auto read = [this]() -> Result<Bytes> {
    const auto late = state_->freezer.tree().late_signals(*state_->image);
    return late.empty() ? Bytes() : encode(late);
  };
  return state_->freezer.trace(read).value_or(Bytes());
}

void Checkpointer::abandon() {
  state_->freezer.abandon();
  for (const auto& part : state_->parts) part->abandon();
}

void Checkpointer::thaw() {
  state_->resume();
}

}  // namespace ferry::image

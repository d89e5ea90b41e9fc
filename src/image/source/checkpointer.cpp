#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "base/catching.h"
#include "base/check.h"
#include "base/log.h"
#include "base/timeouts/image.h"
#include "image/descriptors/locks.h"
#include "image/files/nameless_sharing.h"
#include "image/files/nfs_writers.h"
#include "image/files/scratch.h"
#include "image/files/sharers.h"
#include "image/files/sync.h"
#include "image/files/written_file_systems.h"
#include "image/memory/changed_pages.h"
#include "image/memory/pages.h"
#include "image/memory/sparse_blocks.h"
#include "image/precopy/early_layout.h"
#include "image/precopy/precopy.h"
#include "image/precopy/smaps_cursors.h"
#include "image/proc.h"
#include "image/source/freezer.h"
#include "image/source/inspection.h"
#include "image/source/listing_watch.h"
#include "image/source/mapped_descriptors.h"
#include "image/source/replay_source.h"
#include "image/source/requirements.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

// An inspection is repeated, because a running process may be in a state that soon passes.
constexpr int looks_max = 3;

// Even a lock that seems to be lasting gets a few chances to be released. A lock that is still held
// at the timeout counts as lasting.
constexpr int stops_for_lasting_locks = 4;
constexpr int stops_for_passing_locks = 48;
constexpr int stops_for_passing_listings = 48;

// For a smaller process, a pre-copy is not worth the time.
constexpr std::uint64_t precopy_bytes_min = 16 * mebibyte;

// Hosts send the requirements in one message.
constexpr std::size_t requirements_bytes_max = 8 * mebibyte;

std::vector<int> host_pids_of(const Process::State& rank) {
  const std::vector<int> pids = with_descendants(rank.kept->keeper_pid());
  return {pids.begin() + 1, pids.end()};
}

// Only ferry's library shows a process the inode numbers that its files had before the move.
Result<> check_ids_are_kept(const TreeImage& image, const AcceptedLosses& accepted) {
  for (const Image& process : image.processes) {
    if (process.known_files) continue;
    for (const Descriptor& descriptor : process.resources.descriptors) {
      const auto* open = std::get_if<OpenFile>(&descriptor.target);
      if (open == nullptr || !image.files.files.at(open->file).carried) continue;
      Result<> checked = accepted.check(
          Loss::file_attributes,
          "its process {} runs without ferry's library, as a static program does, and has {} open, "
          "whose inode number would change",
          process.pid, image.files.files[open->file].path);
      if (checked) continue;
      checked.error().transient = true;
      return checked;
    }
  }
  return {};
}

}  // namespace

struct Checkpointer::State {
  Process::State& process;
  std::shared_ptr<const LocalFiles> local_files;
  int main_pid = 0;  // on this host; known from inspect() or freeze() on
  LockWatch locks;
  ListingWatch listings;
  Layout early;
  std::optional<Precopy> precopy;
  SmapsCursors smaps_cursors;
  std::optional<ReplaySource> replay;  // from start_twin() on, unless the snapshot failed
  std::optional<FileTable> files;
  std::set<std::string>
      file_systems;  // as of the last inspection; synced ahead, so that the freeze is short
  std::map<std::string, std::string> nameless;  // as of inspect()

  std::optional<TreeImage> image;
  Freezer freezer{process};

  Result<Inspection> inspect_running() {
    const TreeMembers members = FERRY_TRY(process.list_tree());
    main_pid = live_members(members).front().host_pid;
    return inspect_tree(process, members, false);
  }

  void observe() {
    const std::vector<int> pids = host_pids_of(process);
    locks.observe(pids);
    freezer.observe(pids);
  }

  // Lets the stopped process run for a moment.
  void step(Duration stopping_time) {
    freezer.thaw();
    std::this_thread::sleep_for(std::clamp<Duration>(stopping_time, timeouts::lock_stop_pause_min,
                                                     timeouts::lock_stop_pause_max));
  }

  // And between records of a replay log. If a listing does not end in time, the destination decides
  // whether it can go on there.
  Result<> stop_between_listings() {
    const Instant first = Clock::now();
    for (int stops = 1;; ++stops) {
      const Instant began = Clock::now();
      FERRY_TRY(freezer.stop());
      const bool is_listing = listings.is_in_passing_listing(freezer.tree().host_pids());
      if (!is_listing && !(replay && replay->is_writing_log())) return {};
      if (is_listing && stops == 1)
        log_info("pid {}: waiting for the end of a listing", process.kept->pid());
      if (began - first > timeouts::listing_end && stops >= stops_for_passing_listings) return {};
      step(Clock::now() - began);
    }
  }

  // Outside any critical section, and holding no lock that another process wants.
  Result<> stop_between_locks() {
    const Instant first = Clock::now();
    bool contended = process.has_lock_waiter.exchange(false);
    for (int stops = 1;; ++stops) {
      const Instant began = Clock::now();
      FERRY_TRY(stop_between_listings());
      const Duration stopping_time = Clock::now() - began;
      const Locking locking = locks.locking_of(freezer.tree().host_pids());
      if (locking == Locking::none) return {};
      const bool lasting = locking == Locking::lasting && stops >= stops_for_lasting_locks;
      const Duration waited = Clock::now() - first;
      const bool last_stop = waited > timeouts::contended_lock_release;
      const bool overdue = waited > timeouts::lock_release && stops >= stops_for_passing_locks;
      if (contended ? last_stop : lasting || overdue) {
        contended = FERRY_TRY(has_contended_lock(freezer.tree().host_pids()));
        if (!contended) return {};
        if (last_stop) return fail_transient("it holds a file lock that another process waits for");
      }
      step(stopping_time);
    }
  }

  void end_replay() {
    if (replay) freezer.remove_replay_buffers();
    replay.reset();
  }

  Result<DirtyTracker> track_writes(const Ranges& pages) {
    // This takes the path of kernels before 6.7; no gain was measured. Off, since tracking tells
    // the closing rounds and a snapshot what has changed. Set it to test that path, or if a
    // kernel's tracking is faulty. See journal/state-copy.md.
    if (std::getenv("FERRY_NO_WRITE_TRACKING") != nullptr)
      return fail("FERRY_NO_WRITE_TRACKING is set");
    Frozen& main = *FERRY_TRY(freezer.stop_one(main_pid));
    Result<DirtyTracker> tracker =
        freezer.trace([&] { return DirtyTracker::start(main.tracee(), main.pidfd(), pages); });
    freezer.thaw();
    return tracker;
  }

  Result<> begin_precopy(Tracking tracking) {
    const int pid = main_pid;
    // Before Linux 6.7 the search takes as long for unused address space as for memory.
    if (memory_to_book(pid, early) < precopy_bytes_min) return {};
    const Fd pagemap = FERRY_TRY(open_file(proc_path(pid, "pagemap"), O_RDONLY));
    Ranges pages = FERRY_TRY(
        changed_pages(pagemap.get(), ranges_of(early), Backing::anonymous, Doubtful::left_out));
    if (size_of(pages) < precopy_bytes_min) return {};
    std::optional<DirtyTracker> tracker;
    if (tracking == Tracking::if_possible) {
      auto started = track_writes(pages);
      if (started) tracker = std::move(*started);
      if (!started)
        log_info("pid {}: pre-copy without dirty tracking: {}", pid, started.error().message);
    }
    precopy.emplace(FERRY_TRY(RemoteMemory::open(pid)), std::move(pages), std::move(tracker));
    return {};
  }

  bool tracks_writes() const { return precopy && precopy->tracker(); }

  // Only the dirty tracker can split a page off, as the cursors need.
  std::jthread place_smaps_cursors() {
    if (!tracks_writes()) return {};
    return std::jthread([this](const std::stop_token& stop) {
      std::ignore = catching([&] {
        smaps_cursors = SmapsCursors(main_pid, precopy->page_digests().pages(), stop);
        return Result<>();
      });
    });
  }

  std::optional<std::string> read_smaps_at_cursors() {
    if (!tracks_writes()) return std::nullopt;
    return smaps_cursors.read_smaps(
        std::bind_front(&DirtyTracker::with_split_off, &*precopy->tracker()));
  }

  // Ends the pre-copy's use of its digests. No page is settled: see dirty_tracker.h.
  HeldMemory take_precopied_memory(const Layout& layout) {
    if (!precopy) return {};
    precopy->page_digests().keep_only(still_mapped(early, layout));
    return {.digests = std::move(precopy->page_digests())};
  }

  Result<HeldMemory> compare_with_twin(Stream& stream) {
    const Image& main = image->processes.front();
    return replay->compare(stream, main.resources.layout, [&](auto blocks, std::uint64_t seed) {
      return freezer.trace(
          [&] { return digest_inside(freezer.tree().process(main).tracee(), blocks, seed); });
    });
  }

  // Returns the pages that the destination holds, and that the process no longer has.
  Result<Ranges> send_memory(const Image& of, HeldMemory held, Streams streams) {
    const Layout& layout = of.resources.layout;
    const PageSource source =
        FERRY_TRY(pages_of_frozen(freezer.tree().process(of).memory(), layout, held.settled));
    return send_pages(source, layout, held.digests, held.settled, streams);
  }

  Result<> sync_file_systems_of(const FileList& list) {
    file_systems = FERRY_TRY(written_file_systems(process.kept->pid(), list));
    return sync_file_systems(file_systems);
  }

  Result<> sync_frozen() {
    FERRY_TRY(sync_file_systems_of(image->files));
    return files->sync(process.write_errors, process.accepted);
  }

  Result<> mark_carried_files() {
    if (!local_files) return {};
    std::vector<File> carried;
    for (File& file : image->files.files) {
      file.carried = file.kind == FileKind::named && local_files->carries(file.path);
      if (file.carried) carried.push_back(file);
    }
    FERRY_TRY(check_ids_are_kept(*image, process.accepted));
    return check_unshared(main_pid, carried, process.neighbours, process.accepted);
  }

  // In a trial the process still has its transient links.
  Result<> capture(bool trial) {
    const int pid = live_members(freezer.tree().members()).front().host_pid;
    if (main_pid != 0 && pid != main_pid)
      return fail_transient("its MPI program has started or ended");
    main_pid = pid;
    FERRY_TRY(freezer.trace([&] {
      Tracee& main = freezer.tree().main().tracee();
      return replay ? replay->end_recording(main)
                    : unmap_replay_buffers(process.replay_buffers, main);
    }));
    const CpuNeeds cpu = current_cpu_needs(freezer.tree().host_pids(), process.cpu);
    if ((!cpu.limit_gap.empty() && process.cpu.limit_gap.empty()) ||
        (!trial && !std::ranges::includes(process.cpu.built_in, cpu.built_in)))
      return fail_transient("it has loaded new code since the destination checked its CPU");
    Inspection found =
        FERRY_TRY(inspect_tree(process, freezer.tree().members(), !trial, read_smaps_at_cursors()));
    if (FERRY_TRY(freezer.trace([&] { return freezer.tree().map_all_shared_memory(found); })))
      found = FERRY_TRY(inspect_tree(process, freezer.tree().members(), !trial));
    TreeImage captured = FERRY_TRY(freezer.trace([&] {
      if (replay) replay->hide_own_mappings(found.processes.front().resources.layout);
      return freezer.tree().capture(found);
    }));
    FERRY_TRY(freezer.trace(
        [&] { return find_mapped_descriptors(freezer.tree(), captured, process.accepted); }));
    FERRY_TRY(freezer.tree().add_known_files(captured, found));
    image = std::move(captured);
    files = std::move(found.table);
    return {};
  }
};

Checkpointer::Checkpointer(Process& process, AcceptedLosses accepted, FreeMemory free_memory,
                           std::shared_ptr<const LocalFiles> local_files)
    : state_(new State{process.state(), std::move(local_files)}) {
  process.state().free_memory = std::move(free_memory);
  process.state().accepted = std::move(accepted);
}

Checkpointer::~Checkpointer() = default;

void Checkpointer::set_neighbours(std::vector<NeighbourRank> neighbours) {
  state_->process.neighbours = std::move(neighbours);
}

Result<Manifest> Checkpointer::inspect() {
  Process::State& process = state_->process;
  FERRY_TRY(process.identity);
  if (!process.replay_buffers.is_empty()) state_->freezer.remove_replay_buffers();
  Result<Inspection> outcome = state_->inspect_running();
  for (int looks = 1; !outcome && looks < looks_max; ++looks) {
    std::this_thread::sleep_for(timeouts::inspection_retry);
    outcome = state_->inspect_running();
  }
  const Inspection found = FERRY_TRY(std::move(outcome));
  Requirements requirements = FERRY_TRY(requirements_of(process, found));
  process.cpu = requirements.cpu;
  state_->nameless = nameless_network_files(found.files.files);
  FERRY_TRY(state_->sync_file_systems_of(found.files));
  state_->early = early_part_of(found.processes.front().resources.layout);
  state_->listings.observe(host_pids_of(process), requirements.files.held_directories);
  state_->observe();
  requirements.clocks = read_clocks(process.identity->clocks);
  if (state_->local_files) {
    requirements.local = FERRY_TRY(state_->local_files->offer());
    for (File& file : requirements.files.files)
      file.carried = file.carried && !state_->local_files->is_same_everywhere(file.path);
  }
  Manifest manifest{memory_to_book(found), encode(requirements)};
  if (manifest.requirements.size() <= requirements_bytes_max) return manifest;
  return fail("the list of its open and mapped files has {} bytes, and may have {}",
              manifest.requirements.size(), requirements_bytes_max);
}

Result<> Checkpointer::try_capture() {
  Result<> outcome =
      state_->stop_between_locks().and_then([this] { return state_->capture(true); });
  thaw();
  return outcome;
}

Result<> Checkpointer::try_dirty_tracking() {
  state_->main_pid = live_members(FERRY_TRY(state_->process.list_tree())).front().host_pid;
  const Ranges memory = FERRY_TRY(anonymous_mappings(state_->main_pid));
  const DirtyTracker tracker = FERRY_TRY(state_->track_writes(memory));
  for (const Range& mapping : memory) FERRY_TRY(tracker.protect(mapping));
  if (tracker.unwritten(memory).empty()) return fail("the kernel reports every page as dirty");
  return {};
}

Result<> Checkpointer::send_ahead(Streams streams, PrecopyProgress& precopy_progress,
                                  Tracking tracking) {
  FERRY_CHECK(!state_->precopy && !state_->freezer.is_stopped() && !streams.empty());
  FERRY_TRY(state_->begin_precopy(tracking));
  if (!state_->precopy) return {};
  precopy_progress.started = true;
  precopy_progress.dirty_tracking = state_->tracks_writes();
  const std::jthread marking = state_->place_smaps_cursors();
  Stream& stream = *streams.front();
  FERRY_TRY(send_message(stream, Stage(state_->early)));
  FERRY_TRY(send_message(
      stream, find_sparse_blocks(state_->early, state_->precopy->page_digests().pages())));
  while (state_->precopy->another_round_pays()) {
    FERRY_TRY(send_message(stream, Stage(PrecopyRound{})));
    FERRY_TRY(state_->precopy->send_round(streams, precopy_progress));
    FERRY_TRY(receive_message<bool>(stream));
  }
  FERRY_TRY(sync_file_systems(state_->file_systems));
  state_->observe();
  return {};
}

Result<> Checkpointer::start_twin(Streams streams, const TwinOptions& options,
                                  ReplayProgress& progress) {
  State& state = *state_;
  FERRY_CHECK(!state.replay && !state.freezer.is_stopped());
  FERRY_TRY(send_message(*streams.front(), Stage(ReplayRequest{})));
  progress.set_failure(FERRY_TRY(receive_message<std::string>(*streams.front())));
  if (!progress.failure().empty()) return {};
  state.replay.emplace(state.process, FERRY_TRY(RemoteMemory::open(state.main_pid)), options,
                       progress, state.freezer);
  if (const Result<> taken = state.replay->take_snapshot(state.precopy, state.early); !taken) {
    progress.set_failure(taken.error().message);
    state.end_replay();
    return {};
  }
  PageDigests held = state.precopy ? std::move(state.precopy->page_digests()) : PageDigests();
  state.precopy.reset();
  return state.replay->send_snapshot(streams, held);
}

Result<> Checkpointer::forward_log() {
  if (!state_->replay) return {};
  FERRY_TRY(state_->replay->forward_log());
  state_->observe();
  return {};
}

Result<> Checkpointer::stop() {
  FERRY_TRY(state_->process.identity);
  FERRY_CHECK(!state_->freezer.is_stopped());
  if (state_->replay) FERRY_TRY(state_->replay->await_next_call());
  Result<> outcome = state_->stop_between_locks();
  if (!outcome) thaw();
  return outcome;
}

Result<> Checkpointer::freeze() {
  FERRY_CHECK(!state_->image);
  if (!state_->freezer.is_stopped()) FERRY_TRY(stop());
  Result<> outcome = state_->capture(false);
  if (!outcome) thaw();
  return outcome;
}

SharedFiles Checkpointer::shared_files(Neighbours neighbours) const {
  const Process::State& process = state_->process;
  NfsWriters writers(std::move(neighbours), NfsAttributes::current);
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

Result<> Checkpointer::send(Streams streams, const std::function<void()>& on_files_accepted) {
  FERRY_CHECK(state_->image && !streams.empty());
  const int pid = state_->process.kept->pid();
  Stream& stream = *streams.front();
  const std::vector<Image>& processes = state_->image->processes;
  HeldMemory held = state_->replay
                        ? FERRY_TRY(state_->compare_with_twin(stream))
                        : state_->take_precopied_memory(processes.front().resources.layout);
  FERRY_TRY(state_->sync_frozen());
  FERRY_TRY(state_->mark_carried_files());
  FERRY_TRY(send_message(stream, Stage(*state_->image)));
  FERRY_TRY(
      send_scratch(stream, pid, state_->process.identity->scratch_path, state_->process.accepted));
  const auto request = FERRY_TRY(receive_message<FileRequest>(stream));
  on_files_accepted();
  FERRY_TRY(state_->files->send(stream, request.wanted, state_->process.accepted));
  const Ranges given_up =
      FERRY_TRY(state_->send_memory(processes.front(), std::move(held), streams));
  for (const Image& other : std::span(processes).subspan(1))
    FERRY_TRY(state_->send_memory(other, {}, streams));
  FERRY_TRY(state_->files->check_unchanged(request));
  return send_message(stream, given_up);
}

bool Checkpointer::unlock(const std::function<void()>& await_sharing) {
  State& state = *state_;
  FERRY_CHECK(state.image);
  const auto downgrade = [&]() -> Result<bool> {
    return state.freezer.tree().downgrade_visible_locks(*state.image);
  };
  if (state.freezer.trace(downgrade).value_or(false)) await_sharing();
  const auto release = [&]() -> Result<bool> {
    return state.freezer.tree().release_visible_locks(*state.image);
  };
  return state.freezer.trace(release).value_or(false);
}

Bytes Checkpointer::late_signals() {
  FERRY_CHECK(state_->image);
  const auto read = [this]() -> Result<Bytes> {
    const auto late = state_->freezer.tree().late_signals(*state_->image);
    return late.empty() ? Bytes() : encode(late);
  };
  return state_->freezer.trace(read).value_or(Bytes());
}

void Checkpointer::abandon() {
  state_->freezer.abandon();
}

void Checkpointer::thaw() {
  state_->freezer.thaw();
  state_->end_replay();
  state_->precopy.reset();
  state_->image.reset();
}

}  // namespace ferry::image

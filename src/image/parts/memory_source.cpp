#include "image/parts/memory_source.h"

#include <fcntl.h>

#include "base/catching.h"
#include "base/check.h"
#include "base/log.h"
#include "image/file_ids/guest_memory.h"
#include "image/memory/changed_pages.h"
#include "image/memory/guards.h"
#include "image/memory/lazily_freed.h"
#include "image/memory/pages.h"
#include "image/memory/sparse_blocks.h"
#include "image/parts/each_process.h"
#include "image/precopy/asynchronous_io.h"
#include "image/precopy/early_layout.h"
#include "image/precopy/pin_probe.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// For a smaller process, a pre-copy is not worth the time.
constexpr std::uint64_t precopy_bytes_min = 16 * mebibyte;

bool has_installed_guards(int pid) {
  const Result<RemoteMemory> memory = RemoteMemory::open(pid);
  const std::optional<GuestMemory> guest = memory ? GuestMemory::find(*memory) : std::nullopt;
  return guest && guest->usage().has_installed_guards != 0;
}

// Memory that several processes share is sent for the first one that maps it.
void send_shared_memory_once(std::vector<InspectedProcess>& processes) {
  std::set<std::tuple<FileIndex, std::uint64_t, std::uint64_t>> sent;
  for (InspectedProcess& process : processes) {
    for (Mapping& mapping : process.resources.layout.mappings) {
      if (!mapping.file || mapping.contents != Contents::all_pages) continue;
      const bool is_new = sent.emplace(*mapping.file, mapping.offset, mapping.range.size).second;
      if (is_new || process.member.is_main) continue;
      mapping.contents = Contents::none;
      mapping.bytes_sent_whole = mapping.used_bytes = 0;
      mapping.may_have_holes = false;
    }
  }
}

}  // namespace

// The buffers of an earlier replay remain if the rank could not be stopped at its end.
Result<> MemorySource::inspect(Inspection& found) {
  if (found.purpose == Purpose::forecast && !replay_ && !rank().process.replay_buffers.is_empty())
    rank().freezer.remove_replay_buffers();
  if (std::exchange(is_newly_stopped_, false)) FERRY_TRY(begin_freeze(found));
  FERRY_TRY(found.for_each([&](InspectedProcess& each) { return add_mappings(found, each); }));
  send_shared_memory_once(found.processes);
  // A replay inspects the stopped rank for its snapshot.
  if (found.purpose != Purpose::forecast || replay_ || rank().freezer.is_stopped()) return {};
  for (InspectedProcess& each : found.processes) reclaim_in_running(each);
  return {};
}

// If the process cannot be stopped now, the pages are booked as used.
void MemorySource::reclaim_in_running(InspectedProcess& process) {
  Layout& layout = process.resources.layout;
  const std::vector<Range> ranges = worth_reclaiming(layout);
  if (ranges.empty()) return;
  Freezer& freezer = rank().freezer;
  const Result<> reclaimed =
      freezer.stop_one(process.member.host_pid).and_then([&](Frozen* frozen) {
        return freezer.trace([&] { return reclaim(frozen->tracee(), ranges); });
      });
  freezer.thaw();
  if (!reclaimed)
    return log_info("pid {}: its freed pages stay: {}", process.member.host_pid,
                    reclaimed.error().message);
  for (Mapping& mapping : layout.mappings) {
    if (std::ranges::count(ranges, mapping.range.start, &Range::start) > 0)
      mapping.used_bytes -= std::min(mapping.used_bytes, mapping.lazily_freed_bytes);
  }
}

Result<> MemorySource::begin_freeze(Inspection& found) {
  if (chase_) check_.emplace(*chase_, precopy_->page_digests(), rank().main_pid);
  FERRY_TRY(rank().freezer.trace([this] {
    Tracee& main = rank().freezer.tree().main().tracee();
    return replay_ ? replay_->end_recording(main)
                   : unmap_replay_buffers(rank().process.replay_buffers, main);
  }));
  found.main_smaps = read_smaps_at_cursors();
  return {};
}

Result<> MemorySource::add_mappings(Inspection& found, InspectedProcess& process) {
  const int pid = process.member.host_pid;
  const auto ask = [&](const SmapsEntry& entry) { return claim(found, process.member, entry); };
  if (found.purpose == Purpose::glance) {
    const std::string maps = FERRY_TRY(read_proc(pid, "maps"));
    found.note(maps);
    return check_mapping_kinds(maps, ask);
  }
  const std::string smaps = process.member.is_main && found.main_smaps
                                ? std::move(*found.main_smaps)
                                : FERRY_TRY(read_proc(pid, "smaps"));
  if (process.member.is_main && found.purpose == Purpose::forecast) forecast_smaps_ = smaps;
  process.resources.layout =
      FERRY_TRY(inspect_mappings(pid, smaps, found.table, found.accepted, ask));
  return find_guards(pid, process.resources.layout, has_installed_guards(pid), found.accepted);
}

Result<Claim> MemorySource::claim(Inspection& found, const TreeMember& member,
                                  const SmapsEntry& entry) {
  Claim claimed = FERRY_TRY(rank().claim(found, member, entry));
  if (claimed.kind != Claim::Kind::none || found.purpose != Purpose::status) return claimed;
  const std::string path(entry.name);
  if (!rank().may_be_on_file_server(path)) return claimed;
  if (entry.shared()) {
    found.served_mappings.push_back({.path = path,
                                     .stamp = {entry.inode},
                                     .device = entry.device,
                                     .networked = true,
                                     .written = entry.has("mw")});
  }
  return Claim::leave_out();
}

Result<Needs> MemorySource::needs(const Inspection& found) {
  early_ = early_part_of(found.processes.front().resources.layout);
  MemoryNeeds memory{.topology = read_topology(rank().process.cpus)};
  std::uint64_t bytes = 0;
  std::uint64_t bytes_for_disk = 0;
  for (const auto& [member, resources] : found.processes) {
    const Protections protections = protections_in(resources.layout);
    memory.protections.guards |= protections.guards;
    memory.protections.seals |= protections.seals;
    bytes += memory_to_book(member.host_pid, resources.layout);
    for (const Mapping& mapping : resources.layout.mappings) {
      if (mapping.file && !found.files.files.at(*mapping.file).parts_on_disk.empty())
        bytes_for_disk += mapping.used_bytes;
    }
  }
  return Needs{encode(memory), bytes, bytes_for_disk};
}

Result<> MemorySource::try_dirty_tracking() {
  const Ranges memory = FERRY_TRY(anonymous_mappings(rank().main_pid));
  const DirtyTracker tracker = FERRY_TRY(track_writes(memory));
  for (const Range& mapping : memory) FERRY_TRY(tracker.protect(mapping));
  if (tracker.unwritten(memory).empty()) return fail("the kernel reports every page as dirty");
  return {};
}

Result<> MemorySource::send_ahead(Streams streams, PrecopyProgress& progress,
                                  Checkpointer::Tracking tracking) {
  FERRY_CHECK(!precopy_);
  ProbeMeeting meeting;
  FERRY_TRY(begin_precopy(tracking));
  if (!precopy_) return {};
  std::jthread marking = place_smaps_cursors();
  Stream& stream = *streams.front();
  FERRY_TRY(announce_precopy(stream, progress));
  while (precopy_->another_round_pays()) {
    if (precopy_->is_first_pass_next()) {
      if (marking.joinable()) marking.join();  // the probe splits the mappings that it looks for
      if (tracks_writes() && tracking == Checkpointer::Tracking::if_possible && !progress.cut_short)
        track_exactly(meeting);
      meeting.leave();
    }
    FERRY_TRY(send_memory_stage(stream, PrecopyRound{}));
    FERRY_TRY(precopy_->send_round(streams, progress));
    FERRY_TRY(receive_message<bool>(stream));
  }
  return {};
}

// The tracker protects no page. It serves only the cursors for smaps.
Result<> MemorySource::chase(Streams streams, PrecopyProgress& progress) {
  FERRY_CHECK(!precopy_);
  FERRY_TRY(begin_precopy(Checkpointer::Tracking::inexact));
  if (!precopy_) return {};
  const std::jthread marking = place_smaps_cursors();
  Stream& stream = *streams.front();
  FERRY_TRY(announce_precopy(stream, progress));
  chase_.emplace(*precopy_, stream.cpu_place().has_value());
  for (int round = 0; round < 2 && !progress.cut_short; ++round) {
    FERRY_TRY(send_memory_stage(stream, PrecopyRound{.is_chase = true}));
    FERRY_TRY(chase_->send_round(streams, progress));
    FERRY_TRY(receive_message<bool>(stream));
  }
  return {};
}

Result<> MemorySource::announce_precopy(Stream& stream, PrecopyProgress& progress) {
  progress.started = true;
  progress.dirty_tracking = tracks_writes();
  FERRY_TRY(send_memory_stage(stream, early_));
  return send_message(stream, classify_blocks(rank().main_pid, early_, precopy_->pages()));
}

Result<> MemorySource::start_twin(Streams streams, const TwinOptions& options,
                                  ReplayProgress& progress) {
  FERRY_CHECK(!replay_ && !rank().freezer.is_stopped());
  if (rank().process.gpu->has_cuda) return progress.set_failure("it uses a GPU"), Result<>();
  FERRY_TRY(send_memory_stage(*streams.front(),
                              ReplayRequest{precopy_ ? precopy_->exactly_tracked() : Ranges()}));
  progress.set_failure(FERRY_TRY(receive_message<std::string>(*streams.front())));
  if (!progress.failure().empty()) return {};
  replay_.emplace(rank(), FERRY_TRY(RemoteMemory::open(rank().main_pid)), options, progress);
  if (const Result<> taken = replay_->take_snapshot(precopy_, early_, forecast_smaps_); !taken) {
    progress.set_failure(taken.error().message);
    end_replay();
    return {};
  }
  PageDigests held = precopy_ ? std::move(precopy_->page_digests()) : PageDigests();
  return replay_->send_snapshot(streams, held);
}

Result<bool> MemorySource::forward_log() {
  if (replay_) FERRY_TRY(replay_->forward_log());
  return replay_.has_value();
}

Result<> MemorySource::quiesce() {
  is_newly_stopped_ = true;
  return replay_ ? replay_->await_next_call() : Result<>();
}

Result<bool> MemorySource::may_stop_here() {
  return logging_.may_stop(replay_ && replay_->is_writing_log());
}

Result<bool> MemorySource::reveal(const Inspection& found) {
  return rank().freezer.trace([&] { return rank().freezer.tree().map_all_shared_memory(found); });
}

Result<> MemorySource::capture(const Inspection& found) {
  return rank().for_each_frozen(
      found, [&](Frozen& frozen, const InspectedProcess& each, Image& image) -> Result<> {
        layout_of(image) = each.resources.layout;
        FERRY_TRY(reclaim(frozen.tracee(), worth_reclaiming(layout_of(image))));
        if (replay_ && each.member.is_main) replay_->hide_own_mappings(layout_of(image));
        return frozen.finish_layout(image, found.files);
      });
}

void MemorySource::on_captured() {
  if (!check_) return;
  Image& main = rank().image->processes.front();
  check_->start(still_mapped(early_, layout_of(main)), rank().freezer,
                rank().freezer.tree().process(main).tracee());
}

Result<Bytes> MemorySource::save(Streams streams, TreeImage& unsent) {
  held_ = replay_ ? FERRY_TRY(compare_with_twin(*streams.front()))
                  : take_precopied_memory(layout_of(unsent.processes.front()));
  return save_each(unsent, layout_of);
}

// The pages of one process after another, and last the list of those that went ahead in vain.
Result<> MemorySource::send(Streams streams) {
  const std::vector<Image>& processes = rank().image->processes;
  const Ranges given_up =
      FERRY_TRY(send_memory(processes.front(), std::exchange(held_, {}), streams));
  for (const Image& other : std::span(processes).subspan(1))
    FERRY_TRY(send_memory(other, {}, streams));
  check_.reset();
  return send_message(*streams.front(), given_up);
}

void MemorySource::resume() {
  end_replay();
  chase_.reset();
  precopy_.reset();
  is_newly_stopped_ = false;
}

void MemorySource::end_replay() {
  if (replay_) rank().freezer.remove_replay_buffers();
  replay_.reset();
}

Result<DirtyTracker> MemorySource::track_writes(const Ranges& pages) {
  // This takes the path of kernels before 6.7; no gain was measured. Off, since tracking spares
  // the freeze from reading clean memory. Set it to test that path, or if a
  // kernel's tracking is faulty. See journal/state-copy.md.
  if (std::getenv("FERRY_NO_WRITE_TRACKING") != nullptr)
    return fail("FERRY_NO_WRITE_TRACKING is set");
  Frozen& main = *FERRY_TRY(rank().freezer.stop_one(rank().main_pid));
  Result<DirtyTracker> tracker =
      rank().freezer.trace([&] { return DirtyTracker::start(main.tracee(), main.pidfd(), pages); });
  rank().freezer.thaw();
  return tracker;
}

Result<> MemorySource::begin_precopy(Checkpointer::Tracking tracking) {
  const int pid = rank().main_pid;
  // Before Linux 6.7 the search takes as long for unused address space as for memory.
  if (memory_to_book(pid, early_) < precopy_bytes_min) return {};
  const Fd pagemap = FERRY_TRY(open_file(proc_path(pid, "pagemap"), O_RDONLY));
  Ranges pages = FERRY_TRY(
      changed_pages(pagemap.get(), ranges_of(early_), Backing::anonymous, Doubtful::left_out));
  if (size_of(pages) < precopy_bytes_min) return {};
  std::optional<DirtyTracker> tracker;
  if (tracking != Checkpointer::Tracking::off) {
    auto started = track_writes(pages);
    if (started) tracker = std::move(*started);
    if (!started)
      log_info("pid {}: pre-copy without dirty tracking: {}", pid, started.error().message);
  }
  precopy_.emplace(FERRY_TRY(RemoteMemory::open(pid)), std::move(pages), std::move(tracker));
  return {};
}

void MemorySource::track_exactly(ProbeMeeting& meeting) {
  const Ranges pages = precopy_->protect_clean_pages();
  if (pages.empty()) return;
  meeting.join();
  precopy_->set_unpinned(probe_pins(pages));
}

Ranges MemorySource::probe_pins(const Ranges& pages) {
  Freezer& freezer = rank().freezer;
  const Instant began = Clock::now();
  const Result<Ranges> unpinned = freezer.stop().and_then([&]() -> Result<Ranges> {
    FERRY_TRY(check_no_asynchronous_io(rank().main_pid));
    return freezer.trace([&]() -> Result<Ranges> {
      Tracee& main = freezer.tree().main().tracee();
      if (main.pid() != rank().main_pid) return fail("its MPI program has ended");
      return find_unpinned(main, *rank().process.kept, pages);
    });
  });
  freezer.thaw();
  if (!unpinned) {
    log_info("pid {}: the freeze will read all its memory: {}", rank().main_pid,
             unpinned.error().message);
    return {};
  }
  log_info("pid {}: {} of {} MiB are not pinned; the probe stopped it for {:.0f} ms",
           rank().main_pid, size_of(*unpinned) / mebibyte, size_of(pages) / mebibyte,
           1e3 * to_seconds(Clock::now() - began));
  return *unpinned;
}

bool MemorySource::tracks_writes() const {
  return precopy_ && precopy_->tracker();
}

// Only the dirty tracker can split a page off, as the cursors need.
std::jthread MemorySource::place_smaps_cursors() {
  if (!tracks_writes()) return {};
  return std::jthread([this](const std::stop_token& stop) {
    std::ignore = catching([&] {
      smaps_cursors_ = SmapsCursors(rank().main_pid, precopy_->page_digests().pages(), stop);
      return Result<>();
    });
  });
}

std::optional<std::string> MemorySource::read_smaps_at_cursors() {
  if (!tracks_writes()) return std::nullopt;
  return smaps_cursors_.read_smaps(
      std::bind_front(&DirtyTracker::with_split_off, &*precopy_->tracker()));
}

// Ends the pre-copy's use of its digests.
HeldMemory MemorySource::take_precopied_memory(const Layout& layout) {
  if (!precopy_) return {};
  const Ranges kept = still_mapped(early_, layout);
  precopy_->page_digests().keep_only(kept);
  Ranges unchanged = intersection(precopy_->unchanged(), kept);
  log_unread(rank().main_pid, unchanged);
  if (check_) unchanged = check_->pages();
  return {std::move(unchanged), std::move(precopy_->page_digests())};
}

Result<HeldMemory> MemorySource::compare_with_twin(Stream& stream) {
  const Image& main = rank().image->processes.front();
  const Ranges unchanged = precopy_ ? precopy_->unchanged() : Ranges();
  return replay_->compare(
      stream, main.resources.layout, unchanged, [&](auto blocks, std::uint64_t seed) {
        return rank().freezer.trace([&] {
          return digest_inside(rank().freezer.tree().process(main).tracee(), blocks, seed);
        });
      });
}

// Returns the pages that the destination holds, and that the process no longer has.
Result<Ranges> MemorySource::send_memory(const Image& of, HeldMemory held, Streams streams) {
  const Layout& layout = of.resources.layout;
  FrozenReader reader(rank().freezer.tree().process(of).memory());
  PageSource source = FERRY_TRY(pages_of_frozen(reader, layout, held.settled));
  if (check_ && &of == &rank().image->processes.front()) source.late_pages = check_->changed();
  Ranges given_up = FERRY_TRY(send_pages(source, layout, held.digests, held.settled, streams));
  FERRY_TRY(send_message(*streams.front(), FERRY_TRY(reader.poisoned_pages())));
  return given_up;
}

}  // namespace ferry::image

#include "image/destination/twin_host.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "base/log.h"
#include "base/timeouts/file_systems.h"
#include "image/borrow.h"
#include "image/memory/changed_pages.h"
#include "image/memory/page_scan.h"
#include "image/precopy/early_layout.h"
#include "image/proc.h"
#include "image/replay/endless_wait.h"
#include "image/replay/twin_files.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

using replay::ControlCopy;
using replay::LogState;

// Every mapping is private, so that the twin's stores reach no file and no other process. A
// mapping whose file this host lacks starts as zeros.
Mapping private_form_of(Mapping mapping, bool has_file) {
  mapping.flags = MAP_PRIVATE | (mapping.flags & (MAP_NORESERVE | MAP_GROWSDOWN));
  mapping.file_writable = false;
  if (!has_file || mapping.contents == Contents::all_pages) mapping.file.reset();
  return mapping;
}

}  // namespace

TwinHost::TwinHost(Process::State& rank, RestoreTarget& target, Tracer& tracer, Snapshot snapshot,
                   FreeMemory free_memory)
    : rank_(rank),
      target_(target),
      tracer_(tracer),
      snapshot_(std::move(snapshot)),
      control_(target.memory(), snapshot_.control),
      memory_limit_(target.memory().pid(), snapshot_.image, std::move(free_memory)) {}

Result<> TwinHost::make_room() {
  const OpenMappedFile open = [this](FileIndex index, int) -> Result<Fd> {
    if (index >= snapshot_.files.size()) return fail("the snapshot names a file that it lacks");
    const File& file = snapshot_.files[index];
    if (const SoftwareCopy* const copy = rank_.software.likely_copy_of(file))
      return open_file(path_to(copy->contents.get()), O_RDONLY);
    const int pid = target_.memory().pid();
    if (file.kind == FileKind::claimed && is_software(file))
      return rank_.software.open(pid, FERRY_TRY(version_of(pid, file)), O_RDONLY);
    return open_mapped_file_for_twin(pid, file);
  };
  std::map<FileIndex, bool> has_file;
  Layout layout = snapshot_.image.resources.layout;
  for (Mapping& mapping : layout.mappings) {
    if (mapping.file && !has_file.contains(*mapping.file))
      has_file[*mapping.file] = open(*mapping.file, O_RDONLY).has_value();
    mapping = private_form_of(mapping, mapping.file && has_file[*mapping.file]);
  }
  const Ranges kept = target_.early_part_kept_in(snapshot_.image.resources.layout);
  return tracer_.run([&] { return target_.change_layout(layout, kept, {open}); });
}

// Nothing has run in the restore target, so it has no pin, and the tracking is exact.
Result<> TwinHost::track_writes(const Ranges& pages) {
  const Fd pidfd = FERRY_TRY(open_pidfd(target_.memory().pid()));
  DirtyTracker tracker = FERRY_TRY(
      tracer_.run([&] { return DirtyTracker::start(target_.tracee(), pidfd.get(), pages); }));
  for (const Range& span : bridging_gaps(pages)) FERRY_TRY(tracker.protect(span));
  tracker_ = std::move(tracker);
  return {};
}

Result<TwinStatus> TwinHost::start(const Ranges& tracked) {
  if (const Result<> tracks = tracked.empty() ? Result<>() : track_writes(tracked); !tracks)
    log_info("the freeze will read all of a twin's memory: {}", tracks.error().message);
  auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
  if (!control_.begin_log(replay::play, twin_log_bytes)) return status();
  const int pid = FERRY_TRY(tracer_.run(
      [&, socket = theirs.get()] { return target_.fork_twin(snapshot_.image, socket); }));
  host_mappings_ = FERRY_TRY(list_host_mappings(pid));
  twin_ =
      FERRY_TRY(Twin::start(pid, std::move(ours), std::move(snapshot_), rank_.cpus, memory_limit_));
  return status();
}

Result<TwinStatus> TwinHost::receive(Stream& stream, const LogChunk& chunk) {
  FERRY_TRY(append_to_log(stream, chunk.bytes));
  const bool is_open = control_.read().value_or(ControlCopy()).state == LogState::open;
  if (chunk.is_last && !std::exchange(log_is_closed_, true) && is_open)
    std::ignore = control_.write(&ControlCopy::state, LogState::closed);
  if (twin_ && chunk.gives_up) FERRY_TRY(twin_->stop());
  return status();
}

// The twin may have unmapped its log, which is its own failure and not the move's.
Result<> TwinHost::append_to_log(Stream& stream, std::uint64_t bytes) {
  if (bytes > twin_log_bytes) return fail("the source has sent {} bytes of log at once", bytes);
  for (const std::uint64_t end = log_head_ + bytes; log_head_ < end;) {
    const ByteView block = FERRY_TRY(receive_block(stream, buffer_));
    if (block.empty() || block.size() > end - log_head_)
      return fail("the log does not match its size");
    std::ignore =
        target_.memory().scatter(log_ranges(log_head_, block.size(), twin_log_bytes), block);
    log_head_ += block.size();
    std::ignore = control_.write(&ControlCopy::head, log_head_);
  }
  return {};
}

TwinStatus TwinHost::status() {
  // The source's kernel may have dropped a part of it.
  if (!twin_) return {0, true, "the snapshot is incomplete"};
  if (!twin_->has_ended() && twin_->hangs()) return {0, true, "it hung in a file system"};
  const bool has_ended = twin_->has_ended();
  const ControlCopy control = control_.read().value_or(ControlCopy());
  if (!has_ended && is_stuck(control.tail))
    return {control.tail, true, "it waited for a pipe or a socket", tracker_.has_value()};
  TwinStatus status{control.tail, has_ended, "", tracker_.has_value()};
  if (!has_ended || (control.state == LogState::played && log_is_closed_)) return status;
  status.failure = control.state == LogState::diverged
                       ? "it made another MPI call than the rank did"
                       : twin_->stop().value_or("");
  return status;
}

// Another thread may be playing the log while the main one waits.
bool TwinHost::is_stuck(std::uint64_t log_tail) {
  if (Clock::now() >= next_look_) {
    next_look_ = Clock::now() + timeouts::hang_look_interval;
    const bool waits =
        std::exchange(log_tail_, log_tail) == log_tail && waits_endlessly(twin_->pid());
    stuck_time_ = waits ? stuck_time_ + timeouts::hang_look_interval : Duration();
  }
  return stuck_time_ > timeouts::twin_hang;
}

// A mapping that could not move is the twin's own doing, and leaves nothing to keep.
Result<Layout> TwinHost::read_layout() const {
  const int pid = target_.memory().pid();
  std::set<Inode> replacements;
  FileTable files(pid, rank_.identity->scratch_path, replacements);
  const std::string smaps = FERRY_TRY(read_proc(pid, "smaps"));
  if (host_mappings_) FERRY_TRY(check_host_mappings(*host_mappings_, smaps));
  return early_part_of(inspect_mappings(pid, smaps, files, rank_.accepted).value_or(Layout()));
}

Result<Prediction> TwinHost::finish(const DigestRequest& request) {
  if (twin_) FERRY_TRY(twin_->stop());
  twin_.reset();
  Prediction prediction;
  if (tracker_) prediction.unchanged = tracker_->unwritten(request.unchanged);
  tracker_.reset();
  prediction.layout = FERRY_TRY(read_layout());
  const Ranges mapped = ranges_of(prediction.layout);
  const std::vector<Range> blocks = digest_blocks_of(intersection(request.pages, mapped));
  FERRY_TRY(tracer_.run([&] { return target_.take_over_from_twin(prediction.layout); }));
  prediction.digests =
      tracer_.run([&] { return digest_inside(target_.tracee(), blocks, request.seed); })
          .value_or(BlockDigests());
  const Fd pagemap = FERRY_TRY(open_file(proc_path(target_.memory().pid(), "pagemap"), O_RDONLY));
  prediction.resident = FERRY_TRY(changed_pages(pagemap.get(), mapped, Backing::anonymous));
  return prediction;
}

}  // namespace ferry::image

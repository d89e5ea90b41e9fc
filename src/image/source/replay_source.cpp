// From the snapshot to the start of the twin. replay_freeze.cpp has the rest.
#include "image/source/replay_source.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <thread>

#include "base/hang_watch.h"
#include "base/log.h"
#include "base/timeouts/image.h"
#include "image/memory/changed_pages.h"
#include "image/memory/future_locking.h"
#include "image/memory/pages.h"
#include "image/precopy/early_layout.h"
#include "image/precopy/smaps_cursors.h"
#include "image/proc.h"
#include "image/source/inspection.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

using replay::ControlCopy;

// For what the rank allocates before the snapshot, and for its pages outside plain memory.
constexpr std::uint64_t buffer_margin_bytes = 512 * mebibyte;

// Keeps the mapping from the process's children and core dumps.
Result<> map_buffer(Tracee& tracee, Range range) {
  Calls calls(tracee);
  calls.add("map a buffer for the replay", SYS_mmap, range.start, range.size,
            PROT_READ | PROT_WRITE,
            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0);
  for (const int advice : {MADV_HUGEPAGE, MADV_DONTFORK, MADV_DONTDUMP})
    calls.attempt(SYS_madvise, range.start, range.size, advice);
  FERRY_TRY(calls.run());
  return {};
}

}  // namespace

ReplaySource::ReplaySource(LeavingRank& leaving, RemoteMemory memory, TwinOptions options,
                           ReplayProgress& progress)
    : leaving_(leaving),
      rank_(leaving.process),
      memory_(std::move(memory)),
      options_(std::move(options)),
      control_(memory_, options_.control),
      progress_(progress),
      freezer_(leaving.freezer),
      log_range_{replay::pointer_table_address, replay::pointer_table_bytes + options_.log_bytes} {}

Result<> ReplaySource::while_stopped(const std::function<Result<>(Tracee&)>& work) {
  Frozen& main = *FERRY_TRY(freezer_.stop_one(memory_.pid()));
  Result<> outcome = freezer_.trace([&] { return work(main.tracee()); });
  freezer_.thaw();
  return outcome;
}

// The buffers would count against these limits, and could make the program's own allocation fail.
Result<> ReplaySource::check_limits() const {
  const Limits limits = FERRY_TRY(read_limits(memory_.pid()));
  if (limits[RLIMIT_AS].soft != RLIM_INFINITY || limits[RLIMIT_DATA].soft != RLIM_INFINITY)
    return fail("ulimit -v or -d limits its memory, and a snapshot would count against that");
  if (read_file("/proc/sys/vm/overcommit_memory").value_or("").starts_with('2'))
    return fail("vm.overcommit_memory is 2, and a snapshot would count against the node's limit");
  FERRY_TRY(control_.read());
  return {};
}

Result<> ReplaySource::take_snapshot(const std::optional<Precopy>& precopy, const Layout& early) {
  if (!rank_.group_memory->is_empty())
    return fail("other ranks may write to its shared window, which no log records");
  FERRY_TRY(check_limits());
  const Fd pagemap = FERRY_TRY(open_file(proc_path(memory_.pid(), "pagemap"), O_RDONLY));
  const Ranges mappings = FERRY_TRY(anonymous_mappings(memory_.pid()));
  const Ranges all = FERRY_TRY(changed_pages(pagemap.get(), mappings, Backing::anonymous));
  FERRY_TRY(while_stopped([&](Tracee& tracee) { return map_buffers(tracee, size_of(all)); }));
  const Ranges expected = precopy ? difference(all, precopy->seemingly_unchanged()) : all;
  const auto has_room = [this](std::uint64_t bytes) {
    if (!options_.has_spare_cpus) options_.rotate_cpu();
    return options_.has_memory(bytes);
  };
  FERRY_TRY(buffer_->allocate(memory_, size_of(expected), has_room));
  const Range log{replay::log_address, std::min(options_.expected_log_bytes, options_.log_bytes)};
  FERRY_TRY(allocate_ahead(memory_, log, has_room));
  early_smaps_ = read_proc(memory_.pid(), "smaps").value_or("");
  FERRY_TRY(park_outside_call());
  const Instant began = Clock::now();
  const Result<> captured = capture(precopy, early);
  freezer_.thaw();
  FERRY_TRY(captured);
  taken_at_ = Clock::now();
  log_info("pid {}: its snapshot of {} MiB stopped it for {:.0f} ms", memory_.pid(),
           size_of(pages_) / mebibyte, 1e3 * to_seconds(taken_at_ - began));
  return {};
}

Result<> ReplaySource::map_buffers(Tracee& tracee, std::uint64_t memory_bytes) {
  if (FERRY_TRY(locks_future_mappings(tracee)))
    return fail("it has called mlockall, so the kernel could not drop a snapshot to free memory");
  ReplayBuffers& mapped = rank_.replay_buffers;
  FERRY_TRY(unmap_replay_buffers(mapped, tracee));
  FERRY_TRY(map_buffer(tracee, log_range_));
  mapped = {memory_.pid(), options_.control, log_range_};
  const SnapshotBuffer buffer(2 * memory_bytes + buffer_margin_bytes);
  FERRY_TRY(map_buffer(tracee, buffer.range()));
  buffer_ = buffer;
  mapped.snapshot = buffer.range();
  return {};
}

// A twin cannot go on in the middle of the engine.
Result<> ReplaySource::park_outside_call() {
  FERRY_TRY(check_not_abandoned());
  FERRY_TRY(control_.write(&ControlCopy::requests, replay::park));
  for (const Instant until = Clock::now() + timeouts::call_end; Clock::now() < until;) {
    const ControlCopy control = FERRY_TRY(control_.read());
    if ((control.caller == 0 || control.parked != 0) && control.serving == 0) return {};
    std::this_thread::sleep_for(timeouts::park_poll_interval);
  }
  return fail("it stays inside one call of ferry's library");
}

// Reading smaps takes as long as the copy. A flag that has changed since can only mislead the twin.
std::optional<std::string> ReplaySource::take_early_smaps() {
  std::string smaps = std::exchange(early_smaps_, {});
  if (lists_the_same(smaps, read_proc(memory_.pid(), "maps").value_or(""))) return smaps;
  return std::nullopt;
}

Result<> ReplaySource::capture(const std::optional<Precopy>& precopy, const Layout& early) {
  Frozen& frozen = *FERRY_TRY(freezer_.stop_one(memory_.pid()));
  const TreeMembers members = FERRY_TRY(rank_.list_tree());
  InspectionRequest request = leaving_.request(Purpose::forecast);
  request.main_smaps = take_early_smaps();
  Inspection found = FERRY_TRY(leaving_.inspect(members, std::move(request)));
  return freezer_.trace([&] { return copy_state(frozen, std::move(found), precopy, early); });
}

Result<> ReplaySource::copy_state(Frozen& frozen, Inspection found,
                                  const std::optional<Precopy>& precopy, const Layout& early) {
  Image& image = snapshot_.image = FERRY_TRY(frozen.capture(found.table));
  image.resources = std::move(found.processes.front().resources);
  Layout& layout = image.resources.layout;
  std::erase_if(layout.mappings, [&](const Mapping& mapping) {
    return buffer_->range().contains(mapping.range.start);
  });
  FERRY_TRY(frozen.finish_layout(image, found.files));
  snapshot_.files = std::move(found.files.files);
  snapshot_.control = options_.control;
  kept_ = still_mapped(early, layout);
  if (precopy) settled_ = intersection(precopy->seemingly_unchanged(), kept_);
  pages_ = difference(FERRY_TRY(find_pages(memory_.pid(), layout, settled_)), {log_range_});
  FERRY_TRY(buffer_->fill(frozen.tracee(), layout, pages_, options_.has_memory));
  options_.on_step(ReplayStep::snapshot);
  return control_.begin_log(replay::record, options_.log_bytes);
}

Result<> ReplaySource::send_snapshot(Streams streams, PageDigests& page_digests) {
  Stream& stream = *streams.front();
  const Layout& layout = snapshot_.image.resources.layout;
  page_digests.keep_only(kept_);
  FERRY_TRY(send_memory_stage(stream, snapshot_));
  const PageSource source{
      .pages = std::move(pages_),
      .pid = memory_.pid(),
      .read = [&](PageSender& sender,
                  const Ranges& batch) { return buffer_->read(sender, memory_, batch); },
      .compression = options_.has_spare_cpus ? PageSender::Compression::while_it_pays
                                             : PageSender::Compression::never};
  const Ranges given_up = FERRY_TRY(send_pages(source, layout, page_digests, settled_, streams));
  options_.on_step(ReplayStep::twin_start);
  FERRY_TRY(send_message(stream, given_up));
  FERRY_TRY(
      log_.emplace(memory_, options_.control, options_.log_bytes, stream, taken_at_).await_start());
  progress_.lag = Clock::now() - taken_at_;
  progress_.has_started = true;
  snapshot_ = {};
  std::ignore =
      while_stopped([&](Tracee& tracee) { return unmap_snapshot(rank_.replay_buffers, tracee); });
  return {};
}

}  // namespace ferry::image

// From the snapshot to the start of the twin. replay_freeze.cpp has the rest.
#include "image/source/replay_source.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <future>
#include <thread>

#include "base/hang_watch.h"
#include "base/log.h"
#include "base/timeouts/image.h"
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
      log_range_{replay::pointer_table_address,
                 replay::pointer_table_bytes + std::max(options_.log_bytes, twin_log_bytes)} {}

// The log would count against these limits, and could make the program's own allocation fail.
Result<> ReplaySource::check_limits() const {
  const Limits limits = FERRY_TRY(read_limits(memory_.pid()));
  if (limits[RLIMIT_AS].soft != RLIM_INFINITY || limits[RLIMIT_DATA].soft != RLIM_INFINITY)
    return fail("ulimit -v or -d limits its memory, and a log would count against that");
  if (read_file("/proc/sys/vm/overcommit_memory").value_or("").starts_with('2'))
    return fail("vm.overcommit_memory is 2, and a snapshot would count against the node's limit");
  FERRY_TRY(control_.read());
  return {};
}

Result<> ReplaySource::take_snapshot(const std::optional<Precopy>& precopy, const Layout& early,
                                     std::string early_smaps) {
  early_smaps_ = std::move(early_smaps);
  if (!rank_.group_memory->is_empty())
    return fail("other ranks may write to its shared window, which no log records");
  FERRY_TRY(check_limits());
  const std::uint64_t room = std::min(options_.buffer_bytes, options_.spare_memory());
  if (room == 0) return fail("memory ran short at the source");
  const std::uint64_t expected = options_.expected_bytes;
  buffer_ = options_.buffers->take();
  FERRY_TRY(buffer_->reset(std::min(room, 2 * expected + buffer_margin_bytes), expected));
  FERRY_TRY(park_outside_call());
  stopped_at_ = Clock::now();
  const Result<> captured = capture(precopy, early);
  if (!captured) freezer_.thaw();
  if (captured && unbuffered_.empty()) let_run();
  return captured;
}

void ReplaySource::let_run() {
  freezer_.thaw();
  taken_at_ = Clock::now();
  options_.on_running();
  log_info("pid {}: its snapshot of {} MiB stopped it for {:.0f} ms, with a buffer of {} MiB",
           memory_.pid(), (size_of(buffered_) + size_of(unbuffered_)) / mebibyte,
           1e3 * to_seconds(taken_at_ - stopped_at_), size_of(buffered_) / mebibyte);
}

// Keeps the log from the process's children and core dumps.
Result<> ReplaySource::map_log(Tracee& tracee) {
  Layout& layout = snapshot_.image.resources.layout;
  if (layout.locks_future_mappings)
    return fail("it has called mlockall, so its log would count as locked memory");
  hide_own_mappings(layout);
  FERRY_TRY(unmap_replay_buffers(rank_.replay_buffers, tracee));
  const auto [start, size] = log_range_;
  const Mapping log{.range = log_range_,
                    .protection = PROT_READ | PROT_WRITE,
                    .flags = MAP_PRIVATE | MAP_NORESERVE,
                    .contents = Contents::changed_pages};
  Calls calls(tracee);
  calls.add("map a buffer for the replay", SYS_mmap, start, size, log.protection,
            log.flags | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  for (const int advice : {MADV_NOHUGEPAGE, MADV_DONTFORK, MADV_DONTDUMP})
    calls.attempt(SYS_madvise, start, size, advice);
  FERRY_TRY(calls.run());
  rank_.replay_buffers = {memory_.pid(), options_.control, log_range_};
  const auto start_of = [](const Mapping& mapping) { return mapping.range.start; };
  layout.mappings.insert(std::ranges::lower_bound(layout.mappings, start, {}, start_of), log);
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

// Listing the process's pages takes about as long as copying them. So the copy begins at once, with
// the pages that the pre-copy has left.
Result<> ReplaySource::capture(const std::optional<Precopy>& precopy, const Layout& early) {
  Frozen& frozen = *FERRY_TRY(freezer_.stop_one(memory_.pid()));
  const Ranges unchanged = precopy ? precopy->seemingly_unchanged() : Ranges();
  const Ranges likely = intersection(difference(precopy ? precopy->pages() : Ranges(), unchanged),
                                     FERRY_TRY(anonymous_mappings(memory_.pid())));
  std::future<void> copied = std::async(std::launch::async, [&] { buffer_->add(memory_, likely); });
  FERRY_TRY(capture_image(frozen));
  const Layout& layout = snapshot_.image.resources.layout;
  kept_ = still_mapped(early, layout);
  pages_ = difference(FERRY_TRY(find_pages(memory_.pid(), layout, {})), {log_range_});
  const Ranges changed = difference(pages_, intersection(unchanged, kept_));
  copied.get();
  buffer_->add(memory_, difference(changed, buffer_->pages()));
  buffered_ = intersection(changed, buffer_->pages());
  unbuffered_ = difference(changed, buffered_);
  options_.on_step(ReplayStep::snapshot);
  return freezer_.trace([this] { return control_.begin_log(replay::record, options_.log_bytes); });
}

// Reading smaps takes longer than the copy. A flag that has changed since can only mislead the
// twin.
Result<> ReplaySource::capture_image(Frozen& frozen) {
  const TreeMembers members = FERRY_TRY(rank_.list_tree());
  InspectionRequest request = leaving_.request(Purpose::forecast);
  if (lists_the_same(early_smaps_, read_proc(memory_.pid(), "maps").value_or("")))
    request.main_smaps = std::move(early_smaps_);
  Inspection found = FERRY_TRY(leaving_.inspect(members, std::move(request)));
  return freezer_.trace([&]() -> Result<> {
    Image& image = snapshot_.image = FERRY_TRY(frozen.capture(found.table));
    image.resources = std::move(found.processes.front().resources);
    FERRY_TRY(frozen.finish_layout(image, found.files));
    snapshot_.files = std::move(found.files.files);
    snapshot_.control = options_.control;
    return map_log(frozen.tracee());
  });
}

Result<> ReplaySource::send_unbuffered(Streams streams, PageDigests& page_digests) {
  log_info("pid {}: it stays stopped for {} MiB that do not fit into its buffer", memory_.pid(),
           size_of(unbuffered_) / mebibyte);
  const Layout& layout = snapshot_.image.resources.layout;
  FrozenReader reader(memory_);
  const PageSource source{unbuffered_, memory_.pid(),
                          std::bind_front(&FrozenReader::read, &reader)};
  FERRY_TRY(send_pages(source, layout, page_digests, difference(pages_, unbuffered_), streams));
  unreadable_ = reader.unreadable_pages();
  let_run();
  return {};
}

Result<> ReplaySource::send_snapshot(Streams streams, PageDigests& page_digests) {
  Stream& stream = *streams.front();
  page_digests.keep_only(kept_);
  snapshot_.has_two_parts = !unbuffered_.empty();
  FERRY_TRY(send_memory_stage(stream, snapshot_));
  if (snapshot_.has_two_parts) FERRY_TRY(send_unbuffered(streams, page_digests));
  const PageSource source{.pages = buffered_,
                          .pid = memory_.pid(),
                          .read = [&](PageSender&, const Ranges& batch) -> Result<ByteView> {
                            thread_local Bytes scratch;
                            return buffer_->read(batch, scratch);
                          },
                          .compression = options_.has_spare_cpus
                                             ? PageSender::Compression::while_it_pays
                                             : PageSender::Compression::never};
  const Ranges given_up =
      FERRY_TRY(send_pages(source, snapshot_.image.resources.layout, page_digests,
                           difference(pages_, buffered_), streams));
  options_.buffers->give_back(std::move(buffer_));
  options_.on_step(ReplayStep::twin_start);
  FERRY_TRY(send_message(stream, given_up));
  FERRY_TRY(
      log_.emplace(memory_, options_.control, options_.log_bytes, stream, taken_at_).await_start());
  progress_.lag = Clock::now() - taken_at_;
  progress_.has_started = true;
  snapshot_ = {};
  cpu_place_ = stream.cpu_place();
  return {};
}

}  // namespace ferry::image

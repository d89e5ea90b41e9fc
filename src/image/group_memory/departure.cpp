#include "image/group_memory/departure.h"

#include <unistd.h>

#include "image/precopy/precopy.h"
#include "image/sections.h"

namespace ferry::image {
namespace {

// A smaller memory is sent in less time than it takes to find its clean pages.
constexpr std::uint64_t precopy_bytes_min = 16 * mebibyte;

// To read a hole through a descriptor allocates nothing, but takes time.
Result<Ranges> used_pages_of(const GroupMemory& memory) {
  const Fd file = FERRY_TRY(memory.open());
  Ranges pages;
  for (off_t start = 0, end = 0; (start = lseek(file.get(), end, SEEK_DATA)) >= 0;) {
    end = lseek(file.get(), start, SEEK_HOLE);
    if (end < 0) break;
    append(pages, {static_cast<Address>(start), static_cast<std::uint64_t>(end - start)});
  }
  if (errno != ENXIO) return fail_errno("cannot list the pages of a shared window");
  return pages;
}

Result<RemoteMemory> contents_of(const GroupMemory& memory) {
  return memory.open().map(RemoteMemory::of_file);
}

}  // namespace

// Placement keeps holders together, so this fails only for a window that was made during the move.
Result<> check_no_holder_stays(std::span<const std::shared_ptr<GroupMemoryHoldings>> leaving) {
  std::map<GroupMemoryPtr, std::size_t> leaving_holders;
  for (const auto& holdings : leaving) {
    for (const GroupMemoryPtr& memory : holdings->list()) ++leaving_holders[memory];
  }
  for (const auto& [memory, count] : leaving_holders) {
    if (count < memory->holder_count())
      return fail_transient(
          "it now shares memory from MPI_Win_allocate_shared with a rank that stays");
  }
  return {};
}

// One thread at a time has a pass, since the pre-copy of every holder ends before the freeze.
struct GroupMemoryDeparture::Copy {
  std::atomic<bool> has_precopy = false;
  std::atomic<bool> has_last_pass = false;
  std::uint32_t passes = 0;
  PageDigests sent;
};

GroupMemoryDeparture::GroupMemoryDeparture() = default;
GroupMemoryDeparture::~GroupMemoryDeparture() = default;

GroupMemoryDeparture::Copy& GroupMemoryDeparture::copy_of(const GroupMemory& memory) {
  const std::scoped_lock lock(mutex_);
  std::unique_ptr<Copy>& copy = copies_[memory.id()];
  if (!copy) copy = std::make_unique<Copy>();
  return *copy;
}

GroupMemoryState GroupMemoryDeparture::describe(const GroupMemory& memory, bool begins_pass) {
  GroupMemoryState state{memory.id(), id_, memory.bytes(), memory.used_bytes()};
  if (begins_pass) state.pass = copy_of(memory).passes++;
  return state;
}

// The kernel tracks writes for each process, and not for each page. So this goes by contents alone.
Result<> GroupMemoryDeparture::send_ahead(const GroupMemory& memory, Streams streams,
                                          PrecopyProgress& progress) {
  if (progress.cut_short || memory.used_bytes() < precopy_bytes_min) return {};
  progress.started = true;
  if (copy_of(memory).has_precopy.exchange(true)) return {};
  const std::uint64_t other_unsent_bytes = progress.unsent_bytes;
  Ranges pages = FERRY_TRY(used_pages_of(memory));
  Precopy precopy(FERRY_TRY(contents_of(memory)), std::move(pages), std::nullopt);
  while (precopy.another_round_pays()) {
    FERRY_TRY(send_section(*streams.front(), group_memory_part_name, describe(memory, true)));
    FERRY_TRY(precopy.send_round(streams, progress));
    FERRY_TRY(receive_message<bool>(*streams.front()));
  }
  progress.unsent_bytes += other_unsent_bytes;
  copy_of(memory).sent = std::move(precopy.page_digests());
  return {};
}

GroupMemoryState GroupMemoryDeparture::describe_frozen(const GroupMemory& memory) {
  return describe(memory, !copy_of(memory).has_last_pass.exchange(true));
}

// A page that has become a hole since it was sent is sent again, as zeros.
Result<> GroupMemoryDeparture::send_rest(const GroupMemory& memory, Streams streams) {
  PageDigests& sent = copy_of(memory).sent;
  const RemoteMemory contents = FERRY_TRY(contents_of(memory));
  const Ranges all{{0, memory.bytes()}};
  const Ranges holes = difference(all, FERRY_TRY(used_pages_of(memory)));
  const std::vector<Ranges> batches =
      cut_into_batches(difference(all, difference(holes, sent.pages())), block_bytes_max);
  const auto send = [&](PageSender& sender, std::size_t index) -> Result<> {
    FERRY_TRY(sender.read(contents, batches[index]));
    return sender.send(batches[index], [&](Address page, ByteView bytes) {
      return sent.update(page, bytes, true);
    });
  };
  return send_batches(streams, PageSender::Compression::while_it_pays, batches.size(), send);
}

}  // namespace ferry::image

#include "link/inbox.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/random.h"

namespace ferry::link {

Result<> Inbox::size(int memory) {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const auto bytes = std::min<rlim_t>(limit.rlim_cur, header_bytes + blocks_max * block_bytes);
  const std::uint64_t id = random_number();
  if (ftruncate(memory, static_cast<off_t>(bytes)) != 0 || pwrite(memory, &id, sizeof id, 0) < 0)
    return fail_errno("cannot size an inbox");
  return {};
}

Result<std::shared_ptr<Inbox>> Inbox::map(int memory) {
  SharedMemory mapped = FERRY_TRY(SharedMemory::map(memory));
  const std::size_t bytes = mapped.bytes().size();
  if (bytes < header_bytes || bytes > header_bytes + blocks_max * block_bytes)
    return fail("{} bytes do not make an inbox", bytes);
  return std::make_shared<Inbox>(std::move(mapped));
}

Inbox::Inbox(SharedMemory memory)
    : memory_(std::move(memory)),
      header_(*reinterpret_cast<Header*>(memory_.bytes().data())),
      block_count_(
          static_cast<std::uint32_t>((memory_.bytes().size() - header_bytes) / block_bytes)) {}

bool Inbox::is_in(int memory) const {
  std::uint64_t id = 0;
  return pread(memory, &id, sizeof id, 0) == sizeof id && id == header_.id;
}

std::optional<Inbox::Block> Inbox::take_block(Block first) {
  for (std::uint32_t step = 0; step < block_count_; ++step) {
    const Block block = (first + step) % block_count_;
    std::atomic<bool>& is_taken = header_.blocks[block].is_taken;
    if (is_taken.load(std::memory_order_relaxed) || is_taken.exchange(true)) continue;
    __builtin_prefetch(&header_.blocks[(block + 1) % block_count_], 1);
    return block;
  }
  return std::nullopt;
}

}  // namespace ferry::link

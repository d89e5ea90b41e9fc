// What all links to one rank from within its node share: blocks for the bytes that do not fit their
// small rings, and bells for the links that the rank no longer polls (journal/inboxes.md).
//
// The blocks belong to the reader, so a slow reader uses up only its own. Nothing is locked, so a
// writer that is stopped or killed keeps one block at most from the others.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <memory>
#include <optional>

#include "link/shared_memory.h"

namespace ferry::link {

constexpr std::size_t line_bytes = 64;

class Inbox {
 public:
  // Short enough that the reader copies one block out while the writer copies the next in.
  static constexpr std::size_t block_bytes = 16 * kibibyte;
  static constexpr std::uint32_t blocks_max = 32;
  static constexpr std::uint32_t bell_count = 512;
  using Block = std::uint32_t;

  // Gives an empty memfd as many blocks as `ulimit -f` allows.
  static Result<> size(int memory);
  static Result<std::shared_ptr<Inbox>> map(int memory);
  explicit Inbox(SharedMemory memory);

  bool is_in(int memory) const;
  bool has(Block block) const { return block < block_count_; }
  MutableByteView bytes_of(Block block) const {
    return memory_.bytes().subspan(header_bytes + block * block_bytes, block_bytes);
  }
  void give_back(Block block) {
    header_.blocks[block].is_taken.store(false, std::memory_order_release);
  }

  // ---- For writers.

  // Looks at `first` and then at the blocks after it.
  std::optional<Block> take_block(Block first);

  // Calls `wake` if the reader sleeps. That returns whether it has sent a signal.
  template <class Wake>
  void ring(std::uint32_t bell, Wake wake) {
    header_.bells[bell % bell_count / 64].fetch_or(std::uint64_t{1} << bell % 64);
    // The signal comes first: this writer may be stopped in between, and the next must then send
    // one.
    std::uint64_t sleep = header_.sleep.load();
    if (sleep != 0 && wake()) header_.sleep.compare_exchange_strong(sleep, 0);
  }

  // ---- For the reader.

  // Calls `answer` with the number of each bell that has rung since the last call.
  template <class Answer>
  void answer_bells(Answer answer) {
    if (!has_rung()) return;
    for (std::uint32_t word = 0; word < header_.bells.size(); ++word) {
      if (header_.bells[word].load() == 0) continue;
      for (std::uint64_t bits = header_.bells[word].exchange(0); bits != 0; bits &= bits - 1)
        answer(word * 64 + static_cast<std::uint32_t>(std::countr_zero(bits)));
    }
  }

  // From now on a bell sends a signal. Returns false if one has rung already.
  bool prepare_sleep() {
    header_.sleep = ++sleeps_;
    return !has_rung();
  }

 private:
  // Two lines apart, because processors fetch lines in pairs.
  struct Header {
    struct alignas(line_bytes) BlockState {
      std::atomic<bool> is_taken;
    };
    std::uint64_t id;  // random
    alignas(2 * line_bytes) std::array<std::atomic<std::uint64_t>, bell_count / 64> bells;
    alignas(2 * line_bytes) std::atomic<std::uint64_t> sleep;  // its number; 0 once signalled
    alignas(2 * line_bytes) std::array<BlockState, blocks_max> blocks;
  };
  static constexpr std::size_t header_bytes = 4 * kibibyte;
  static_assert(sizeof(Header) <= header_bytes);

  bool has_rung() const {
    std::uint64_t any = 0;
    for (const auto& word : header_.bells) any |= word.load();
    return any != 0;
  }

  SharedMemory memory_;
  Header& header_;
  std::uint32_t block_count_;
  std::uint64_t sleeps_ = 0;
};

}  // namespace ferry::link

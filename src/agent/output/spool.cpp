#include "agent/output/spool.h"

#include <algorithm>

#include "base/codec.h"

namespace ferry::agent {
namespace {

constexpr std::size_t spool_block_bytes = 16 * kibibyte;

}  // namespace

void Spool::append(ByteView bytes) {
  size_ += bytes.size();
  while (!bytes.empty()) {
    if (blocks_.empty() || blocks_.back().is_shared ||
        blocks_.back().bytes->size() == spool_block_bytes) {
      blocks_.push_back({std::make_shared<Bytes>()});
      blocks_.back().bytes->reserve(spool_block_bytes);
    }
    Bytes& last = *blocks_.back().bytes;
    const ByteView part = bytes.first(std::min(bytes.size(), spool_block_bytes - last.size()));
    last.insert(last.end(), part.begin(), part.end());
    bytes = bytes.subspan(part.size());
  }
}

void Spool::share(Spool& other) {
  for (Block& block : other.blocks_) {
    block.is_shared = true;
    blocks_.push_back(block);
  }
  size_ += other.size_;
}

Bytes Spool::take(std::size_t bytes_max) {
  Bytes taken;
  taken.reserve(std::min(bytes_max, size_));
  while (taken.size() < bytes_max && !empty()) {
    const ByteView first = blocks_.front().view();
    const ByteView part = first.first(std::min(first.size(), bytes_max - taken.size()));
    taken.insert(taken.end(), part.begin(), part.end());
    drop(part.size());
  }
  return taken;
}

void Spool::drop(std::size_t bytes_max) {
  while (bytes_max > 0 && !empty()) {
    Block& first = blocks_.front();
    const std::size_t count = std::min(bytes_max, first.view().size());
    first.start += count;
    size_ -= count;
    bytes_max -= count;
    if (first.view().empty()) blocks_.pop_front();
  }
}

Result<> Spool::write_to(Stream& stream) const {
  FERRY_TRY(stream.write(encode(std::uint64_t{size_})));
  for (const Block& block : blocks_) FERRY_TRY(stream.write(block.view()));
  return {};
}

Result<> Spool::read_from(Stream& stream, std::uint64_t bytes_max) {
  Bytes part(sizeof(std::uint64_t));
  FERRY_TRY(stream.read(part));
  std::uint64_t left = FERRY_TRY(decode<std::uint64_t>(part));
  if (left > bytes_max) return fail("{} bytes of held output are too many", left);
  for (; left > 0; left -= part.size()) {
    part.resize(std::min<std::uint64_t>(left, spool_block_bytes));
    FERRY_TRY(stream.read(part));
    append(part);
  }
  return {};
}

}  // namespace ferry::agent

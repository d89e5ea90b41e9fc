#include "image/local/table_room.h"

#include "image/local/blocks.h"

namespace ferry::image::local {
namespace {

// By all passes under way in this agent. Joined groups that leave at once have one each.
std::atomic<std::uint64_t>& booked_bytes() {
  static std::atomic<std::uint64_t> bytes = 0;
  return bytes;
}

// Each block with data has a digest as it was sent, and one as it is now.
std::uint64_t digest_bytes_of(const Status& file) {
  constexpr std::uint64_t bytes_per_block = 160;
  constexpr std::uint64_t smallest_extent_bytes = 4 * kibibyte;
  return bytes_per_block * std::min<std::uint64_t>(file.size / block_bytes,
                                                   file.allocated_bytes / smallest_extent_bytes);
}

}  // namespace

TableRoom::TableRoom(std::function<std::uint64_t()> free_memory, Pass pass)
    : free_memory_(std::move(free_memory)), pass_(pass) {}

TableRoom::~TableRoom() {
  if (pass_ != Pass::trial) booked_bytes() -= bytes_;
}

Result<> TableRoom::add(const Status& file, std::size_t path_bytes, const std::string& root) {
  constexpr std::uint64_t copies_of_a_path = 4;
  const std::uint64_t bytes =
      table_bytes_per_file + copies_of_a_path * path_bytes + digest_bytes_of(file);
  ++files_;
  return book(bytes, root);
}

Result<> TableRoom::add_ledger(const Ledger& ledger, const std::string& root) {
  constexpr std::uint64_t copies_of_a_line = 4;
  const auto is_gone = [](const Ledger::Line& line) { return line.count % 2 == 0; };
  return book(
      std::ranges::count_if(ledger.lines(), is_gone) * copies_of_a_line * sizeof(Ledger::Line),
      root);
}

Result<> TableRoom::book(std::uint64_t bytes, const std::string& root) {
  const std::uint64_t own = bytes_ += bytes;
  return check(pass_ == Pass::trial ? own : booked_bytes() += bytes, root);
}

Result<> TableRoom::check_listing(std::size_t names, const std::string& root) {
  constexpr std::uint64_t bytes_per_name = 512;  // enough for a listing on each thread
  return check(names * bytes_per_name, root);
}

Result<> TableRoom::check(std::uint64_t bytes, const std::string& root) {
  if (bytes <= small_table_bytes || !free_memory_) return {};
  std::call_once(measured_, [this] { free_bytes_ = free_memory_(); });
  if (bytes <= (pass_ == Pass::later ? free_bytes_ : free_bytes_ / 2)) return {};
  return fail(
      "its node has {} MiB of memory free, too little for a list of its local files, which ran out "
      "of room in {} after {} of them; raise the limit, or leave some out with --same-everywhere",
      free_bytes_ / mebibyte, root, files_.load());
}

}  // namespace ferry::image::local

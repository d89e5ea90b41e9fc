// A move keeps tables of all the files that travel, in the memory of agents that share their limit
// with the job. So each file is counted before it is listed, and too many refuse the move.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "image/local/status.h"

namespace ferry::image::local {

// Tables up to this size are no more than an agent's other buffers, and are not held against a
// limit.
constexpr std::uint64_t small_table_bytes = 4 * mebibyte;

// What one file takes at either end, without its path and the digests of its blocks.
constexpr std::uint64_t table_bytes_per_file = 1280;

// The source's room for one pass over all roots. Any thread may use it.
class TableRoom {
 public:
  // A first pass, and the trial of one, leave as much again for the later passes.
  enum class Pass : std::uint8_t { trial, first, later };

  TableRoom(std::function<std::uint64_t()> free_memory, Pass pass);  // no limit without a gauge
  TableRoom(const TableRoom&) = delete;
  ~TableRoom();

  Result<> add(const Status& file, std::size_t path_bytes, const std::string& root);

  // For the lines of versions that are gone. A file's own line is part of table_bytes_per_file.
  Result<> add_ledger(const Ledger& ledger, const std::string& root);
  // For the bare names of a directory that is being listed.
  Result<> check_listing(std::size_t names, const std::string& root);

 private:
  Result<> book(std::uint64_t bytes, const std::string& root);
  Result<> check(std::uint64_t bytes, const std::string& root);

  std::function<std::uint64_t()> free_memory_;
  Pass pass_;
  std::atomic<std::uint64_t> files_ = 0;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::once_flag measured_;
  std::uint64_t free_bytes_ = 0;
};

}  // namespace ferry::image::local

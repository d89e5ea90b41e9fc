// PMI's key-value store and barrier. They run between the ranks, over a tree, on the same channels
// as the program's messages. No agent takes part, so a move is nothing to them.
#pragma once

#include <mutex>

#include "rank/pmi/table.h"

namespace ferry::rank::pmi {

class Store {
 public:
  static Store& instance();

  void put(std::string key, std::string value);

  // Returns when every rank has called it. Each then holds all that any had put.
  void barrier();

  // Never waits and never sends.
  std::optional<std::string> get(std::string_view key) const;

 private:
  mutable std::mutex mutex_;
  std::vector<Entry> unpublished_;
  std::vector<Table> published_;  // the oldest first
};

}  // namespace ferry::rank::pmi

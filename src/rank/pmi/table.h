// The keys and values that one barrier published. Every rank keeps a copy, so it must be small:
// ranks publish nearly the same text, and each entry is stored as its difference from the last.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace ferry::rank::pmi {

struct Entry {
  std::string key;
  std::string value;
  bool operator==(const Entry&) const = default;
};

struct Table {
  // Sorted by key. Each block starts afresh, so a lookup expands only one.
  std::vector<std::string> blocks;
};

// Of entries with one key, the last is kept. Keys and values hold no null character.
Table make_table(const std::vector<Entry>& entries);
Result<Table> decode_table(ByteView bytes);

std::vector<Entry> entries_of(const Table& table);
std::optional<std::string> find(const Table& table, std::string_view key);

}  // namespace ferry::rank::pmi

// ext4 lists a directory in the order of a hash that differs from disk to disk. So a destination
// records the order that the ranks know, and the preloaded library sorts each listing by that.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <unordered_map>

#include "image/files/file_id.h"
#include "image/files/notes.h"

namespace ferry::image {

// Beside the notes, so it moves with them. It has ListedNames, sorted by their directories alone.
constexpr const char* listing_order_path = "/var/local/ferry-written/listing.order";

struct ListedName {
  std::uint64_t directory = 0;  // the hash_of() its virtual id
  std::uint64_t name = 0;       // its note_hash()
};

// Sorts items into the order of `known`, which is of one directory. Other names follow, as they
// are.
template <class Item, class HashOfName>
void sort_as_known(std::span<Item> items, std::span<const ListedName> known, HashOfName name_of) {
  std::unordered_map<std::uint64_t, std::size_t> positions;
  for (const ListedName& each : known) positions.emplace(each.name, positions.size());
  std::ranges::stable_sort(items, {}, [&](const Item& item) {
    const auto found = positions.find(name_of(item));
    return found != positions.end() ? found->second : SIZE_MAX;
  });
}

}  // namespace ferry::image

#include "image/precopy/early_layout.h"

#include <sys/mman.h>

#include <algorithm>
#include <functional>

#include "image/memory/joinable.h"

namespace ferry::image {
namespace {

bool is_plain(const Mapping& mapping) {
  return !mapping.file && mapping.contents == Contents::changed_pages &&
         (mapping.flags & ~MAP_NORESERVE) == MAP_PRIVATE &&
         mapping.protection == (PROT_READ | PROT_WRITE);
}

// The part comes from only one early mapping. The kernel cannot merge two mappings that both have
// pages, and the process may later mremap the whole.
Range largest_part_in(const Layout& early, const Mapping& mapping) {
  Range largest;
  const auto end_of = [](const Mapping& it) { return it.range.end(); };
  for (auto old = std::ranges::upper_bound(early.mappings, mapping.range.start, {}, end_of);
       old != early.mappings.end() && old->range.start < mapping.range.end(); ++old) {
    if (old->flags != mapping.flags || old->advice != mapping.advice) continue;
    const Range part = intersection({old->range}, {mapping.range}).front();
    if (part.size > largest.size) largest = part;
  }
  return largest;
}

struct Survivor {
  Range whole;
  Range kept;
};

// A new part between two kept parts may merge with the wrong neighbour, and so split its own
// mapping.
bool would_split(const Survivor& lower, const Survivor& upper) {
  return lower.whole.end() == upper.whole.start && lower.kept.end() != upper.kept.start;
}

}  // namespace

// The kernel lists a running process's mappings a few at a time. A mapping is listed again if it
// has merged with a later mapping in between.
Layout early_part_of(const Layout& layout) {
  Layout early;
  for (const Mapping& mapping : layout.mappings) {
    while (!early.mappings.empty() && early.mappings.back().range.end() > mapping.range.start)
      early.mappings.pop_back();
    early.mappings.push_back(mapping);
  }
  early.joinable = find_joinable(early.mappings);
  std::erase_if(early.mappings, std::not_fn(is_plain));
  return early;
}

Ranges still_mapped(const Layout& early, const Layout& layout) {
  std::vector<Survivor> survivors;
  for (const Mapping& mapping : layout.mappings) {
    const Survivor next{mapping.range,
                        is_plain(mapping) ? largest_part_in(early, mapping) : Range()};
    if (next.kept.size == 0) continue;
    if (survivors.empty() || !would_split(survivors.back(), next)) {
      survivors.push_back(next);
    } else if (next.kept.size > survivors.back().kept.size) {
      survivors.back() = next;
    }
  }
  Ranges kept;
  for (const Survivor& survivor : survivors) append(kept, survivor.kept);
  return kept;
}

}  // namespace ferry::image

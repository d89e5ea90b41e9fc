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
  Range chain;  // the mappings that may join its own
  bool has_advice = false;
};

// A new part between two kept parts may merge with the wrong neighbour, and so split its own
// mapping.
bool would_split(const Survivor& lower, const Survivor& upper) {
  return lower.whole.end() == upper.whole.start && lower.kept.end() != upper.kept.start;
}

// Kept parts that must join later need one ancestry. So they were one early mapping, or were made
// from one.
bool would_stay_apart(const Survivor& lower, const Survivor& upper, const Ranges& ancestries) {
  const Range both{lower.kept.start, upper.kept.end() - lower.kept.start};
  const auto holds_both = [&](Range each) {
    return each.contains(both.start) && each.contains(both.end() - 1);
  };
  return lower.chain.start == upper.chain.start && std::ranges::none_of(ancestries, holds_both);
}

// New parts get their chain's ancestry by joining a kept part before they get their advice. A kept
// part that has advice joins none. So if all have, they stay only in a chain without new parts.
void add_chain(std::span<const Survivor> chain, Ranges& kept) {
  std::uint64_t new_bytes = chain.front().chain.size;
  for (const Survivor& each : chain) new_bytes -= each.whole.size;
  if (new_bytes > 0 && std::ranges::all_of(chain, &Survivor::has_advice)) return;
  for (const Survivor& each : chain) append(kept, each.kept);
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
  Ranges ancestries = joinable_of(early);
  for (const Mapping& mapping : early.mappings) ancestries.push_back(mapping.range);
  std::vector<Survivor> survivors;
  const std::vector<Range> chains = find_joinable(layout.mappings);
  for (const Mapping& mapping : layout.mappings) {
    const auto chain = std::ranges::upper_bound(chains, mapping.range.start, {}, &Range::end);
    const bool is_in_chain = chain != chains.end() && chain->contains(mapping.range.start);
    const Survivor next{mapping.range,
                        is_plain(mapping) ? largest_part_in(early, mapping) : Range(),
                        is_in_chain ? *chain : mapping.range, !mapping.advice.empty()};
    const auto conflicts = [&] {
      return !survivors.empty() && (would_split(survivors.back(), next) ||
                                    would_stay_apart(survivors.back(), next, ancestries));
    };
    if (next.kept.size == 0) continue;
    if (conflicts() && next.kept.size <= survivors.back().kept.size) continue;
    while (conflicts()) survivors.pop_back();
    survivors.push_back(next);
  }
  Ranges kept;
  for (auto first = survivors.begin(); first != survivors.end();) {
    const auto is_beyond = [&](const Survivor& it) { return it.chain.start != first->chain.start; };
    const auto end = std::find_if(first, survivors.end(), is_beyond);
    add_chain({std::exchange(first, end), end}, kept);
  }
  return kept;
}

}  // namespace ferry::image

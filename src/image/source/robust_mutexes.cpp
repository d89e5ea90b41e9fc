#include "image/source/robust_mutexes.h"

#include <linux/futex.h>

#include <algorithm>

namespace ferry::image {
namespace {

// As struct robust_list_head. The lowest bit of a link is a flag.
struct ListHead {
  Address first = 0;
  std::int64_t futex_offset = 0;
  Address pending = 0;  // being locked or unlocked
};

// Like the kernel, this gives up at a link that cannot be read.
std::vector<Address> held_futexes(const RemoteMemory& memory, Address list) {
  const ListHead head = memory.load<ListHead>(list).value_or(ListHead{});
  std::vector<Address> futexes;
  for (Address link = head.first & ~1UL;
       link != list && link != 0 && futexes.size() < ROBUST_LIST_LIMIT;
       link = memory.load<Address>(link).value_or(0) & ~1UL) {
    futexes.push_back(link + head.futex_offset);
  }
  if (head.pending != 0) futexes.push_back((head.pending & ~1UL) + head.futex_offset);
  return futexes;
}

Result<> refuse(const File& file, const AcceptedLosses& accepted) {
  Result<> outcome = accepted.check(
      Loss::robust_mutexes, "it holds a robust mutex in {}, which a move would mark as abandoned",
      file.path);
  if (!outcome) outcome.error().transient = true;
  return outcome;
}

}  // namespace

Result<> check_robust_mutexes(const RemoteMemory& memory, const std::vector<Thread>& threads,
                              const Layout& layout, const std::vector<File>& files,
                              const AcceptedLosses& accepted) {
  for (const Thread& thread : threads) {
    for (const Address futex : held_futexes(memory, thread.robust_list.start)) {
      const auto mapping = std::ranges::find_if(
          layout.mappings, [&](const Mapping& it) { return it.range.contains(futex); });
      if (mapping == layout.mappings.end() || !mapping->file_writable || !mapping->file) continue;
      const File& file = files.at(*mapping->file);
      if (file.kind == FileKind::named) return refuse(file, accepted);
    }
  }
  return {};
}

}  // namespace ferry::image

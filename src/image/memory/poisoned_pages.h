// Pages whose contents an uncorrected memory error has destroyed. The kernel leaves a mark in the
// page table, and a use of the page gives SIGBUS. A move keeps it so.
#pragma once

#include <mutex>
#include <set>

#include "image/memory/mappings.h"
#include "image/memory/page_stream.h"
#include "image/trace/tracee.h"

namespace ferry::image {

// smaps does not count such a page, so a mapping that seems to have no pages may have one.
bool may_have_poisoned_page(const Mapping& mapping);

// Whether poison_pages() has made this mapping.
bool stands_for_poisoned_pages(const SmapsEntry& entry);

// Reads a stopped process, from several threads. Only the copy finds poisoned pages, so a healthy
// process pays for no search, and an error that the copy itself uncovers is found too.
class FrozenReader {
 public:
  explicit FrozenReader(const RemoteMemory& memory) : memory_(memory) {}

  const RemoteMemory& memory() const { return memory_; }
  Result<ByteView> read(PageSender& sender, const Ranges& batch);  // as PageSender::read_each()

  // After the last read().
  Ranges unreadable_pages() const { return union_of(unreadable_); }
  Result<Ranges> poisoned_pages() const;  // the same, or an error if one may still have contents

 private:
  const RemoteMemory& memory_;
  std::mutex mutex_;
  std::vector<Range> unreadable_;
};

// Makes each use of these pages of a restore target give SIGBUS.
Result<> poison_pages(Tracee& target, const Layout& layout, const Ranges& pages,
                      std::set<std::string>& warnings);

}  // namespace ferry::image

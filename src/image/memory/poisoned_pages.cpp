#include "image/memory/poisoned_pages.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include "image/borrow.h"
#include "image/memory/vm_flags.h"
#include "image/proc.h"
#include "image/trace/calls.h"
#include "image/trace/pagemap.h"
#include "image/trace/userfaults.h"

namespace ferry::image {
namespace {

// The headers of older systems lack these.
struct PoisonRequest {
  uffdio_range range;
  std::uint64_t mode = 0;
  std::int64_t updated = 0;
};
constexpr unsigned long uffdio_poison_call = _IOWR(UFFDIO, 8, PoisonRequest);
constexpr std::uint64_t poison_feature = 1 << 14;
constexpr int drop_even_if_locked = 24;

constexpr std::string_view empty_file_name = "ferry-poisoned-page";

// To pagemap, the mark looks like a page in swap. A true one cannot be read either while memory is
// short, so the mark is proven only in a mapping that has none.
Result<> check_poisoned(int pagemap, const SmapsEntry& entry, Range pages) {
  if (stands_for_poisoned_pages(entry)) return {};
  bool is_marked = true;
  FERRY_TRY(pagemap_entry::for_each(pagemap, pages, [&](Address, std::uint64_t page) {
    is_marked &= pagemap_entry::is_changed(page) && !pagemap_entry::is_present(page);
  }));
  if (entry.shared() || !is_marked) {
    return fail("cannot read its memory at {:#x}, which maps {}; the memory or the disk has failed",
                pages.start, entry.name.empty() ? "no file" : entry.name);
  }
  if (entry.swap_bytes == 0) return {};
  return fail_transient("cannot read its memory at {:#x}, which may be in swap", pages.start);
}

// Since Linux 6.6. The mark is the kernel's own, and outlasts the userfaultfd.
Result<> mark_as_poisoned(Tracee& target, Range pages) {
  const Fd pidfd = FERRY_TRY(open_pidfd(target.pid()));
  const Fd userfaults = FERRY_TRY(make_userfaults(target, pidfd.get(), poison_feature));
  Calls calls(target);
  calls.add("drop pages", SYS_madvise, pages.start, pages.size, drop_even_if_locked);
  FERRY_TRY(calls.run());
  uffdio_register watched{{pages.start, pages.size}, UFFDIO_REGISTER_MODE_MISSING};
  PoisonRequest request{watched.range};
  if (ioctl(userfaults.get(), UFFDIO_REGISTER, &watched) != 0 ||
      ioctl(userfaults.get(), uffdio_poison_call, &request) != 0)
    return fail_errno("cannot poison a page");
  return {};
}

// On every kernel, a page past the end of a file gives SIGBUS.
Result<> cover_with_empty_file(Tracee& target, Range pages, int protection) {
  Calls calls(target);
  calls.add("make an empty file", SYS_memfd_create, calls.place_text(std::string(empty_file_name)),
            MFD_CLOEXEC);
  const std::uint64_t file = FERRY_TRY(calls.run());
  calls.add(fmt::format("keep the memory error at {:#x}", pages.start), SYS_mmap, pages.start,
            pages.size, protection, MAP_PRIVATE | MAP_FIXED, file, 0);
  calls.add("close a descriptor", SYS_close, file);
  FERRY_TRY(calls.run());
  return {};
}

}  // namespace

// Only memory that is or was writable has had pages of its own.
bool may_have_poisoned_page(const Mapping& mapping) {
  return (mapping.flags & MAP_SHARED) == 0 &&
         ((mapping.protection & PROT_WRITE) != 0 || has_flag(mapping.vm_flags, "ac") ||
          (!mapping.file && (mapping.flags & MAP_HUGETLB) == 0));
}

bool stands_for_poisoned_pages(const SmapsEntry& entry) {
  return entry.name == fmt::format("/memfd:{} (deleted)", empty_file_name);
}

Result<ByteView> FrozenReader::read(PageSender& sender, const Ranges& batch) {
  if (Result<ByteView> contents = sender.read(memory_, batch)) return contents;
  Ranges found;
  Result<ByteView> contents = sender.read_each(memory_, batch, found);
  const std::scoped_lock lock(mutex_);
  unreadable_.insert(unreadable_.end(), found.begin(), found.end());
  return contents;
}

Result<Ranges> FrozenReader::poisoned_pages() const {
  const Ranges pages = unreadable_pages();
  if (pages.empty()) return pages;
  const Fd pagemap = FERRY_TRY(open_file(proc_path(memory_.pid(), "pagemap"), O_RDONLY));
  const std::string smaps = FERRY_TRY(read_proc(memory_.pid(), "smaps"));
  Ranges proven;
  for (const SmapsEntry& entry : parse_smaps(smaps)) {
    for (const Range& run : intersection({entry.range}, pages)) {
      FERRY_TRY(check_poisoned(pagemap.get(), entry, run));
      append(proven, run);
    }
  }
  if (size_of(proven) != size_of(pages)) return fail("the process has ended");
  return proven;
}

Result<> poison_pages(Tracee& target, const Layout& layout, const Ranges& pages,
                      std::set<std::string>& warnings) {
  if (pages.empty()) return {};
  for (const Mapping& mapping : layout.mappings) {
    for (const Range& run : intersection({mapping.range}, pages)) {
      if (!mapping.file && mark_as_poisoned(target, run)) continue;
      FERRY_TRY(cover_with_empty_file(target, run, mapping.protection));
    }
  }
  warnings.insert(fmt::format(
      "a memory error has destroyed {} KiB of its memory, the first at {:#x}; a use of them still "
      "gives SIGBUS",
      size_of(pages) / kibibyte, pages.front().start));
  return {};
}

}  // namespace ferry::image

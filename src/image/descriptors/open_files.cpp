#include "image/descriptors/open_files.h"

#include "image/files/exclusive_mark.h"
#include "image/files/nameless.h"

namespace ferry::image {

void OpenFiles::add(std::int32_t pid, const std::vector<Descriptor>& descriptors) {
  for (const Descriptor& descriptor : descriptors) {
    const Id id{pid, descriptor.number};
    if (const auto* open = std::get_if<OpenFile>(&descriptor.target))
      entries_[id] = {open->file, descriptor.flags & (lasting_flags | opening_flags)};
  }
}

Result<Fd> OpenFiles::open_early(Id id, const FileRestorer& files) {
  Fd opened = FERRY_TRY(take(id, files));
  Fd duplicate(fcntl(opened.get(), F_DUPFD_CLOEXEC, 0));
  if (!duplicate) return fail_errno("cannot open the file of descriptor {}", id.second);
  entries_[id].opened = std::move(opened);
  return duplicate;
}

Result<Fd> OpenFiles::take(Id id, const FileRestorer& files) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return fail("the image's descriptors are malformed");
  Entry& entry = found->second;
  if (entry.opened) return std::move(entry.opened);
  const bool is_first_writer =
      (entry.flags & O_ACCMODE) == O_RDWR && opened_for_update_.insert(entry.file).second;
  Fd opened = FERRY_TRY(files.open_descriptor(entry.file, entry.flags, is_first_writer));
  const bool is_exclusive = files.is_exclusive(entry.file);
  if (is_exclusive || is_from_tmpfile(entry.flags)) mark_tmpfile(opened.get(), is_exclusive);
  return opened;
}

}  // namespace ferry::image

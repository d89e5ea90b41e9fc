#include "image/software/copies.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "image/files/contents.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// Finds objects by a key for as long as others keep them alive.
template <class Key, class Value>
class WeakTable {
 public:
  // Returns the living object, or else enters `fresh` and returns that.
  std::shared_ptr<Value> find_or_add(const Key& key, std::shared_ptr<Value> fresh) {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find(key);
    if (auto known = entry != entries_.end() ? entry->second.lock() : nullptr) return known;
    if (!fresh) return nullptr;
    std::erase_if(entries_, [](const auto& each) { return each.second.expired(); });
    entries_[key] = fresh;
    return fresh;
  }

 private:
  std::mutex mutex_;
  std::map<Key, std::weak_ptr<Value>> entries_;
};

WeakTable<SoftwareFile, const SoftwareCopy>& host_copies() {
  static WeakTable<SoftwareFile, const SoftwareCopy> copies;
  return copies;
}

File as_memfd(const SoftwareFile& file) {
  return {.path = file.path,
          .kind = FileKind::memfd,
          .stamp = {.size = file.size, .modified = file.modified},
          .accessed = file.modified};
}

// /proc/PID/maps shows the name, so it is the path, or as much of its end as the kernel takes.
Result<Fd> make_memfd(const std::string& path) {
  constexpr std::size_t name_bytes_max = 249;
  const char* const name = path.c_str() + path.size() - std::min(path.size(), name_bytes_max);
  Fd made(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!made) return fail_errno("cannot store {}", path);
  return made;
}

}  // namespace

const SoftwareCopy* CarriedSoftware::with_inode(Inode inode) const {
  for (const auto& [file, copy] : copies) {
    if (copy->inode == inode) return copy.get();
  }
  return nullptr;
}

const SoftwareCopy* CarriedSoftware::likely_copy_of(const File& listed) const {
  for (const auto& [file, copy] : copies) {
    if (file.path == listed.path && file.modified == listed.stamp.modified) return copy.get();
  }
  return nullptr;
}

Result<Fd> CarriedSoftware::open(int pid, const SoftwareFile& file, int flags) const {
  if (const auto copy = copies.find(file); copy != copies.end())
    return open_file(path_to(copy->second->contents.get()), flags);
  Fd installed = FERRY_TRY(open_file(seen_by(pid, file.path), flags));
  if (FERRY_TRY(file_digest(path_to(installed.get()))) == file.digest) return installed;
  return fail_transient("{} was replaced during the move", file.path);
}

SoftwareCopyPtr find_copy(const SoftwareFile& file) {
  return host_copies().find_or_add(file, nullptr);
}

Result<> send_copy(Stream& stream, const Fd& source, const SoftwareFile& file) {
  return send_contents(stream, source.get(), as_memfd(file), {});
}

Result<SoftwareCopyPtr> receive_copy(Stream& stream, const SoftwareFile& file) {
  constexpr int seals = F_SEAL_SEAL | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE;
  Fd contents = FERRY_TRY(make_memfd(file.path));
  FERRY_TRY(receive_contents(stream, contents.get(), as_memfd(file)));
  struct stat status{};
  if (fchmod(contents.get(), (file.mode & ACCESSPERMS) | S_IRUSR) != 0 ||
      fcntl(contents.get(), F_ADD_SEALS, seals) != 0 || fstat(contents.get(), &status) != 0)
    return fail_errno("cannot seal the copy of {}", file.path);
  if (FERRY_TRY(file_digest(path_to(contents.get()))) != file.digest)
    return fail_transient("{} was replaced while it was sent", file.path);
  return host_copies().find_or_add(file, std::make_shared<const SoftwareCopy>(SoftwareCopy{
                                             file, std::move(contents), inode_of(status)}));
}

std::shared_ptr<std::mutex> turn_to_ask(const std::string& source_boot_id) {
  static WeakTable<std::string, std::mutex> turns;
  return turns.find_or_add(source_boot_id, std::make_shared<std::mutex>());
}

}  // namespace ferry::image

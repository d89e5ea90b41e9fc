#include "image/files/file.h"

#include <fcntl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "base/catching.h"
#include "base/fd.h"
#include "base/hang_watch.h"
#include "base/kernel_time.h"
#include "base/timeouts/file_systems.h"
#include "base/timeouts/image.h"
#include "image/files/contents.h"
#include "image/files/notes.h"
#include "image/files/reserved_space.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

class DigestCache {
 public:
  // Threads that want one file wait for the first. They read it themselves if that takes long, so
  // that a file system that hangs shows in each move.
  Result<std::uint64_t> get(const struct stat& status,
                            const std::function<Result<std::uint64_t>()>& read) {
    if (unix_time() < to_duration(status.st_ctim) + timeouts::digest_cache_age_min) return read();
    const Key key = key_of(status);
    std::unique_lock lock(mutex_);
    has_read_.wait_for(lock, timeouts::digest_by_other_move,
                       [&] { return !being_read_.contains(key); });
    if (const auto known = digests_.find(key); known != digests_.end()) return known->second;
    being_read_.insert(key);
    lock.unlock();
    Result<std::uint64_t> digest = catching(read);
    lock.lock();
    if (digests_.size() == entries_max) digests_.clear();
    if (digest) digests_[key] = *digest;
    being_read_.erase(key);
    has_read_.notify_all();
    return digest;
  }

 private:
  static constexpr std::size_t entries_max = 1024 * 1024;  // as many as a move can compare
  using Key = std::tuple<dev_t, ino_t, off_t, Duration>;

  static Key key_of(const struct stat& status) {
    return {status.st_dev, status.st_ino, status.st_size, to_duration(status.st_ctim)};
  }

  std::mutex mutex_;
  std::condition_variable has_read_;
  std::set<Key> being_read_;
  std::map<Key, std::uint64_t> digests_;
};

std::uint64_t in_whole_blocks(std::uint64_t bytes) {
  constexpr std::uint64_t block_bytes = 4096;
  return (bytes + block_bytes - 1) / block_bytes * block_bytes;
}

Result<std::uint64_t> read_digest(const std::string& path, std::uint64_t size) {
  const Fd file = FERRY_TRY(open_file(path, O_RDONLY));
  keep_access_time(file.get());
  Bytes buffer(std::min(size, block_bytes_max));
  std::uint64_t digest = 0;
  for (std::uint64_t done = 0; done < size; done += buffer.size()) {
    FERRY_TRY(check_not_abandoned());
    buffer.resize(std::min(buffer.size(), size - done));
    if (!read_exactly(file.get(), buffer)) return fail("{} changed while it was read", path);
    digest = digest_of(buffer, digest);
  }
  return digest;
}

}  // namespace

Stamp stamp_of(const struct stat& status) {
  return {status.st_ino, static_cast<std::uint64_t>(status.st_size), to_duration(status.st_mtim)};
}

Usage usage_of(const std::string& path, const struct stat& status) {
  if (!S_ISREG(status.st_mode)) return {0, 1};
  const std::uint64_t whole = in_whole_blocks(status.st_size);
  const std::uint64_t allocated = status.st_blocks * S_BLKSIZE;
  if (allocated >= static_cast<std::uint64_t>(status.st_size) && allocated <= whole + mebibyte)
    return {whole, 1};
  // The file has holes or space beyond its end, or its file system compresses.
  const Result<Fd> file = open_file(path, O_RDONLY | O_NONBLOCK);
  if (!file) return {whole, 1};
  std::uint64_t data = 0;
  for (Extent extent; (extent = next_extent(file->get(), extent.end, status.st_size)).size() > 0;)
    data += in_whole_blocks(extent.size());
  std::uint64_t beyond = 0;
  for (const auto [start, end] : reserved_extents(file->get()))
    beyond += std::max<off_t>(0, end - std::max(start, static_cast<off_t>(whole)));
  return {std::max(data + beyond, std::min(allocated, whole + beyond)), 1};
}

File file_from(const std::string& path, const struct stat& status) {
  return {.path = path,
          .stamp = stamp_of(status),
          .device = status.st_dev,
          .metadata = metadata_of(status),
          .accessed = to_duration(status.st_atim),
          .usage = {in_whole_blocks(status.st_size), 1}};
}

Result<> add_details(File& file, const std::string& source, const struct stat& status) {
  file.usage = usage_of(source, status);
  file.metadata = FERRY_TRY(read_metadata(source, status));
  if (!S_ISLNK(status.st_mode)) return {};
  file.link_target = FERRY_TRY(read_link(source));
  return {};
}

void keep_access_time(int descriptor) {
  fcntl(descriptor, F_SETFL, O_NOATIME);
}

bool is_networked(const std::string& path) {
  struct statfs status{};
  return statfs(path.c_str(), &status) == 0 && !is_local_file_system(status.f_type);
}

bool is_networked(int descriptor) {
  return is_networked(path_to(descriptor));
}

bool is_on_fuse(const std::string& path) {
  struct statfs status{};
  return statfs(path.c_str(), &status) == 0 && status.f_type == FUSE_SUPER_MAGIC;
}

std::string path_to(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

Result<std::uint64_t> file_digest(const std::string& path) {
  static DigestCache& cache = *new DigestCache;  // a worker may use it while the agent exits
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return fail_errno("cannot read {}", path);
  return cache.get(status, [&] { return read_digest(path, status.st_size); });
}

}  // namespace ferry::image

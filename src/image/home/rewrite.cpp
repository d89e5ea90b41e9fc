#include "image/home/rewrite.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "image/files/reserved_space.h"
#include "image/files/sync.h"
#include "image/local/blocks.h"
#include "image/local/status.h"

namespace ferry::image::home {
namespace {

bool punch(int file, Extent hole) {
  return hole.size() <= 0 ||
         fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, hole.start, hole.size()) == 0;
}

bool reserve(int file, Extent extent) {
  return fallocate(file, FALLOC_FL_KEEP_SIZE, extent.start, extent.size()) == 0 ||
         errno == EOPNOTSUPP;
}

// All that a quota can go by. Each btrfs subvolume has a device number of its own.
auto quota_keys_of(int file) {
  struct stat status{};
  fsxattr attributes{};
  fstat(file, &status);
  ioctl(file, FS_IOC_FSGETXATTR, &attributes);
  return std::tuple(status.st_dev, status.st_uid, status.st_gid, attributes.fsx_projid);
}

struct statfs disk_of(int file) {
  struct statfs disk{};
  fstatfs(file, &disk);
  return disk;
}

class Rewriter {
 public:
  Rewriter(int from, int to, const std::string& name) : from_(from), to_(to), name_(name) {}

  Result<> overwrite(Source kind) {
    old_blocks_ = FERRY_TRY(local::digest_blocks(to_, {0, old_size_}, name_));
    if (Result<> fits = find_room(kind); !fits) {
      std::ignore = ftruncate(to_, lseek(to_, 0, SEEK_END));  // frees what was reserved
      return fits;
    }
    FERRY_TRY(local::read_blocks(from_, {0, size_}, name_, std::bind_front(&Rewriter::copy, this)));
    FERRY_TRY(clear({done_, size_}));
    FERRY_TRY(check(ftruncate(to_, size_) == 0));
    for (const Extent extent : reserved_) FERRY_TRY(check(reserve(to_, extent)));
    return {};
  }

  Result<> append() {
    const auto start_of = [&](int file) {
      return local::digest_blocks(file, {0, old_size_}, name_).map(local::digest_of_contents);
    };
    if (size_ < old_size_ || FERRY_TRY(start_of(from_)) != FERRY_TRY(start_of(to_)))
      return fail("{} is append-only, and the job has rewritten it; see chattr", name_);
    Bytes buffer(local::block_bytes);
    for (off_t offset = old_size_; offset < size_;) {
      const ssize_t count = pread(from_, buffer.data(), buffer.size(), offset);
      FERRY_TRY(check(count > 0));
      FERRY_TRY(write(std::exchange(offset, offset + count), std::span(buffer).first(count)));
    }
    return {};
  }

  Result<> sync() const { return check(fsync(to_) == 0); }

 private:
  Result<> check(bool has_worked) const {
    return has_worked ? Result<>() : fail_errno("cannot write {}", name_);
  }

  Result<> copy(const local::Block& block) {
    const auto old = old_blocks_.find(block.offset);
    for (const Extent data : block.data) {
      FERRY_TRY(check(!consumes_ || punch(from_, data)));
      FERRY_TRY(clear({std::exchange(done_, data.end), data.start}));
      if (old != old_blocks_.end() && old->second == block.digest) continue;
      FERRY_TRY(write(data.start, block.bytes.subspan(data.start - block.offset, data.size())));
    }
    return {};
  }

  Result<> find_room(Source kind) {
    const Result<> reserved = check(reserve_data());
    if (reserved) return is_on_btrfs() ? check_quota_for_overwrites() : reserved;
    consumes_ =
        kind == Source::may_be_consumed && would_source_make_room(reserved.error().error_number);
    return consumes_ ? Result<>() : reserved;
  }

  // btrfs writes each block to a new place, and frees only whole extents.
  bool is_on_btrfs() const { return disk_of(to_).f_type == BTRFS_SUPER_MAGIC; }

  // XFS reports a project's quota as a full disk.
  bool would_source_make_room(int refusal) const {
    const bool shares_quota = quota_keys_of(from_) == quota_keys_of(to_);
    if (refusal == EDQUOT) return shares_quota && !is_on_btrfs();
    const struct statfs disk = disk_of(from_);
    return shares_quota || std::cmp_less(disk.f_bavail * disk.f_frsize, size_);
  }

  Result<> check_quota_for_overwrites() const {
    const off_t end = std::max(size_, old_size_);
    Extent trial{end, end};
    const auto count = [&](const local::Block& block) -> Result<> {
      const auto old = old_blocks_.find(block.offset);
      if (old == old_blocks_.end() || old->second == block.digest) return {};
      for (const Extent data : block.data) trial.end += data.size();
      return {};
    };
    FERRY_TRY(local::read_blocks(from_, {0, std::min(size_, old_size_)}, name_, count));
    if (trial.size() == 0) return {};
    FERRY_TRY(check(reserve(to_, trial) || errno != EDQUOT));
    return check(punch(to_, trial));
  }

  bool reserve_data() const {
    for (Extent data; (data = next_extent(from_, data.end, size_)).size() > 0;) {
      if (!reserve(to_, data)) return false;
    }
    return true;
  }

  // Where no hole can be punched, zeros do as well.
  Result<> clear(Extent hole) {
    hole.end = std::min(hole.end, old_size_);
    if (punch(to_, hole)) return {};
    FERRY_TRY(check(errno == EOPNOTSUPP));
    for (; hole.size() > 0; hole.start += local::block_bytes)
      FERRY_TRY(write(hole.start, Bytes(std::min(hole.size(), local::block_bytes))));
    return {};
  }

  Result<> write(off_t offset, ByteView bytes) {
    FERRY_TRY(check(lseek(to_, offset, SEEK_SET) == offset && write_all(to_, bytes)));
    return check(behind_.add(bytes.size()));
  }

  int from_;
  int to_;
  const std::string& name_;
  off_t size_ = lseek(from_, 0, SEEK_END);
  off_t old_size_ = lseek(to_, 0, SEEK_END);
  std::vector<Extent> reserved_ = reserved_extents(from_);
  WriteBehind behind_{to_};
  local::BlockDigests old_blocks_;
  bool consumes_ = false;
  off_t done_ = 0;
};

}  // namespace

Result<> rewrite_file(int source, int target, Source kind, const std::string& name) {
  const bool appends =
      (FERRY_TRY(local::metadata_at(target)).restrictions & STATX_ATTR_APPEND) != 0;
  const Fd to(open(path_to(target).c_str(), O_RDWR | O_CLOEXEC | (appends ? O_APPEND : 0)));
  if (!to) return fail_errno("cannot write {}", name);
  keep_access_time(to.get());
  const Fd from =
      FERRY_TRY(open_file(path_to(source), kind == Source::must_stay ? O_RDONLY : O_RDWR));
  Rewriter rewriter(from.get(), to.get(), name);
  FERRY_TRY(appends ? rewriter.append() : rewriter.overwrite(kind));
  return rewriter.sync();
}

Result<> fill_file(int source, int target, const std::string& name) {
  const Fd from = FERRY_TRY(open_file(path_to(source), O_RDONLY));
  return Rewriter(from.get(), target, name).overwrite(Source::must_stay);
}

}  // namespace ferry::image::home

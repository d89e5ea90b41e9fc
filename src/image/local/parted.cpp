#include "image/local/parted.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "image/local/blocks.h"
#include "image/local/guarded.h"
#include "image/local/status.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

struct ReturnedFile {
  std::string path;  // as the ranks see it; empty after the last file
  FileId original;
  std::uint64_t size = 0;
  Duration modified{};
};

struct ReturnedBlock {
  off_t offset = 0;
  Bytes bytes;
};

Result<std::uint64_t> read_block_at(int file, ReturnedBlock& block, std::uint64_t size,
                                    const std::string& path) {
  block.bytes.assign(std::min<std::uint64_t>(block_bytes, size - block.offset), std::byte());
  if (pread(file, block.bytes.data(), block.bytes.size(), block.offset) < 0)
    return fail_errno("cannot read {}", path);
  return digest_of(block.bytes);
}

// The receiver answers each block's digest, so a file of any size needs no table. A recall is rare.
Result<> send_file_back(Stream& stream, const CopiedFile& copied, const std::string& host_path) {
  const WorkingAt working(copied.path);
  const Fd file = FERRY_TRY(open_guarded(host_path, O_RDONLY));
  const Status status = status_at(file.get(), "").value_or(Status());
  if (status.id != copied.copy) return fail("{} has been replaced in the copy", copied.path);
  FERRY_TRY(send_message(
      stream, ReturnedFile{copied.path, copied.source, status.size, status.times.modified}));
  for (ReturnedBlock block; std::cmp_less(block.offset, status.size); block.offset += block_bytes) {
    FERRY_TRY(send_message(stream,
                           FERRY_TRY(read_block_at(file.get(), block, status.size, copied.path))));
    if (FERRY_TRY(receive_message<bool>(stream))) FERRY_TRY(send_block(stream, block.bytes));
  }
  return {};
}

Result<> take_file_back(Stream& stream, const ReturnedFile& returned,
                        const std::string& host_path) {
  const std::string& path = returned.path;
  const WorkingAt working(path);
  const Fd file = FERRY_TRY(open_guarded(host_path, O_RDWR));
  const Status before = status_at(file.get(), "").value_or(Status());
  if (before.id != returned.original) return fail("{} has been replaced since its rank left", path);
  bool has_changed = before.size != returned.size || before.times.modified != returned.modified;
  if (before.size != returned.size && ftruncate(file.get(), static_cast<off_t>(returned.size)) != 0)
    return fail_errno("cannot write {}", path);
  Bytes buffer;
  for (ReturnedBlock block; std::cmp_less(block.offset, returned.size);
       block.offset += block_bytes) {
    const std::uint64_t digest = FERRY_TRY(read_block_at(file.get(), block, returned.size, path));
    const bool differs = FERRY_TRY(receive_message<std::uint64_t>(stream)) != digest;
    FERRY_TRY(send_message(stream, differs));
    if (!differs) continue;
    has_changed = true;
    const ByteView bytes = FERRY_TRY(receive_block(stream, buffer));
    if (lseek(file.get(), block.offset, SEEK_SET) < 0) return fail_errno("cannot write {}", path);
    FERRY_TRY(write_all(file.get(), bytes));
  }
  if (!has_changed) return {};
  // Only a file's owner may set its times, and another user's file does as well without.
  const std::array times{timespec{.tv_nsec = UTIME_OMIT}, to_timespec(returned.modified)};
  futimens(file.get(), times.data());
  return fsync(file.get()) == 0 ? Result<>() : fail_errno("cannot write {}", path);
}

}  // namespace

// The link of a descriptor has the rights with which its file was opened.
std::vector<FileId> find_written_files(int ancestor) {
  std::vector<FileId> files;
  for (const int pid : with_descendants(ancestor)) {
    for (const int number : list_proc(pid, "fd").value_or(std::vector<int>())) {
      const std::string link = proc_path(pid, fmt::format("fd/{}", number));
      struct statx status{};
      if ((status_at(AT_FDCWD, link).value_or(Status()).mode & S_IWUSR) != 0 &&
          statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) == 0 &&
          S_ISREG(status.stx_mode))
        files.push_back(id_of(status));
    }
  }
  return files;
}

Result<> send_back(Stream& stream, const PartedCopy& copy, const Store* store,
                   std::span<const std::uint32_t> ranks) {
  std::set<FileId> written;
  for (const PartedRank& each : copy.ranks) {
    if (std::ranges::count(ranks, each.rank) > 0)
      written.insert(each.written.begin(), each.written.end());
  }
  for (const CopiedFile& file : *copy.files) {
    if (written.erase(file.source) > 0)
      FERRY_TRY(send_file_back(stream, file, store->host_path(file.path)));
  }
  FERRY_TRY(send_message(stream, ReturnedFile()));
  FERRY_TRY(receive_message<bool>(stream));
  return {};
}

Result<> take_back(Stream& stream, const LeftView& view) {
  for (;;) {
    const auto file = FERRY_TRY(receive_message<ReturnedFile>(stream));
    if (file.path.empty()) return send_message(stream, true);
    FERRY_TRY(
        take_file_back(stream, file, view.store ? view.store->host_path(file.path) : file.path));
  }
}

}  // namespace ferry::image::local

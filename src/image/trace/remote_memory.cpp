#include "image/trace/remote_memory.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include "image/proc.h"
#include "image/trace/pagemap.h"

namespace ferry::image {
namespace {

// `fast` copies once but stops at a page that the process itself may not touch; `slow` takes that
// range through /proc/PID/mem. With a pid of 0 it takes all.
template <class View, class Slow>
Result<> copy_ranges(int pid, std::span<const Range> ranges, View bytes,
                     decltype(process_vm_readv)* fast, Slow slow) {
  std::vector<iovec> remote;
  for (const Range& range : ranges)
    remote.push_back({reinterpret_cast<void*>(range.start), range.size});
  for (std::size_t next = 0; next < ranges.size();) {
    const iovec local{const_cast<std::byte*>(bytes.data()), bytes.size()};
    std::size_t copied =
        pid == 0 ? 0 : std::max(0L, fast(pid, &local, 1, &remote[next], ranges.size() - next, 0));
    for (; next < ranges.size() && copied >= ranges[next].size; ++next) {
      copied -= ranges[next].size;
      bytes = bytes.subspan(ranges[next].size);
    }
    if (next == ranges.size()) break;
    FERRY_TRY(slow(ranges[next].start, bytes.first(ranges[next].size)));
    bytes = bytes.subspan(ranges[next++].size);
  }
  return {};
}

// Whether an anonymous page in the ranges may be another process's too, as after a fork.
bool may_be_shared(int pagemap, std::span<const Range> ranges) {
  constexpr std::uint64_t gap_bytes_max = 8 * page_bytes;  // cheaper to read than another call
  bool is_shared = false;
  const auto look = [&](Address, std::uint64_t entry) {
    is_shared |= pagemap_entry::is_changed(entry) && !pagemap_entry::is_exclusive(entry);
  };
  for (auto next = ranges.begin(); next != ranges.end() && !is_shared;) {
    const Address start = next->start / page_bytes * page_bytes;
    Address end = next->start;
    for (; next != ranges.end() && next->start - end <= gap_bytes_max; ++next) end = next->end();
    const std::uint64_t size = (end - start + page_bytes - 1) / page_bytes * page_bytes;
    if (!pagemap_entry::for_each(pagemap, {start, size}, look)) return true;
  }
  return is_shared;
}

Result<> check_copy(ssize_t count, std::size_t wanted, const char* verb, Address address) {
  if (count == static_cast<ssize_t>(wanted)) return {};
  if (count == 0) return fail("the process has ended");
  if (count > 0) errno = EFAULT;
  return fail_errno("cannot {} the process's memory at {:#x}", verb, address);
}

}  // namespace

Result<RemoteMemory> RemoteMemory::open(int pid) {
  Fd file = FERRY_TRY(open_file(proc_path(pid, "mem"), O_RDWR));
  Fd pagemap = FERRY_TRY(open_file(proc_path(pid, "pagemap"), O_RDONLY));
  return RemoteMemory(pid, std::move(file), std::move(pagemap));
}

Result<> RemoteMemory::read(Address address, MutableByteView bytes) const {
  const ssize_t count = pread(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(address));
  return check_copy(count, bytes.size(), "read", address);
}

Result<> RemoteMemory::write(Address address, ByteView bytes) const {
  const ssize_t count =
      pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(address));
  return check_copy(count, bytes.size(), "write", address);
}

// process_vm_readv pins each page, and for that the kernel gives the process its own copy of a
// shared one. Those copies could exceed the node's memory.
Result<> RemoteMemory::gather(std::span<const Range> ranges, MutableByteView bytes) const {
  const bool may_pin = pid_ != 0 && !may_be_shared(pagemap_.get(), ranges);
  return copy_ranges(may_pin ? pid_ : 0, ranges, bytes, process_vm_readv,
                     [this](Address address, MutableByteView part) { return read(address, part); });
}

Result<> RemoteMemory::scatter(std::span<const Range> ranges, ByteView bytes) const {
  return copy_ranges(pid_, ranges, bytes, process_vm_writev,
                     [this](Address address, ByteView part) { return write(address, part); });
}

}  // namespace ferry::image

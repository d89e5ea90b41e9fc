#include "image/trace/remote_memory.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include "image/proc.h"

namespace ferry::image {
namespace {

// `fast` copies once but stops at a page that the process itself may not touch; `slow` takes that
// range through /proc/PID/mem.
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

Result<> check_copy(ssize_t count, std::size_t wanted, const char* verb, Address address) {
  if (count == static_cast<ssize_t>(wanted)) return {};
  if (count == 0) return fail("the process has ended");
  if (count > 0) errno = EFAULT;
  return fail_errno("cannot {} the process's memory at {:#x}", verb, address);
}

}  // namespace

Result<RemoteMemory> RemoteMemory::open(int pid) {
  return RemoteMemory(pid, FERRY_TRY(open_file(proc_path(pid, "mem"), O_RDWR)));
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

Result<> RemoteMemory::gather(std::span<const Range> ranges, MutableByteView bytes) const {
  return copy_ranges(pid_, ranges, bytes, process_vm_readv,
                     [this](Address address, MutableByteView part) { return read(address, part); });
}

Result<> RemoteMemory::scatter(std::span<const Range> ranges, ByteView bytes) const {
  return copy_ranges(pid_, ranges, bytes, process_vm_writev,
                     [this](Address address, ByteView part) { return write(address, part); });
}

}  // namespace ferry::image

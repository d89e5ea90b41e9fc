// Reads and writes another process's memory, whatever its protection.
#pragma once

#include "base/fd.h"
#include "image/trace/stub.h"

namespace ferry::image {

struct Range {
  Address start = 0;
  std::uint64_t size = 0;

  Address end() const { return start + size; }
  bool contains(Address address) const { return address - start < size; }
};

class RemoteMemory {
 public:
  static Result<RemoteMemory> open(int pid);
  // Memory that no process stands for. Its addresses are the file's offsets, and its pid is 0.
  static RemoteMemory of_file(Fd file) { return {0, std::move(file), Fd()}; }

  int pid() const { return pid_; }

  Result<> read(Address address, MutableByteView bytes) const;
  Result<> write(Address address, ByteView bytes) const;

  // Up to 1,024 ranges, which lie one after another in `bytes`.
  Result<> gather(std::span<const Range> ranges, MutableByteView bytes) const;
  Result<> scatter(std::span<const Range> ranges, ByteView bytes) const;

  template <class T>
  Result<T> load(Address address) const {
    T value{};
    FERRY_TRY(read(address, std::as_writable_bytes(std::span(&value, 1))));
    return value;
  }

  template <class T>
  Result<> store(Address address, const T& value) const {
    return write(address, std::as_bytes(std::span(&value, 1)));
  }

 private:
  RemoteMemory(int pid, Fd file, Fd pagemap)
      : pid_(pid), file_(std::move(file)), pagemap_(std::move(pagemap)) {}

  int pid_;
  Fd file_;
  Fd pagemap_;
};

}  // namespace ferry::image

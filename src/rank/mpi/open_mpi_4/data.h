// The program's typed data as the plain bytes that a channel carries.
#pragma once

#include <memory>

#include "rank/device_memory.h"
#include "rank/mpi/open_mpi_4/internals.h"

namespace ferry::rank::mpi::open_mpi_4 {

struct Data {
  const void* address = nullptr;  // null for MPI_BOTTOM
  std::size_t count = 0;
  ompi_datatype_t* type = MPI_BYTE;

  static Data of(ByteView bytes) { return {bytes.data(), bytes.size()}; }

  std::size_t bytes() const { return count * type->super.size; }
  // Device memory counts as scattered, since only the library's convertor can copy it.
  bool contiguous() const {
    const std::uint16_t flags = type->super.flags;
    return (flags & OPAL_DATATYPE_FLAG_CONTIGUOUS) != 0 &&
           (count == 1 || (flags & OPAL_DATATYPE_FLAG_NO_GAPS) != 0) && !is_on_device(address);
  }
  // Only of contiguous data.
  MutableByteView in_place() const {
    const auto first = reinterpret_cast<std::uintptr_t>(address) + type->super.true_lb;
    return {reinterpret_cast<std::byte*>(first), bytes()};
  }

  void pack_into(MutableByteView packed) const;
};

// In a build --with-cuda, lets the convertor copy device memory, as the usual transports do.
void start_cuda_support();

// A build --with-cuda has two more fields at the end, which only the library uses.
struct RoomyConvertor : opal_convertor_t {
  std::array<void*, 2> for_cuda;
};

// Packs or unpacks data from its start on, in parts of any size.
class Convertor : RoomyConvertor {
 public:
  enum class Direction { pack, unpack };

  Convertor(const Data& data, Direction direction);
  Convertor(const Convertor&) = delete;
  ~Convertor() { OBJ_DESTRUCT(static_cast<opal_convertor_t*>(this)); }

  // A part must not reach past the end of the data.
  void pack(MutableByteView part);
  void unpack(ByteView part);
  void finish_unpacking();  // after the last part

 private:
  std::size_t convert(decltype(opal_convertor_pack) step, ByteView part);

  // Open MPI packs only whole elements. These are packed, but belong to the next part.
  std::array<std::byte, 64> ahead_;
  ByteView left_ahead_;

  // Open MPI cannot unpack a part of an element of over 16 bytes. A datatype that has one is cut
  // only between its instances, and the start of the next instance waits here.
  std::size_t unpack_unit_bytes_ = 1;
  Bytes left_behind_;
};

// A buffer for packing data. Contiguous data needs none, and is sent or received in place.
class Staging {
 public:
  Staging() = default;
  Staging(const Staging&) = delete;
  ~Staging();

  ByteView outgoing(const Data& data);
  MutableByteView incoming(const Data& data);
  void deliver(const Data& data, std::size_t bytes) const;
  // The transfer has ended, but its request may last much longer.
  void end_use() const;

 private:
  std::unique_ptr<std::byte[]> packed_;
  std::size_t bytes_ = 0;
};

}  // namespace ferry::rank::mpi::open_mpi_4

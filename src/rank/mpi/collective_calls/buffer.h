// A buffer of the program's, as the blocks of a collective. If its datatype has gaps or an order of
// its own, the blocks are a packed copy.
#pragma once

#include <memory>
#include <vector>

#include "rank/mpi/collective_calls/communicator.h"

namespace ferry::rank::mpi::collective_calls {

inline const void* in_place() {
  return reinterpret_cast<const void*>(library.in_place);
}

// The counts and displacements of a call with uneven blocks. They are ints, unless its name has
// `_c`.
class Numbers {
 public:
  Numbers() = default;
  explicit Numbers(const int* narrow) : narrow_(narrow) {}
  explicit Numbers(const Address* wide) : wide_(wide) {}
  bool is_null() const { return narrow_ == nullptr && wide_ == nullptr; }
  Address operator[](int index) const { return narrow_ != nullptr ? narrow_[index] : wide_[index]; }

 private:
  const int* narrow_ = nullptr;
  const Address* wide_ = nullptr;
};

// As the program has given it.
struct Data {
  Address count_of(int block) const { return is_uneven ? counts[block] : count; }

  const void* start = nullptr;
  Handle type = 0;
  Address count = 0;  // in each block
  bool is_uneven = false;
  Numbers counts;
  Numbers displacements;
  bool may_be_uncommitted = false;
};

class Buffer {
 public:
  // With no blocks, the data is not looked at.
  Buffer(const Communicator& communicator, const Data& data, int block_count);

  // If not, the library must get the call, to report the error.
  bool is_valid() const { return is_valid_; }
  std::size_t all_bytes() const { return all_bytes_; }
  std::size_t type_bytes() const { return type_bytes_; }
  bool needs_copy() const { return needs_copy_; }
  void require_copy() { needs_copy_ = true; }

  // A copy is empty until pack() has filled it.
  const collectives::Blocks& open();
  void pack(int block) const;
  const collectives::Blocks& open_and_pack();
  // It writes whole blocks, so one that may come short must have been packed first.
  void unpack() const;

 private:
  bool read_type();
  std::byte* start_of(int block) const;

  const Handle communicator_;
  const Data& data_;
  const Handle type_;
  std::size_t type_bytes_ = 0;
  Address extent_ = 0;
  std::size_t all_bytes_ = 0;
  bool needs_copy_ = false;
  bool is_valid_ = false;
  collectives::Blocks blocks_;
  std::vector<MutableByteView> uneven_;
  std::unique_ptr<std::byte[]> copy_;  // NOLINT(modernize-avoid-c-arrays): a vector would clear it
};

}  // namespace ferry::rank::mpi::collective_calls

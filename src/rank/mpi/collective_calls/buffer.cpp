#include "rank/mpi/collective_calls/buffer.h"

#include "rank/device_memory.h"
#include "rank/mpi/one_sided/datatypes.h"
#include "rank/mpi/one_sided/decoding.h"

namespace ferry::rank::mpi::collective_calls {

Buffer::Buffer(const Communicator& communicator, const Data& data, int block_count)
    : communicator_(communicator.handle),
      data_(data),
      type_(library.handle(data.type)),
      is_valid_(block_count == 0),
      blocks_{.count = block_count} {
  if (block_count == 0 || data.start == in_place() || !read_type()) return;
  if (data.is_uneven && (data.counts.is_null() || data.displacements.is_null())) return;
  for (int block = 0; block < (data.is_uneven ? block_count : 1); ++block) {
    if (data.count_of(block) < 0) return;
    all_bytes_ += data.count_of(block) * type_bytes_ * (data.is_uneven ? 1 : block_count);
  }
  is_valid_ = data.start != nullptr || all_bytes_ == 0 || needs_copy_;
  look_for_late_driver();
  needs_copy_ |= is_on_device(data.start);  // MPI_Pack can read it, if the MPI is built for CUDA
}

bool Buffer::read_type() {
  if (type_ == 0 || type_ == library.null_type) return false;
  if (const window::Datatype* const known = one_sided::find_predefined(type_)) {
    type_bytes_ = known->bytes;
    extent_ = known->extent;
    needs_copy_ = std::cmp_not_equal(type_bytes_, extent_);
    return true;
  }
  Address lower_bound = 0;
  FERRY_MPI(_Type_size_x, type_, &type_bytes_);
  FERRY_MPI(_Type_get_extent, type_, &lower_bound, &extent_);
  needs_copy_ = !one_sided::is_plain_array(type_);
  if (Handle type = type_; data_.may_be_uncommitted) return FERRY_MPI(_Type_commit, &type) == 0;
  // This fails if the datatype is not committed.
  int position = 0;
  return FERRY_MPI(_Pack, &lower_bound, 0, type_, &lower_bound, 0, &position, communicator_) == 0;
}

// The sum is of integers, since MPI_BOTTOM is null.
std::byte* Buffer::start_of(int block) const {
  const Address instances = data_.is_uneven ? data_.displacements[block] : block * data_.count;
  return reinterpret_cast<std::byte*>(reinterpret_cast<Address>(data_.start) + instances * extent_);
}

const collectives::Blocks& Buffer::open() {
  if (blocks_.count == 0) return blocks_;
  if (needs_copy_) copy_.reset(new std::byte[all_bytes_]);
  if (!data_.is_uneven)
    return blocks_ = {needs_copy_ ? copy_.get() : start_of(0), data_.count * type_bytes_,
                      blocks_.count};
  uneven_.resize(blocks_.count);
  std::size_t offset = 0;
  for (int block = 0; block < blocks_.count; offset += uneven_[block++].size())
    uneven_[block] = {needs_copy_ ? &copy_[offset] : start_of(block),
                      data_.counts[block] * type_bytes_};
  blocks_.uneven = uneven_.data();
  return blocks_;
}

void Buffer::pack(int block) const {
  if (!needs_copy_ || blocks_[block].empty()) return;
  int position = 0;
  FERRY_MPI(_Pack, start_of(block), data_.count_of(block), type_, blocks_[block].data(),
            blocks_[block].size(), &position, communicator_);
}

const collectives::Blocks& Buffer::open_and_pack() {
  open();
  for (int block = 0; needs_copy_ && block < blocks_.count; ++block) pack(block);
  return blocks_;
}

void Buffer::unpack() const {
  for (int block = 0; needs_copy_ && block < blocks_.count; ++block) {
    const std::size_t bytes = blocks_[block].size();
    int position = 0;
    if (bytes > 0)
      FERRY_MPI(_Unpack, blocks_[block].data(), bytes, &position, start_of(block),
                bytes / type_bytes_, type_, communicator_);
  }
}

}  // namespace ferry::rank::mpi::collective_calls

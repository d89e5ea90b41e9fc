#include "rank/mpi/open_mpi_4/data.h"

#include <sys/mman.h>

#include <atomic>
#include <filesystem>

#include "base/check.h"

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

constinit std::atomic<std::size_t> all_staging_bytes = 0;

bool has_wide_element(const opal_datatype_t& type) {
  return (type.bdt_used & opal_datatype_long_double_complex.bdt_used) != 0;
}

}  // namespace

void start_cuda_support() {
  Dl_info library{};
  dladdr(reinterpret_cast<void*>(opal_convertor_pack), &library);
  const auto* const is_on = static_cast<const bool*>(
      dlsym(dlopen(library.dli_fname, RTLD_NOW | RTLD_NOLOAD), "opal_cuda_support"));
  if (is_on == nullptr || !*is_on || dlopen("libcuda.so.1", RTLD_NOW) == nullptr) return;
  const auto path =
      std::filesystem::path(library.dli_fname).replace_filename("libmca_common_cuda.so.40");
  void* const common = dlopen(path.c_str(), RTLD_NOW);
  if (common != nullptr &&
      reinterpret_cast<int (*)()>(dlsym(common, "mca_common_cuda_stage_one_init"))() == 0)
    find_cuda();
}

Convertor::Convertor(const Data& data, Direction direction) {
  OBJ_CONSTRUCT(static_cast<opal_convertor_t*>(this), opal_convertor_t);
  const auto prepare = direction == Direction::pack ? opal_convertor_copy_and_prepare_for_send
                                                    : opal_convertor_copy_and_prepare_for_recv;
  const int status =
      prepare(ompi_mpi_local_convertor, &data.type->super, data.count, data.address, 0, this);
  FERRY_CHECK(status == OPAL_SUCCESS);
  if (has_wide_element(data.type->super))
    unpack_unit_bytes_ = std::max<std::size_t>(1, data.type->super.size);
}

std::size_t Convertor::convert(decltype(opal_convertor_pack) step, ByteView part) {
  if (part.empty()) return 0;
  iovec piece{const_cast<std::byte*>(part.data()), part.size()};
  std::uint32_t pieces = 1;
  std::size_t bytes = part.size();
  FERRY_CHECK(step(this, &piece, &pieces, &bytes) >= 0);
  return bytes;
}

void Convertor::pack(MutableByteView part) {
  while (true) {
    const ByteView early = left_ahead_.first(std::min(left_ahead_.size(), part.size()));
    copy_bytes(early, part.data());
    left_ahead_ = left_ahead_.subspan(early.size());
    part = part.subspan(early.size());
    part = part.subspan(convert(opal_convertor_pack, part));
    if (part.empty()) return;
    left_ahead_ = std::span(ahead_).first(convert(opal_convertor_pack, ahead_));
    FERRY_CHECK(!left_ahead_.empty());
  }
}

void Convertor::unpack(ByteView part) {
  if (!left_behind_.empty()) {
    const ByteView rest =
        part.first(std::min(part.size(), unpack_unit_bytes_ - left_behind_.size()));
    left_behind_.insert(left_behind_.end(), rest.begin(), rest.end());
    part = part.subspan(rest.size());
    if (left_behind_.size() < unpack_unit_bytes_) return;
    finish_unpacking();
  }
  const ByteView whole = part.first(part.size() - part.size() % unpack_unit_bytes_);
  FERRY_CHECK(convert(opal_convertor_unpack, whole) == whole.size());
  left_behind_.assign(whole.end(), part.end());
}

void Convertor::finish_unpacking() {
  FERRY_CHECK(convert(opal_convertor_unpack, left_behind_) == left_behind_.size());
  left_behind_.clear();
}

void Data::pack_into(MutableByteView packed) const {
  if (!packed.empty()) Convertor(*this, Convertor::Direction::pack).pack(packed);
}

ByteView Staging::outgoing(const Data& data) {
  const MutableByteView room = incoming(data);
  if (packed_) data.pack_into(room);
  return room;
}

// Of a message in pieces, only the head lands here. The other pages stay untouched.
MutableByteView Staging::incoming(const Data& data) {
  if (data.contiguous()) return data.in_place();
  if (!packed_) {
    bytes_ = data.bytes();
    packed_ = std::make_unique_for_overwrite<std::byte[]>(bytes_);
    all_staging_bytes += bytes_;
  }
  return {packed_.get(), bytes_};
}

Staging::~Staging() {
  if (packed_) all_staging_bytes -= bytes_;
}

// Freeing the buffer would not do, since malloc keeps the pages of a block that lies below others.
// A few buffers keep theirs, which saves the faults in each step of a program.
void Staging::end_use() const {
  constexpr std::size_t kept_bytes_max = 16 * mebibyte;
  constexpr std::size_t page_bytes = 4 * kibibyte;
  if (!packed_ || all_staging_bytes <= kept_bytes_max) return;
  void* start = packed_.get();
  std::size_t bytes = bytes_;
  if (std::align(page_bytes, page_bytes, start, bytes) != nullptr)
    madvise(start, bytes / page_bytes * page_bytes, MADV_DONTNEED);
}

void Staging::deliver(const Data& data, std::size_t bytes) const {
  if (!packed_ || bytes == 0) return;
  Convertor convertor(data, Convertor::Direction::unpack);
  convertor.unpack({packed_.get(), bytes});
  convertor.finish_unpacking();
}

}  // namespace ferry::rank::mpi::open_mpi_4

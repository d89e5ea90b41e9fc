#include "rank/mpi/open_mpi_4/data.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

class Convertor : public opal_convertor_t {
 public:
  enum class Direction { pack, unpack };

  Convertor(const Data& data, Direction direction) {
    OBJ_CONSTRUCT(this, opal_convertor_t);
    const auto prepare = direction == Direction::pack ? opal_convertor_copy_and_prepare_for_send
                                                      : opal_convertor_copy_and_prepare_for_recv;
    const int status =
        prepare(ompi_mpi_local_convertor, &data.type->super, data.count, data.address, 0, this);
    FERRY_CHECK(status == OPAL_SUCCESS);
  }
  Convertor(const Convertor&) = delete;
  ~Convertor() { OBJ_DESTRUCT(this); }

  void convert(decltype(opal_convertor_pack) step, ByteView packed) {
    iovec piece{const_cast<std::byte*>(packed.data()), packed.size()};
    std::uint32_t pieces = 1;
    std::size_t bytes = packed.size();
    const std::size_t wanted_bytes = std::min(bytes, local_size);
    FERRY_CHECK(step(this, &piece, &pieces, &bytes) >= 0 && bytes == wanted_bytes);
  }
};

void append_run(const iovec& piece, std::vector<Run>& runs) {
  const auto offset = reinterpret_cast<std::int64_t>(piece.iov_base);
  if (!runs.empty() &&
      offset - runs.back().offset == static_cast<std::int64_t>(runs.back().bytes)) {
    runs.back().bytes += piece.iov_len;
  } else if (piece.iov_len > 0) {
    runs.push_back({offset, piece.iov_len});
  }
}

}  // namespace

void Data::pack_into(MutableByteView packed) const {
  if (!packed.empty())
    Convertor(*this, Convertor::Direction::pack).convert(opal_convertor_pack, packed);
}

void Data::unpack_from(ByteView packed) const {
  if (packed.empty()) return;
  Convertor(*this, Convertor::Direction::unpack).convert(opal_convertor_unpack, packed);
}

std::vector<Run> Data::runs() const {
  if (bytes() == 0) return {};
  if (contiguous()) return {{type->super.true_lb, bytes()}};
  Convertor convertor({nullptr, count, type}, Convertor::Direction::pack);
  std::vector<Run> runs;
  for (bool done = false; !done;) {
    std::array<iovec, 64> pieces;
    std::uint32_t filled = pieces.size();
    std::size_t covered_bytes = 0;
    const int status = opal_convertor_raw(&convertor, pieces.data(), &filled, &covered_bytes);
    FERRY_CHECK(status >= 0);
    done = status != 0;
    for (const iovec& piece : std::span(pieces.data(), filled)) append_run(piece, runs);
  }
  return runs;
}

ByteView Staging::outgoing(const Data& data) {
  const MutableByteView room = incoming(data);
  if (packed_) data.pack_into(room);
  return room;
}

MutableByteView Staging::incoming(const Data& data) {
  if (data.contiguous()) return data.in_place();
  if (!packed_) packed_ = std::make_unique_for_overwrite<std::byte[]>(data.bytes());
  return {packed_.get(), data.bytes()};
}

void Staging::deliver(const Data& data, std::size_t bytes) const {
  if (packed_) data.unpack_from({packed_.get(), bytes});
}

}  // namespace ferry::rank::mpi::open_mpi_4

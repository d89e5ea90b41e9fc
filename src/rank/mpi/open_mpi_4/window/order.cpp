#include "rank/mpi/open_mpi_4/window/order.h"

#include <cstring>

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

constexpr std::uint64_t count_max = std::uint64_t{1} << 48;  // so that no sum of sizes wraps

bool is_sound(const Order& order) {
  return order.kind >= Order::Kind::read && order.kind <= Order::Kind::end_access &&
         order.run_count < count_max && order.operand_bytes < count_max;
}

}  // namespace

std::optional<OrderMessage> read_order(ByteView message) {
  Order order;
  if (message.size() < sizeof order) return std::nullopt;
  std::memcpy(&order, message.data(), sizeof order);
  if (!is_sound(order)) return std::nullopt;
  if (!order.fits_one_message()) return OrderMessage{order};
  if (message.size() != order.whole_bytes()) return std::nullopt;
  return OrderMessage{order, message.subspan(sizeof order, order.run_count * sizeof(Run)),
                      message.last(order.operand_bytes)};
}

std::optional<MutableByteView> WindowMemory::place_of(std::int64_t displacement,
                                                      const Run& run) const {
  std::int64_t start = 0;
  std::uint64_t offset = 0;
  if (__builtin_mul_overflow(displacement, displacement_unit, &start) ||
      __builtin_add_overflow(start, run.offset, &offset)) {
    return std::nullopt;
  }
  if (!dynamic && (offset > bytes || run.bytes > bytes - offset)) return std::nullopt;
  const auto address = reinterpret_cast<std::uintptr_t>(base) + offset;
  return MutableByteView(reinterpret_cast<std::byte*>(address), run.bytes);
}

}  // namespace ferry::rank::mpi::open_mpi_4

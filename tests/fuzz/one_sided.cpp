// A one-sided order under Open MPI 4. None may reach outside its message or its window.
#include "fuzz/input.h"
#include "rank/mpi/open_mpi_4/window/order.h"

void ferry::fuzz::run(Input& input) {
  using namespace rank::mpi::open_mpi_4;
  Bytes window(input.below(64));
  const WindowMemory memory{window.data(), window.size(), 1 << input.below(4)};
  const auto order = input.draw<Order>();
  Bytes bytes = encode(order);
  for (std::uint64_t run = 0; run < order.run_count % 8; ++run) {
    std::ranges::copy(encode(input.draw<Run>()), std::back_inserter(bytes));
  }
  bytes.resize(bytes.size() + order.operand_bytes % 8);
  input.damage(bytes);
  bytes.shrink_to_fit();

  const std::optional<OrderMessage> message = read_order(bytes);
  if (!message) return;
  const Bytes operand(message->operand.begin(), message->operand.end());
  for (ByteView runs = message->runs; !runs.empty(); runs = runs.subspan(sizeof(Run))) {
    const Run run = *decode<Run>(runs.first(sizeof(Run)));
    const auto place = memory.place_of(message->order.displacement, run);
    if (!place) continue;
    std::ranges::fill(*place, std::byte{1});
    const __int128 start = __int128{message->order.displacement} * memory.displacement_unit;
    FERRY_CHECK(place->data() - window.data() == start + run.offset);
  }
}

// The packets that a relay reads from a rank's port and from another node.
#include "base/check.h"
#include "fuzz/input.h"
#include "protocol/relay/switchboard.h"

namespace ferry::fuzz {

void run(Input& input) {
  using namespace protocol::relay;
  Switchboard board(0, 2, std::array<NodeId, 3>{0, 0, 1});
  board.open_port(0, 0, 0);
  PacketReader port;
  PacketReader trunk;
  const auto from_port = [&](const Header& header, ByteView payload) {
    board.from_port(0, header, payload);
  };
  const auto from_trunk = [&](const Header& header, ByteView payload) {
    board.from_trunk(header, payload);
  };
  for (int turn = 0; turn < 16; ++turn) {
    if (!port.read(input.bytes(input.below(200)), from_port)) break;
    if (!trunk.read(input.bytes(input.below(200)), from_trunk)) break;
  }
  board.trunk_ended(1, /*has_failed=*/true);
  const auto check = [](const Header& header, ByteView) {
    FERRY_CHECK(header.to == 0 && header.from < 3);
  };
  FERRY_CHECK(PacketReader().read(board.port_queue(0).bytes(), check));
}

}  // namespace ferry::fuzz

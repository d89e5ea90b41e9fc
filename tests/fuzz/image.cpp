// What a destination reads: the manifest, the image, the agent's state, and the blocks of a file.
// Also the messages of a replay, in both directions.
// Nothing here acts on a decoded image, for that is to run its code.
#include "image/image.h"

#include <sys/mman.h>

#include "agent/moves/agent_rank_state.h"
#include "fuzz/input.h"
#include "fuzz/tape.h"
#include "image/files/contents.h"
#include "image/replay/messages.h"
#include "image/wire.h"

namespace ferry::fuzz {
namespace {

void damaged_block_is_refused(Input& input) {
  const Bytes block = input.bytes(input.below(64));
  Tape tape;
  FERRY_CHECK(image::send_block(tape, block));
  input.damage(tape.bytes);
  Bytes buffer;
  const Result<ByteView> received = image::receive_block(tape, buffer);
  FERRY_CHECK(!received || std::ranges::equal(*received, block));
}

void receive_file(Input& input) {
  const auto stamp = input.draw<image::Stamp>();
  Tape tape;
  while (!input.empty()) {
    FERRY_CHECK(image::send_block(tape, input.draw<bool>()
                                            ? encode(input.draw<std::optional<off_t>>())
                                            : input.draw<Bytes>()));
  }
  const Fd file(memfd_create("fuzz", MFD_CLOEXEC));
  (void)image::receive_contents(tape, file.get(), {.path = "a file", .stamp = stamp});
}

}  // namespace

void run(Input& input) {
  input.choose(
      [&] {
        try_to_decode_one_of<image::Requirements, image::TreeImage, agent::AgentRankState,
                             agent::ExitedRank, image::Stage, image::MemoryStage, image::LocalStage,
                             image::CpuNeeds, image::HostNeeds, image::FileNeeds,
                             image::MemoryNeeds, image::LocalOffer, image::TwinStatus,
                             image::Prediction>(input);
      },
      [&] { damaged_block_is_refused(input); }, [&] { receive_file(input); });
}

}  // namespace ferry::fuzz

// `ferry drain --here` talks to the agents of other releases, so these bytes must never change.
// A new option of moves needs a further alternative at the end of HostOrder.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "agent/health/local_drain_socket.h"

namespace ferry::agent {
namespace {

template <class Message>
std::string in_hex(const Message& message) {
  const Bytes bytes = encode(message);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

TEST(HostOrderForm, OfADrainIsThatOfEveryRelease) {
  const move::MoveOptions options{.timeout = 2ns,
                                  .bytes_per_second = 3,
                                  .dry_run = true,
                                  .cause = "c",
                                  .accepted = {"a"},
                                  .oversubscribe = true,
                                  .deadline = 4ns,
                                  .declared = {{"l"}, {"s"}}};
  EXPECT_EQ(in_hex(HostOrder(move::DrainOrder{options})),
            "00"                    // a drain
            "00000000"              // only
            "010200000000000000"    // timeout
            "0300000000000000"      // bytes_per_second
            "01"                    // dry_run
            "0100000063"            // cause
            "010000000100000061"    // accepted
            "0000"                  // pins, method
            "0000000000000000"      // assumed
            "01"                    // oversubscribe
            "010400000000000000"    // deadline
            "0000000000000000"      // deadline_doubt
            "01000000010000006c"    // local
            "010000000100000073"    // same_everywhere
            "010000000000000000");  // wait, id
}

TEST(HostOrderForm, OfTheRestIsThatOfEveryRelease) {
  EXPECT_EQ(in_hex(HostOrder(move::UndrainOrder{})), "01");
  EXPECT_EQ(in_hex(HostOrder(move::CancelOrder{})), "02");
  EXPECT_EQ(in_hex(HostOrder(StatusOrder{})), "03");
  EXPECT_EQ(in_hex(DrainSocketAnswer{.job = "j", .node = "n", .failure = "f"}),
            "010000006a010000006e010000006600000000");
}

}  // namespace
}  // namespace ferry::agent
